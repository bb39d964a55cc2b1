#pragma once

#include <string>
#include <vector>

#include "control/late_request_history.h"
#include "control/request_counters.h"

namespace steadydisk {

// What the gateways have reported to this leader about one volume's requests.
struct VolumeStatistics {
  struct CauseCounter {
    std::string cause;
    uint64_t total_count = 0;
    int64_t last_unix_us = 0;
  };

  RequestCounters reads;
  RequestCounters writes;
  Instant increment_time;  // When `reads` or `writes` last rose.
  LateRequestHistory late_reads;
  LateRequestHistory late_writes;
  std::vector<CauseCounter> late_write_counters;  // The most recent cause first.
};

}  // namespace steadydisk
