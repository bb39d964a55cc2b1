#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P1 and P2: each sector behaves as an atomic register. Exact for written data, whose values are
// unique. Zeros that several writes could explain are accepted if any one of them can.
Violation check_linearizability(const History& history, const WriteIndex& index);

}  // namespace steadydisk::sim
