#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P3 and P6: a snapshot never changes, holds nothing issued after its acknowledgement, and holds
// every write acknowledged before it was requested or before a write that it holds was issued.
Violation check_snapshots(const History& history, const WriteIndex& index);

}  // namespace steadydisk::sim
