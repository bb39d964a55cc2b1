#pragma once

#include <cstdint>
#include <string_view>

#include "base/histogram.h"
#include "control/admin.pb.h"
#include "group/types.h"

namespace steadydisk {

// When one log entry of a write completed each stage.
struct WriteTrace {
  GroupId group_id = 0;
  Instant admission_time;
  Instant lock_time;
  Instant merge_time;
  Instant sequence_time;
  Instant commit_time;
  NodeId primary_node_id = 0;
  bool has_primary_changed = false;
};

class GatewayMetrics {
 public:
  void record_read(Duration latency) { read_latency_.record(latency); }
  // `trace` describes the write's last entry. Logs the cause of a write that took over 10 ms.
  void record_write(std::string_view volume_name, uint64_t size, Instant start_time,
                    const WriteTrace& trace);
  void count_hedged_read() { ++hedged_read_count_; }
  void count_takeover_request() { ++takeover_request_count_; }

  proto::GatewayStatistics get_statistics() const;

 private:
  void log_slow_write(std::string_view volume_name, uint64_t size, Instant start_time,
                      const WriteTrace& trace);

  LatencyHistogram read_latency_;
  LatencyHistogram write_latency_;
  LatencyHistogram write_queue_latency_;
  LatencyHistogram write_commit_latency_;
  uint64_t written_bytes_ = 0;
  uint64_t hedged_read_count_ = 0;
  uint64_t takeover_request_count_ = 0;

  Instant log_window_end_;
  uint32_t logged_count_ = 0;
  uint64_t unlogged_count_ = 0;
};

}  // namespace steadydisk
