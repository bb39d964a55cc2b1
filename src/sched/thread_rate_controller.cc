#include "sched/thread_rate_controller.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr Duration kWindowDuration = 20ms;
// A cost byte takes about 1 ns. The rate converges while it takes less than 2 /
// kBytesPerNanosecond.
constexpr double kBytesPerNanosecond = 0.7;

}  // namespace

void ThreadRateController::update_rate(Instant now, Duration busy_time, double max_utilization) {
  if (now - start_time_ < kWindowDuration) {
    return;
  }
  const auto nanoseconds = static_cast<double>((now - std::exchange(start_time_, now)).count());
  const auto busy_nanoseconds =
      static_cast<double>((busy_time - std::exchange(start_busy_time_, busy_time)).count());
  const double spare_bytes =
      kBytesPerNanosecond * (max_utilization * nanoseconds - busy_nanoseconds);
  rate_ = std::max(0.0, std::exchange(used_bytes_, 0) + spare_bytes) * 1e9 / nanoseconds;
}

}  // namespace steadydisk
