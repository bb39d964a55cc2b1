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
  written_bytes_ += write.size_bytes;
  write_latency_.record(write.get_latency());
  activities_.record_write(write.volume_name, write.reply_time, write.get_latency());
  queue_latency_.record(stages.queue);
  network_latency_.record(stages.network);
  replication_latency_.record(stages.replication);
  device_latency_.record(stages.device);
  if (stages.retry + stages.election > Duration::zero()) {
    retry_latency_.record(stages.retry + stages.election);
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
  proto::GatewayStatistics statistics;
  statistics.set_read_count(read_latency_.get_count());
  statistics.set_write_count(write_latency_.get_count());
  statistics.set_written_bytes(written_bytes_);
  statistics.set_hedged_read_count(hedged_read_count_);
  statistics.set_takeover_request_count(takeover_request_count_);
  statistics.set_handoff_count(handoff_count_);
  statistics.set_event_loop_stall_count(stalls.get_stall_count());
  *statistics.add_latencies() = encode_histogram("read", read_latency_);
  *statistics.add_latencies() = encode_histogram("write", write_latency_);
  *statistics.add_latencies() = encode_histogram("write_queue", queue_latency_);
  *statistics.add_latencies() = encode_histogram("write_retry", retry_latency_);
  *statistics.add_latencies() = encode_histogram("write_network", network_latency_);
  *statistics.add_latencies() = encode_histogram("write_replication", replication_latency_);
  *statistics.add_latencies() = encode_histogram("write_device", device_latency_);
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
