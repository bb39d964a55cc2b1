#pragma once

#include "worker/attempt.h"

namespace steadydisk::worker {

// Adds to the result's page one backup of each lineage that this cluster has written, and that its
// catalog lacks. It stops at kMaxReportedLineageCount. Blocks.
Result<> report_unknown_lineages(Attempt& attempt);

}  // namespace steadydisk::worker
