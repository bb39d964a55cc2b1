#pragma once

#include <string>

#include "bench/load/recording.h"

namespace steadydisk::bench {

// Writes to standard error. A terminal gets one status line that is redrawn, and anything else a
// plain line every few seconds.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(Instant start_time);
  ~ProgressDisplay();

  // `duration` is zero if unknown.
  void begin_step(const std::string& name, Duration duration = {});
  void show_message(const std::string& message) const;
  void show_activity(const Activity& activity, Duration window, const std::string& suffix);

 private:
  bool is_terminal_;
  Instant start_time_;
  Interval step_interval_;
  Instant last_line_time_;
};

}  // namespace steadydisk::bench
