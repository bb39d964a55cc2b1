#pragma once

#include <spdlog/spdlog.h>

#include <string_view>
#include <utility>

#include "base/time.h"

namespace steadydisk {

// Logs a warning that a peer can repeat without limit at most once a second.
class ThrottledWarning {
 public:
  void log_warning(Instant now, std::string_view message) {
    if (now < next_time_) {
      ++suppressed_count_;
      return;
    }
    next_time_ = now + 1s;
    const uint64_t count = std::exchange(suppressed_count_, 0);
    spdlog::warn("{}{}", message, count > 0 ? fmt::format(" (suppressed_count={})", count) : "");
  }

 private:
  Instant next_time_ = Instant::min();
  uint64_t suppressed_count_ = 0;
};

}  // namespace steadydisk
