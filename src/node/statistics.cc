#include "node/statistics.h"

#include <algorithm>

#include "control/latency_summary.h"

namespace steadydisk {
namespace {

const char* describe_limit_reason(LimitReason reason) {
  switch (reason) {
    case LimitReason::kNoForegroundLoad:
      return "device speed";
    case LimitReason::kDemand:
      return "available work";
    case LimitReason::kProbing:
      return "rising while foreground latency holds";
    case LimitReason::kForegroundLatency:
      return "foreground latency";
    case LimitReason::kFloor:
      return "floor rate";
    case LimitReason::kSaturatedThread:
      return "saturated node thread";
    case LimitReason::kConfiguration:
      break;
  }
  return "configuration";
}

const char* describe_background_limit(const NodeContext& context) {
  const LimitReason reason = context.scheduler.get_limit_reason();
  const bool is_network_bound =
      (reason == LimitReason::kNoForegroundLoad || reason == LimitReason::kDemand) &&
      std::ranges::any_of(context.fetch_windows, [&](const auto& entry) {
        return entry.second.is_limiting(context.get_time());
      });
  return is_network_bound ? "network delay" : describe_limit_reason(reason);
}

}  // namespace

proto::NodeStatistics collect_statistics(const NodeContext& context) {
  const StoreStatistics store = context.store.get_statistics();
  const ReplicationStatistics& replication = context.statistics;
  proto::NodeStatistics statistics;
  statistics.set_capacity_bytes(store.capacity_bytes);
  statistics.set_used_bytes(store.used_bytes);
  statistics.set_write_limit_bytes(store.write_limit_bytes);
  statistics.set_retained_bytes(store.retained_bytes);
  statistics.set_reclaim_backlog_bytes(store.reclaim_backlog_bytes);
  statistics.set_metadata_bytes(store.metadata_bytes);
  statistics.set_metadata_limit_bytes(store.metadata_limit_bytes);
  statistics.set_history_bytes(store.history_bytes);
  statistics.set_memory_bytes(store.memory_bytes);
  statistics.set_memory_limit_bytes(store.memory_limit_bytes);
  statistics.set_memory_budget_bytes(store.memory_budget_bytes);
  statistics.set_is_full(context.store.get_space_level() != SpaceLevel::kAvailable);
  statistics.set_device_delay_us(context.get_device_delay_us());
  statistics.set_is_device_unreadable(store.is_device_unreadable);
  statistics.set_device_read_bytes(store.device_read_bytes);
  statistics.set_device_written_bytes(store.device_written_bytes);
  statistics.set_checkpoint_count(store.checkpoint_count);
  statistics.set_damaged_metadata_block_count(store.damaged_metadata_block_count);
  statistics.set_rebuild_received_bytes(replication.rebuild_received_bytes);
  statistics.set_scrubbed_bytes(replication.scrubbed_bytes);
  statistics.set_corrupt_block_count(replication.corrupt_block_count);
  statistics.set_repaired_block_count(replication.repaired_block_count);
  statistics.set_takeover_count(replication.takeover_count);
  statistics.set_hedged_entry_count(replication.hedged_entry_count);
  statistics.set_secured_write_count(replication.secured_write_count);
  statistics.set_background_rate_bytes_per_second(context.scheduler.get_rate_limit());
  statistics.set_background_limit(describe_background_limit(context));
  *statistics.add_latencies() = summarize_latency("commit", replication.commit_latency);
  *statistics.add_latencies() = summarize_latency("takeover", replication.takeover_latency);
  *statistics.add_latencies() = summarize_latency("device", replication.device_latency);
  const StallDetector& stalls = context.runtime.loop.get_stall_detector();
  *statistics.add_latencies() = summarize_latency("event_loop", stalls.get_iteration_latency());
  statistics.set_event_loop_stall_count(stalls.get_stall_count());
  statistics.set_certificate_expiry_unix_seconds(context.runtime.network.get_certificate_expiry());
  return statistics;
}

}  // namespace steadydisk
