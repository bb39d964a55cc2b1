#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P8: every sector read is zeros, or exactly what some write sent to that address. The other
// history checkers require a history that passes this one.
Violation check_integrity(const History& history);

}  // namespace steadydisk::sim
