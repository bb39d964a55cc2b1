#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P7: a write issued through an attachment that was already fenced is never acknowledged, and no
// read or snapshot returns it. A read through such an attachment fails, because nothing shows that
// its data is current.
Violation check_fencing(const History& history);

}  // namespace steadydisk::sim
