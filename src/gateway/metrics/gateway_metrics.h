#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/histogram.h"
#include "control/admin.pb.h"
#include "gateway/metrics/late_request_log.h"
#include "gateway/metrics/request_trace.h"
#include "gateway/metrics/volume_activity.h"
#include "io/event_loop.h"

namespace steadydisk {

class GatewayMetrics {
 public:
  explicit GatewayMetrics(EventLoop& loop) : loop_(loop) {}

  // `reply_time` must be the present time.
  void record_read(CompletedRead&& read);
  void record_write(CompletedWrite&& write);
  void count_hedged_read() { counters_.set_hedged_read_count(counters_.hedged_read_count() + 1); }
  void count_takeover_request() {
    counters_.set_takeover_request_count(counters_.takeover_request_count() + 1);
  }
  void count_handoff() { counters_.set_handoff_count(counters_.handoff_count() + 1); }

  proto::GatewayStatistics get_statistics() const;
  // Adds the statistics, and a bounded part of what the manager lacks about each volume.
  void fill_heartbeat(proto::GatewayHeartbeat& heartbeat);
  // For a new connection to a manager.
  void mark_late_requests_unreported();

 private:
  enum Stage : uint8_t { kRead, kWrite, kQueue, kRetry, kNetwork, kReplication, kDevice };
  static constexpr std::array kStageNames{"read",        "write",         "write_queue",
                                          "write_retry", "write_network", "write_replication",
                                          "write_device"};

  void schedule_measurement();
  void measure_read(CompletedRead& read);
  void measure_write(CompletedWrite& write);

  EventLoop& loop_;
  std::array<LatencyHistogram, kStageNames.size()> latencies_;
  VolumeActivityTable activities_;
  proto::GatewayStatistics counters_;

  // A stall of the loop is known only once its iteration has ended, so these wait for the timer.
  std::vector<CompletedRead> unmeasured_reads_;
  std::vector<CompletedWrite> unmeasured_writes_;
  Timer measurement_timer_{loop_};
  std::map<std::string_view, uint64_t> late_write_counts_;  // By cause.
  LateRequestLog late_reads_{loop_, "read"};
  LateRequestLog late_writes_{loop_, "write"};
};

}  // namespace steadydisk
