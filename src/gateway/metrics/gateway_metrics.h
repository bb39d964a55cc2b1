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
  struct EventCounts {
    uint64_t hedged_read_count = 0;
    uint64_t takeover_request_count = 0;
    uint64_t handoff_count = 0;
  };

  explicit GatewayMetrics(EventLoop& loop) : loop_(loop) {}

  // `reply_time` must be the present time.
  void record_read(CompletedRead&& read);
  void record_write(CompletedWrite&& write);
  void count_hedged_read() { ++events_.hedged_read_count; }
  void count_takeover_request() { ++events_.takeover_request_count; }
  void count_handoff() { ++events_.handoff_count; }
  // These move a request loop's counts to the control loop.
  EventCounts take_event_counts() { return std::exchange(events_, {}); }
  void add_event_counts(const EventCounts& counts);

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
  EventCounts events_;
  uint64_t written_bytes_ = 0;

  // A stall of the loop is known only once its iteration has ended, so these wait for the timer.
  std::vector<CompletedRead> unmeasured_reads_;
  std::vector<CompletedWrite> unmeasured_writes_;
  Timer measurement_timer_{loop_};
  std::map<std::string_view, uint64_t> late_write_counts_;  // By cause.
  LateRequestLog late_reads_{loop_, "read"};
  LateRequestLog late_writes_{loop_, "write"};
};

}  // namespace steadydisk
