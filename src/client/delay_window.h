#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// The lowest and highest of the delays that a node has reported over the last one to two periods.
class DelayWindow {
 public:
  // Five times the stall of a healthy device.
  static constexpr Duration kPeriod = 100ms;

  void record_delay(Instant now, Duration delay) {
    if (now - period_start_time_ >= kPeriod) {
      previous_ = now - period_start_time_ < 2 * kPeriod ? current_ : Range{latest_, latest_};
      current_ = {delay, delay};
      period_start_time_ = now;
    }
    current_ = {std::min(current_.minimum, delay), std::max(current_.maximum, delay)};
    latest_ = delay;
  }

  Duration get_minimum() const { return std::min(previous_.minimum, current_.minimum); }
  Duration get_maximum() const { return std::max(previous_.maximum, current_.maximum); }

 private:
  struct Range {
    Duration minimum{};
    Duration maximum{};
  };

  Range previous_;
  Range current_;
  Duration latest_{};
  Instant period_start_time_;
};

}  // namespace steadydisk
