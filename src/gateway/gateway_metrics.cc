#include "gateway/gateway_metrics.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "control/latency_summary.h"

namespace steadydisk {
namespace {

constexpr Duration kSlowWriteLatency = 10ms;
constexpr uint32_t kMaxLogLinesPerSecond = 10;

int64_t count_microseconds(Duration duration) { return duration / 1us; }

}  // namespace

void GatewayMetrics::record_write(std::string_view volume_name, uint64_t size, Instant start_time,
                                  const WriteTrace& trace) {
  written_bytes_ += size;
  write_latency_.record(trace.commit_time - start_time);
  write_queue_latency_.record(trace.sequence_time - start_time);
  write_commit_latency_.record(trace.commit_time - trace.sequence_time);
  if (trace.commit_time - start_time > kSlowWriteLatency) {
    log_slow_write(volume_name, size, start_time, trace);
  }
}

void GatewayMetrics::log_slow_write(std::string_view volume_name, uint64_t size, Instant start_time,
                                    const WriteTrace& trace) {
  if (trace.commit_time >= log_window_end_) {
    log_window_end_ = trace.commit_time + 1s;
    logged_count_ = 0;
  }
  if (++logged_count_ > kMaxLogLinesPerSecond) {
    ++unlogged_count_;
    return;
  }
  using Stage = std::pair<Duration, std::string_view>;
  const auto [cause_duration, cause] = std::ranges::max(
      std::array<Stage, 5>{{{trace.admission_time - start_time, "volume_queue"},
                            {trace.lock_time - trace.admission_time, "block_lock"},
                            {trace.merge_time - trace.lock_time, "partial_block_read"},
                            {trace.sequence_time - trace.merge_time, "bulk_limit"},
                            {trace.commit_time - trace.sequence_time,
                             trace.has_primary_changed ? "takeover" : "commit"}}});
  spdlog::info(
      "slow write: volume={} size={} latency_us={} cause={} cause_us={} group_id={} "
      "primary_node_id={} unlogged_count={}",
      volume_name, size, count_microseconds(trace.commit_time - start_time), cause,
      count_microseconds(cause_duration), trace.group_id, trace.primary_node_id,
      std::exchange(unlogged_count_, 0));
}

proto::GatewayStatistics GatewayMetrics::get_statistics() const {
  proto::GatewayStatistics statistics;
  statistics.set_read_count(read_latency_.get_count());
  statistics.set_write_count(write_latency_.get_count());
  statistics.set_written_bytes(written_bytes_);
  statistics.set_hedged_read_count(hedged_read_count_);
  statistics.set_takeover_request_count(takeover_request_count_);
  *statistics.add_latencies() = summarize_latency("read", read_latency_);
  *statistics.add_latencies() = summarize_latency("write", write_latency_);
  *statistics.add_latencies() = summarize_latency("write_queue", write_queue_latency_);
  *statistics.add_latencies() = summarize_latency("write_commit", write_commit_latency_);
  return statistics;
}

}  // namespace steadydisk
