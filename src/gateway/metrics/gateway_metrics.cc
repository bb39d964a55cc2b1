#include "gateway/metrics/gateway_metrics.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "control/latency_summary.h"

namespace steadydisk {
namespace {

constexpr Duration kLateWriteLatency = 10ms;
constexpr uint32_t kMaxLogLinesPerSecond = 10;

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

void GatewayMetrics::record_write(std::string_view volume_name, uint64_t size, Instant start_time,
                                  const WriteTrace& trace) {
  const WriteStages stages(start_time, trace);
  written_bytes_ += size;
  write_latency_.record(trace.commit_time - start_time);
  activities_.record_write(volume_name, trace.commit_time, trace.commit_time - start_time);
  queue_latency_.record(stages.queue);
  network_latency_.record(stages.network);
  replication_latency_.record(stages.replication);
  device_latency_.record(stages.device);
  if (stages.retry + stages.election > Duration::zero()) {
    retry_latency_.record(stages.retry + stages.election);
  }
  if (trace.commit_time - start_time <= kLateWriteLatency) {
    return;
  }
  late_writes_.push_back({std::string(volume_name), size, start_time, trace});
  if (!late_write_timer_.is_pending()) {
    late_write_timer_.start(1ns, [this] {
      for (const LateWrite& write : std::exchange(late_writes_, {})) {
        report_late_write(write);
      }
    });
  }
}

void GatewayMetrics::report_late_write(const LateWrite& write) {
  const WriteTrace& trace = write.trace;
  const Duration latency = trace.commit_time - write.start_time;
  const LatencyCause cause = find_latency_cause(
      write.start_time, trace,
      std::min(latency, loop_.get_stall_detector().get_stall_duration_since(write.start_time)));
  ++late_write_counts_[cause.name];

  if (trace.commit_time >= log_window_end_) {
    log_window_end_ = trace.commit_time + 1s;
    logged_count_ = 0;
  }
  if (++logged_count_ > kMaxLogLinesPerSecond) {
    ++unlogged_count_;
    return;
  }
  const WriteStages stages(write.start_time, trace);
  spdlog::info(
      "late write: volume={} size={} latency_us={} cause={} cause_us={} cause_node_id={} "
      "group_id={} primary_node_id={} queue_us={} retry_us={} election_us={} network_us={} "
      "replication_us={} device_us={} unlogged_count={}",
      write.volume_name, write.size, latency / 1us, cause.name, cause.duration / 1us, cause.node_id,
      trace.group_id, trace.primary_node_id, stages.queue / 1us, stages.retry / 1us,
      stages.election / 1us, stages.network / 1us, stages.replication / 1us, stages.device / 1us,
      std::exchange(unlogged_count_, 0));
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
