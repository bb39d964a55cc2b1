#pragma once

#include <thread>
#include <vector>

#include "config/client_config.h"

namespace steadydisk::bench {

// Asks for the cluster's status each second, on a thread of its own.
class StatusPoller {
 public:
  struct Summary {
    double median_seconds = 0;
    double longest_seconds = 0;
    uint64_t failure_count = 0;
    uint64_t max_unavailable_group_count = 0;
  };

  explicit StatusPoller(ClientConfig config);

  // Waits for the pending request. Call once.
  Summary stop_polling();

 private:
  Summary summary_;
  std::vector<double> durations_;  // In seconds. Never empty once the thread has ended.
  std::jthread thread_;
};

}  // namespace steadydisk::bench
