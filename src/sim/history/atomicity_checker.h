#pragma once

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// A write of up to 64 KiB within one extent takes effect on all its sectors or on none. No snapshot
// contains part of it, and once a read has returned part of it, later reads miss no other part.
Violation check_atomicity(const History& history, const WriteIndex& index);

}  // namespace steadydisk::sim
