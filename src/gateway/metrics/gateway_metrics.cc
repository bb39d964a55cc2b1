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

void GatewayMetrics::record_read(CompletedRead&& read) {
  unmeasured_reads_.push_back(std::move(read));
  schedule_measurement();
}

void GatewayMetrics::record_write(CompletedWrite&& write) {
  unmeasured_writes_.push_back(std::move(write));
  schedule_measurement();
}

void GatewayMetrics::add_event_counts(const EventCounts& counts) {
  events_.hedged_read_count += counts.hedged_read_count;
  events_.takeover_request_count += counts.takeover_request_count;
  events_.handoff_count += counts.handoff_count;
}

void GatewayMetrics::schedule_measurement() {
  if (measurement_timer_.is_pending()) {
    return;
  }
  measurement_timer_.start(1ms, [this] {
    for (CompletedRead& read : unmeasured_reads_) {
      measure_read(read);
    }
    for (CompletedWrite& write : unmeasured_writes_) {
      measure_write(write);
    }
    unmeasured_reads_.clear();
    unmeasured_writes_.clear();
  });
}

void GatewayMetrics::measure_read(CompletedRead& read) {
  const StallDetector& stalls = loop_.get_stall_detector();
  read.reply_time = stalls.get_departure_time(read.reply_time);
  latencies_[kRead].record(read.get_latency());
  activities_.record_read(read);
  if (read.get_latency() > kLateWriteLatency) {
    const Duration stall = stalls.get_stall_overlap(read.times.arrival_time, read.reply_time);
    late_reads_.add_request(read, read.trace.group_id, find_latency_cause(read, stall));
  }
}

void GatewayMetrics::measure_write(CompletedWrite& write) {
  const StallDetector& stalls = loop_.get_stall_detector();
  write.reply_time = stalls.get_departure_time(write.reply_time);
  const WriteStages stages(write);
  written_bytes_ += write.size_bytes;
  latencies_[kWrite].record(write.get_latency());
  activities_.record_write(write);
  latencies_[kQueue].record(stages.queue);
  latencies_[kNetwork].record(stages.network);
  latencies_[kReplication].record(stages.replication);
  latencies_[kDevice].record(stages.device);
  if (stages.retry + stages.election > Duration::zero()) {
    latencies_[kRetry].record(stages.retry + stages.election);
  }
  if (write.get_latency() > kLateWriteLatency) {
    const LatencyCause cause = find_latency_cause(
        write, stalls.get_stall_overlap(write.times.arrival_time, write.reply_time));
    ++late_write_counts_[cause.name];
    if (proto::LateWrite* record = late_writes_.add_request(write, write.trace.group_id, cause)) {
      record->set_primary_node_id(write.trace.primary_node_id);
      record->set_queue_us(stages.queue / 1us);
      record->set_retry_us(stages.retry / 1us);
      record->set_election_us(stages.election / 1us);
      record->set_network_us(stages.network / 1us);
      record->set_replication_us(stages.replication / 1us);
      record->set_device_us(stages.device / 1us);
    }
  }
}

proto::GatewayStatistics GatewayMetrics::get_statistics() const {
  const StallDetector& stalls = loop_.get_stall_detector();
  proto::GatewayStatistics statistics;
  statistics.set_hedged_read_count(events_.hedged_read_count);
  statistics.set_takeover_request_count(events_.takeover_request_count);
  statistics.set_handoff_count(events_.handoff_count);
  statistics.set_written_bytes(written_bytes_);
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

void GatewayMetrics::fill_heartbeat(proto::GatewayHeartbeat& heartbeat) {
  late_reads_.report_records(*heartbeat.mutable_late_reads());
  late_writes_.report_records(*heartbeat.mutable_late_writes());
  activities_.fill_heartbeat(loop_.get_time(), heartbeat);
  *heartbeat.mutable_statistics() = get_statistics();
}

void GatewayMetrics::mark_late_requests_unreported() {
  late_reads_.mark_all_unreported();
  late_writes_.mark_all_unreported();
}

}  // namespace steadydisk
