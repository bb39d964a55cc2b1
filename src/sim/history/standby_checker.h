#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P2 for a migration's destination: each read returns the latest acknowledged write or a newer one.
// It may see a write before the source has, so its reads are not ordered with the source's reads.
Violation check_standby_reads(const History& history, const WriteIndex& index);

}  // namespace steadydisk::sim
