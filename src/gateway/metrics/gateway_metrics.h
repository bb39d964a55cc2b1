#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/histogram.h"
#include "control/admin.pb.h"
#include "gateway/metrics/late_write_log.h"
#include "gateway/metrics/volume_activity.h"
#include "gateway/metrics/write_trace.h"
#include "io/event_loop.h"

namespace steadydisk {

class GatewayMetrics {
 public:
  explicit GatewayMetrics(EventLoop& loop) : loop_(loop) {}

  void record_read(std::string_view volume_name, Instant start_time, Instant end_time) {
    read_latency_.record(end_time - start_time);
    activities_.record_read(volume_name, end_time, end_time - start_time);
  }
  // `trace` describes the write's last entry.
  void record_write(std::string_view volume_name, uint64_t size, const RequestTimes& times,
                    const WriteTrace& trace);
  void count_hedged_read() { ++hedged_read_count_; }
  void count_takeover_request() { ++takeover_request_count_; }
  void count_handoff() { ++handoff_count_; }

  proto::GatewayStatistics get_statistics() const;
  LateWriteLog& get_late_writes() { return late_writes_; }

 private:
  void measure_write(CompletedWrite& write);

  EventLoop& loop_;
  LatencyHistogram read_latency_;
  LatencyHistogram write_latency_;
  LatencyHistogram queue_latency_;
  LatencyHistogram retry_latency_;
  LatencyHistogram network_latency_;
  LatencyHistogram replication_latency_;
  LatencyHistogram device_latency_;
  VolumeActivityTable activities_;
  uint64_t written_bytes_ = 0;
  uint64_t hedged_read_count_ = 0;
  uint64_t takeover_request_count_ = 0;
  uint64_t handoff_count_ = 0;

  // A stall of the loop is known only once its iteration has ended, so these wait for the timer.
  std::vector<CompletedWrite> unmeasured_writes_;
  Timer measurement_timer_{loop_};
  std::map<std::string_view, uint64_t> late_write_counts_;  // By cause.
  LateWriteLog late_writes_{loop_};
};

}  // namespace steadydisk
