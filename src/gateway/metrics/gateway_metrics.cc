#include "gateway/metrics/gateway_metrics.h"

#include "control/latency_summary.h"

namespace steadydisk {
namespace {

// With the buckets, a reader can compute the quantiles of any interval.
proto::LatencySummary encode_histogram(std::string_view stage, const LatencyHistogram& histogram) {
  proto::LatencySummary summary = summarize_latency(stage, histogram);
  for (const LatencyHistogram::Bucket& bucket : histogram.list_coarse_buckets()) {
    summary.add_bucket_bounds_us(bucket.upper_bound / 1us);
    summary.add_bucket_counts(bucket.count);
  }
  return summary;
}

}  // namespace

void GatewayMetrics::record_write(std::string_view volume_name, uint64_t size,
                                  const RequestTimes& times, const WriteTrace& trace) {
  unmeasured_writes_.push_back({std::string(volume_name), size, times, trace});
  if (!measurement_timer_.is_pending()) {
    measurement_timer_.start(1ms, [this] {
      for (CompletedWrite& write : unmeasured_writes_) {
        measure_write(write);
      }
      unmeasured_writes_.clear();
    });
  }
}

void GatewayMetrics::measure_write(CompletedWrite& write) {
  const StallDetector& stalls = loop_.get_stall_detector();
  write.reply_time = stalls.get_departure_time(write.trace.commit_time);
  const WriteStages stages(write);
  counters_.set_written_bytes(counters_.written_bytes() + write.size_bytes);
  latencies_[kWrite].record(write.get_latency());
  activities_.record_write(write.volume_name, write.reply_time, write.get_latency());
  latencies_[kQueue].record(stages.queue);
  latencies_[kNetwork].record(stages.network);
  latencies_[kReplication].record(stages.replication);
  latencies_[kDevice].record(stages.device);
  if (stages.retry + stages.election > Duration::zero()) {
    latencies_[kRetry].record(stages.retry + stages.election);
  }
  if (write.get_latency() > kLateWriteLatency) {
    const LatencyCause cause = find_latency_cause(
        write, stalls.get_stall_overlap(write.request.arrival_time, write.reply_time));
    ++late_write_counts_[cause.name];
    late_writes_.add_write(write, cause);
  }
}

proto::GatewayStatistics GatewayMetrics::get_statistics() const {
  const StallDetector& stalls = loop_.get_stall_detector();
  proto::GatewayStatistics statistics = counters_;
  statistics.set_read_count(latencies_[kRead].get_count());
  statistics.set_write_count(latencies_[kWrite].get_count());
  statistics.set_event_loop_stall_count(stalls.get_stall_count());
  for (size_t stage = 0; stage < kStageNames.size(); ++stage) {
    *statistics.add_latencies() = encode_histogram(kStageNames[stage], latencies_[stage]);
  }
  *statistics.add_latencies() = encode_histogram("event_loop", stalls.get_iteration_latency());
  for (const auto& [cause, count] : late_write_counts_) {
    proto::LateWriteCount& entry = *statistics.add_late_write_counts();
    entry.set_cause(std::string(cause));
    entry.set_count(count);
  }
  activities_.fill_statistics(loop_.get_time(), statistics);
  return statistics;
}

}  // namespace steadydisk
