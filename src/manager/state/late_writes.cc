#include "manager/state/late_writes.h"

#include <algorithm>

namespace steadydisk {
namespace {

// These bound the memory that a faulty gateway can take. A correct one stays below them.
constexpr size_t kMaxRecordBytes = 256;
constexpr size_t kMaxCauseCount = 32;

std::string get_node_name(const ClusterState& state, NodeId id) {
  return id >= 1 && id <= state.get_nodes().size() ? state.get_node(id).record.name() : "";
}

}  // namespace

void add_late_write(ClusterState& state, const std::string& gateway_name, proto::LateWrite write) {
  const GroupEntry* group = state.find_group(write.group_id());
  if (group == nullptr || write.ByteSizeLong() > kMaxRecordBytes) {
    return;
  }
  auto& [history, counters] = group->volume->late_writes;
  write.set_gateway(gateway_name);
  history.add_record(write);

  using Counter = VolumeLateWrites::Counter;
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

Result<> list_late_writes(ClusterState& state, const std::string& volume_name,
                          proto::AdminReply& reply) {
  const VolumeState* volume = state.find_volume(volume_name);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", volume_name);
  }
  for (proto::LateWrite& write : volume->late_writes.history.list_records()) {
    write.set_cause_node(get_node_name(state, write.cause_node_id()));
    write.set_primary_node(get_node_name(state, write.primary_node_id()));
    *reply.add_late_writes() = std::move(write);
  }
  return {};
}

void list_late_write_counts(const ClusterState& state, int64_t unix_seconds,
                            size_t max_counter_count, proto::AdminReply& reply) {
  const int64_t min_unix_us = (unix_seconds * 1s - LateWriteHistory::kRetention) / 1us;
  std::vector<const VolumeState*> volumes;
  for (const auto& [name, volume] : state.get_volumes()) {
    const auto& counters = volume->late_writes.counters;
    if (!counters.empty() && counters.front().last_unix_us >= min_unix_us) {
      volumes.push_back(volume);
    }
  }
  for (const VolumeState* volume : volumes) {
    proto::VolumeLateWriteCounts& entry = *reply.add_late_write_counts();
    entry.set_volume(volume->record.name());
    const size_t share = std::max<size_t>(1, max_counter_count / volumes.size());
    for (const VolumeLateWrites::Counter& counter : volume->late_writes.counters) {
      if (counter.last_unix_us >= min_unix_us && std::cmp_less(entry.counts_size(), share)) {
        proto::LateWriteCount& count = *entry.add_counts();
        count.set_cause(counter.cause);
        count.set_count(counter.total_count);
      }
    }
  }
}

}  // namespace steadydisk
