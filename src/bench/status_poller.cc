#include "bench/status_poller.h"

#include <algorithm>

#include "admin/blocking_admin.h"
#include "bench/report/statistics.h"

namespace steadydisk::bench {

StatusPoller::StatusPoller(ClientConfig config)
    : thread_([this, config = std::move(config)](const std::stop_token& token) {
        do {
          const Instant start_time = get_time();
          if (const auto status = get_cluster_status(config, {.leader_timeout = 30s})) {
            summary_.max_unavailable_group_count = std::max<uint64_t>(
                summary_.max_unavailable_group_count, status->unavailable_group_count());
          } else {
            ++summary_.failure_count;
          }
          durations_.push_back(to_seconds(get_time() - start_time));
          std::this_thread::sleep_for(start_time + 1s - get_time());
        } while (!token.stop_requested());
      }) {}

StatusPoller::Summary StatusPoller::stop_polling() {
  thread_.request_stop();
  thread_.join();
  std::ranges::sort(durations_);
  summary_.median_seconds = durations_[durations_.size() / 2];
  summary_.longest_seconds = durations_.back();
  return summary_;
}

}  // namespace steadydisk::bench
