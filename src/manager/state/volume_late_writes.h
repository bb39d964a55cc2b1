#pragma once

#include <string>
#include <vector>

#include "control/late_write_history.h"

namespace steadydisk {

// What the gateways have reported to this leader about one volume's late writes.
struct VolumeLateWrites {
  struct Counter {
    std::string cause;
    uint64_t total_count = 0;
    int64_t last_unix_us = 0;
  };

  LateWriteHistory history;
  std::vector<Counter> counters;  // The most recent cause first.
};

}  // namespace steadydisk
