#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// Checks the answers to change queries between two snapshots:
//  - A block is reported if its contents differ, or a write to it lies between the snapshots.
//  - A block is not reported unless a write to it may lie between them.
//  - All answers about one block and one pair of snapshots agree, whichever member gave them.
Violation check_changes(const History& history);

}  // namespace steadydisk::sim
