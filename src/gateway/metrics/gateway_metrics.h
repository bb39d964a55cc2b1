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
    latencies_[kRead].record(end_time - start_time);
    activities_.record_read(volume_name, end_time, end_time - start_time);
  }
  // `trace` describes the write's last entry.
  void record_write(std::string_view volume_name, uint64_t size, const RequestTimes& times,
                    const WriteTrace& trace);
  void count_hedged_read() { counters_.set_hedged_read_count(counters_.hedged_read_count() + 1); }
  void count_takeover_request() {
    counters_.set_takeover_request_count(counters_.takeover_request_count() + 1);
  }
  void count_handoff() { counters_.set_handoff_count(counters_.handoff_count() + 1); }

  proto::GatewayStatistics get_statistics() const;
  LateWriteLog& get_late_writes() { return late_writes_; }

 private:
  enum Stage : uint8_t { kRead, kWrite, kQueue, kRetry, kNetwork, kReplication, kDevice };
  static constexpr std::array kStageNames{"read",        "write",         "write_queue",
                                          "write_retry", "write_network", "write_replication",
                                          "write_device"};

  void measure_write(CompletedWrite& write);

  EventLoop& loop_;
  std::array<LatencyHistogram, kStageNames.size()> latencies_;
  VolumeActivityTable activities_;
  proto::GatewayStatistics counters_;

  // A stall of the loop is known only once its iteration has ended, so these wait for the timer.
  std::vector<CompletedWrite> unmeasured_writes_;
  Timer measurement_timer_{loop_};
  std::map<std::string_view, uint64_t> late_write_counts_;  // By cause.
  LateWriteLog late_writes_{loop_};
};

}  // namespace steadydisk
