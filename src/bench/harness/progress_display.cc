#include "bench/harness/progress_display.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

namespace steadydisk::bench {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";
constexpr Duration kPlainLineInterval = 5s;

}  // namespace

ProgressDisplay::ProgressDisplay(Instant start_time)
    : is_terminal_(isatty(STDERR_FILENO) == 1), start_time_(start_time) {}

ProgressDisplay::~ProgressDisplay() { std::cerr << (is_terminal_ ? kEraseLine : ""); }

void ProgressDisplay::begin_step(const std::string& name, Duration duration) {
  show_message(duration > 0s ? fmt::format("{} ({:.1f} s)", name, to_seconds(duration)) : name);

  last_line_time_ = get_time();
  step_interval_ = {last_line_time_, last_line_time_ + duration};
}

void ProgressDisplay::show_message(const std::string& message) const {
  std::cerr << fmt::format("{}[{:6.1f} s] {}\n", is_terminal_ ? kEraseLine : "",
                           to_seconds(get_time() - start_time_), message);
}

void ProgressDisplay::show_activity(const Activity& activity, Duration window,
                                    const std::string& suffix) {
  const Instant now = get_time();
  std::string text = "  ";
  if (step_interval_.get_seconds() > 0) {
    const double fraction = to_seconds(now - step_interval_.start) / step_interval_.get_seconds();
    text += fmt::format("{:3.0f}%, ", 100 * std::min(fraction, 1.0));
  }
  text += fmt::format("{:.0f} IOPS, {:.0f} MB/s", activity.request_count / to_seconds(window),
                      activity.transferred_bytes / to_seconds(window) / 1e6);
  if (activity.write_latencies.get_count() > 0) {
    text += fmt::format(", write p99 {:.2f} ms",
                        to_milliseconds(activity.write_latencies.get_quantile(0.99)));
  }
  text += suffix;
  if (is_terminal_) {
    std::cerr << fmt::format("{}{:.79}", kEraseLine, text);
  } else if (now - last_line_time_ >= kPlainLineInterval) {
    last_line_time_ = now;
    show_message(text);
  }
}

}  // namespace steadydisk::bench
