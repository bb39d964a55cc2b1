#include "manager/state/volume_reports.h"

#include <algorithm>

namespace steadydisk {
namespace {

// These bound the memory that a faulty gateway can take. A correct one stays below them.
constexpr size_t kMaxRecordBytes = 256;
constexpr size_t kMaxCauseCount = 32;

std::string get_node_name(const ClusterState& state, NodeId id) {
  return id >= 1 && id <= state.get_nodes().size() ? state.get_node(id).record.name() : "";
}

// Returns the statistics that have received the record, or null.
VolumeStatistics* add_late_request(ClusterState& state, const std::string& gateway_name,
                                   LateRequestHistory VolumeStatistics::*history,
                                   proto::LateWrite record) {
  const GroupEntry* group = state.find_group(record.group_id());
  if (group == nullptr || record.ByteSizeLong() > kMaxRecordBytes) {
    return nullptr;
  }
  record.set_gateway(gateway_name);
  (group->volume->statistics.*history).add_record(record);
  return &group->volume->statistics;
}

using Counter = VolumeStatistics::CauseCounter;

void update_cause_counter(std::vector<Counter>& counters, const proto::LateWrite& write) {
  Counter counter{write.cause(), write.total_count(), write.start_unix_us()};
  const auto previous = std::ranges::find(counters, write.cause(), &Counter::cause);
  if (previous == counters.end()) {
    counters.push_back(std::move(counter));
  } else if (counter.last_unix_us >= previous->last_unix_us) {
    *previous = std::move(counter);
  }
  std::ranges::stable_sort(counters, std::greater(), &Counter::last_unix_us);
  counters.resize(std::min(counters.size(), kMaxCauseCount));
}

}  // namespace

void add_volume_reports(ClusterState& state, const std::string& gateway_name,
                        const proto::GatewayHeartbeat& heartbeat, Instant now) {
  for (const proto::LateWrite& read : heartbeat.late_reads()) {
    add_late_request(state, gateway_name, &VolumeStatistics::late_reads, read);
  }
  for (const proto::LateWrite& write : heartbeat.late_writes()) {
    if (VolumeStatistics* statistics =
            add_late_request(state, gateway_name, &VolumeStatistics::late_writes, write)) {
      update_cause_counter(statistics->late_write_counters, write);
    }
  }
  for (const proto::VolumeCounters& increment : heartbeat.volume_increments()) {
    if (VolumeState* volume = state.find_volume(increment.name())) {
      volume->statistics.reads.add_counters(RequestCounters::decode_message(increment.reads()));
      volume->statistics.writes.add_counters(RequestCounters::decode_message(increment.writes()));
      volume->statistics.increment_time = now;
    }
  }
}

Result<> list_late_requests(ClusterState& state, const std::string& volume_name,
                            LateRequestHistory VolumeStatistics::*history,
                            google::protobuf::RepeatedPtrField<proto::LateWrite>& records) {
  const VolumeState* volume = state.find_volume(volume_name);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", volume_name);
  }
  for (proto::LateWrite& record : (volume->statistics.*history).list_records()) {
    record.set_cause_node(get_node_name(state, record.cause_node_id()));
    record.set_primary_node(get_node_name(state, record.primary_node_id()));
    records.Add(std::move(record));
  }
  return {};
}

void list_late_write_counts(const ClusterState& state, int64_t unix_seconds,
                            size_t max_counter_count, proto::AdminReply& reply) {
  const int64_t min_unix_us = (unix_seconds * 1s - LateRequestHistory::kRetention) / 1us;
  std::vector<const VolumeState*> volumes;
  for (const auto& [name, volume] : state.get_volumes()) {
    const auto& counters = volume->statistics.late_write_counters;
    if (!counters.empty() && counters.front().last_unix_us >= min_unix_us) {
      volumes.push_back(volume);
    }
  }
  for (const VolumeState* volume : volumes) {
    proto::VolumeLateWriteCounts& entry = *reply.add_late_write_counts();
    entry.set_volume(volume->record.name());
    const size_t share = std::max<size_t>(1, max_counter_count / volumes.size());
    for (const Counter& counter : volume->statistics.late_write_counters) {
      if (counter.last_unix_us >= min_unix_us && std::cmp_less(entry.counts_size(), share)) {
        proto::LateWriteCount& count = *entry.add_counts();
        count.set_cause(counter.cause);
        count.set_count(counter.total_count);
      }
    }
  }
}

}  // namespace steadydisk
