#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace steadydisk {

// The highest `sensitive_request_rate` of recent Pings or Pongs, in requests per second.
class PeakRequestRate {
 public:
  // A report with a `source_id` replaces that source's previous one. A Pong's rate is a peak
  // already, and retaining it again would double the time until the end of contention shows.
  void record_rate(uint32_t rate, Instant now, std::optional<uint64_t> source_id = std::nullopt);
  uint32_t get_rate(Instant now) const;

 private:
  struct Report {
    uint32_t rate = 0;
    Instant expiry_time;
    std::optional<uint64_t> source_id;
  };

  // Oldest first, with decreasing rates: when the peak expires, the next report is the peak.
  std::vector<Report> reports_;
};

}  // namespace steadydisk
