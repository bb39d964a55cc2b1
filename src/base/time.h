#pragma once

#include <chrono>

namespace steadydisk {

using Duration = std::chrono::nanoseconds;

// A point on one process's monotonic clock. It comes from EventLoop::get_time() and is never
// compared between processes.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

using namespace std::chrono_literals;

}  // namespace steadydisk
