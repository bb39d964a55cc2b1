#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// The number of steps that a periodic job runs when its timer fires `delay` late. A busy thread
// fires each timer once in an iteration, so one step for each would give the job ever less of it.
// The limit bounds the iteration, which heartbeats wait for.
inline int count_due_steps(Duration delay, Duration step_interval) {
  constexpr int64_t kMaxStepCount = 8;
  return static_cast<int>(std::clamp<int64_t>(1 + delay / step_interval, 1, kMaxStepCount));
}

}  // namespace steadydisk
