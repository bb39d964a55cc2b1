#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <string_view>

namespace steadydisk {

// Reports a long command's progress on standard error. A command that ends at once prints nothing.
class ProgressLine {
 public:
  void operator()(std::string_view phase, uint64_t done, uint64_t total) {
    const Clock::time_point now = Clock::now();
    if (now < next_time_) {
      return;
    }
    // On a terminal the cursor returns to the line's start, so the next output replaces it.
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    next_time_ = now + (is_terminal ? kTerminalInterval : kLogInterval);
    fmt::print(stderr, "{} {:5.1f}%{}", phase,
               100.0 * static_cast<double>(done) / static_cast<double>(total),
               is_terminal ? "\x1b[K\r" : "\n");
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kTerminalInterval{500};
  static constexpr std::chrono::milliseconds kLogInterval{5000};

  Clock::time_point next_time_ = Clock::now() + 2 * kTerminalInterval;
};

}  // namespace steadydisk
