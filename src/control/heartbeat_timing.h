#pragma once

#include <cstddef>

#include "base/time.h"

// How often a node talks to the manager, whose load is this rate times the number of nodes.
namespace steadydisk {

inline constexpr Duration kHeartbeatInterval = 100ms;
// Gathers the changes that one event causes.
inline constexpr Duration kReportDelay = 2ms;
// Bounds the reports that only announce a small change of a member's size.
inline constexpr size_t kMaxSizeRefreshesPerHeartbeat = 2;

}  // namespace steadydisk
