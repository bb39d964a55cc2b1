#include "restore/volume_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "group/layout.h"

namespace steadydisk {
namespace {

// Exceeds the grants that a gateway which did not answer may hold.
constexpr uint64_t kGrantMargin = 1000;

// The largest size whose groups all exist. One member alone may be the remains of a deleted group.
uint64_t find_size(const VolumeRecords& records, const VolumeEvidence& evidence) {
  const uint64_t known_size = records.volume.is_ready() ? records.volume.size_bytes() : 0;
  uint32_t group_count = get_group_count(known_size);
  while (evidence.groups.contains(group_count) &&
         evidence.groups.at(group_count).member_count >= 2) {
    ++group_count;
  }
  uint64_t size_bytes = known_size;
  for (const uint64_t candidate : evidence.sizes) {
    size_bytes =
        get_group_count(candidate) <= group_count ? std::max(size_bytes, candidate) : size_bytes;
  }
  return size_bytes;
}

void copy_members(const google::protobuf::RepeatedPtrField<proto::Member>& members,
                  google::protobuf::RepeatedPtrField<proto::MemberRecord>& records) {
  // No start count, so a member that is missing is lost and not created a second time.
  for (const proto::Member& member : members) {
    proto::MemberRecord& record = *records.Add();
    record.set_id(member.id());
    record.set_node_id(member.node_id());
  }
}

// The reported membership may be joint or uncommitted, so the manager commits it again.
void merge_group(proto::GroupRecord& group, const proto::ReplicaInventory& replica) {
  if (group.id() == replica.group_id() && group.generation() >= replica.generation()) {
    return;
  }
  group.Clear();
  group.set_id(replica.group_id());
  group.set_generation(replica.generation() + 1);
  copy_members(replica.voters(), *group.mutable_voters());
  copy_members(replica.retired(), *group.mutable_retired());
}

// A group that has not reached `epoch` will still take that snapshot, consistently.
bool is_deleted(const VolumeEvidence& evidence, uint64_t epoch, uint64_t size_bytes) {
  return std::ranges::any_of(evidence.groups, [&](const auto& entry) {
    const proto::ReplicaInventory& replica = *entry.second.newest;
    return entry.first < get_group_count(size_bytes) && replica.snapshot_epoch() >= epoch &&
           !std::ranges::binary_search(replica.live_epochs(), epoch);
  });
}

proto::SnapshotRecord& add_snapshot(VolumeRecords& records, const VolumeEvidence& evidence,
                                    uint64_t epoch, uint64_t size_bytes) {
  proto::SnapshotRecord& snapshot = records.snapshots[epoch];
  snapshot.set_volume_id(records.volume.id());
  snapshot.set_epoch(epoch);
  snapshot.set_name(fmt::format("recovered-{}", epoch));
  snapshot.set_size_bytes(size_bytes);
  for (const auto& [gateway, assignment] : evidence.assignments) {
    for (const proto::SnapshotExport& known : assignment->snapshots()) {
      const auto has_name = [&](const auto& entry) { return entry.second.name() == known.name(); };
      if (known.epoch() == epoch && std::ranges::none_of(records.snapshots, has_name)) {
        snapshot.set_name(known.name());
        snapshot.set_size_bytes(known.size_bytes());
      }
    }
  }
  return snapshot;
}

void merge_snapshots(VolumeRecords& records, const VolumeEvidence& evidence, int64_t unix_seconds) {
  std::erase_if(records.snapshots, [&](const auto& entry) {
    return is_deleted(evidence, entry.first, entry.second.size_bytes());
  });
  const uint64_t recorded_epoch = records.volume.snapshot_epoch();
  uint64_t highest_epoch = recorded_epoch;
  std::set<uint64_t> live_epochs;
  for (const auto& [index, group] : evidence.groups) {
    highest_epoch = std::max(highest_epoch, group.newest->snapshot_epoch());
    live_epochs.insert(group.newest->live_epochs().begin(), group.newest->live_epochs().end());
  }
  std::set<uint64_t, std::greater<>> sizes(evidence.sizes.begin(), evidence.sizes.end());
  sizes.insert(records.volume.size_bytes());
  for (const uint64_t epoch : live_epochs) {
    // Groups that a later resize added lack the snapshot.
    const auto size = std::ranges::find_if(sizes, [&](uint64_t size_bytes) {
      return size_bytes <= records.volume.size_bytes() && !is_deleted(evidence, epoch, size_bytes);
    });
    if (records.snapshots.contains(epoch)) {
      records.snapshots[epoch].set_is_ready(true);
    } else if (epoch > recorded_epoch && size != sizes.end()) {
      proto::SnapshotRecord& snapshot = add_snapshot(records, evidence, epoch, *size);
      snapshot.set_is_ready(true);
      snapshot.set_created_unix_seconds(unix_seconds);
      records.volume.set_is_snapshot_update_pending(true);
    }
  }
  for (const auto& [gateway, assignment] : evidence.assignments) {
    highest_epoch = std::max(highest_epoch, assignment->snapshot_epoch());
  }
  records.volume.set_snapshot_epoch(highest_epoch);
}

// Whatever the catalog had in progress under an older grant has ended since.
void end_operations(proto::VolumeRecord& volume) {
  volume.clear_gateway();
  volume.clear_standby_gateway();
  volume.clear_is_fence_pending();
  volume.clear_is_renewal_pending();
  volume.clear_consistency_group_change();
  volume.clear_revert();
  volume.clear_import_state();
}

void merge_attachment(VolumeRecords& records, const VolumeEvidence& evidence) {
  proto::VolumeRecord& volume = records.volume;
  uint64_t fenced_grant = 0;
  uint64_t revert_epoch = 0;
  for (const auto& [index, group] : evidence.groups) {
    fenced_grant = std::max(fenced_grant, group.newest->grant());
    revert_epoch = std::max(revert_epoch, group.newest->revert_epoch());
  }
  uint64_t highest_grant = fenced_grant;
  const std::pair<const std::string, const proto::VolumeAssignment*>* owner = nullptr;
  const std::pair<const std::string, const proto::VolumeAssignment*>* standby = nullptr;
  for (const auto& entry : evidence.assignments) {
    const uint64_t grant = entry.second->grant();
    highest_grant = std::max(highest_grant, grant);
    auto*& role = entry.second->is_standby() && grant > fenced_grant ? standby : owner;
    if (grant >= std::max<uint64_t>(1, fenced_grant) &&
        (role == nullptr || grant > role->second->grant())) {
      role = &entry;
    }
  }
  if (highest_grant <= volume.grant() + (volume.standby_gateway().empty() ? 0 : 1)) {
    return;
  }
  end_operations(volume);
  if (owner == nullptr) {
    // A higher fence would abandon a revert half-way, unless it repeats the revert.
    volume.set_grant(highest_grant + kGrantMargin);
    volume.set_is_fence_pending(true);
    if (records.snapshots.contains(revert_epoch)) {
      volume.mutable_revert()->set_volume_id(volume.id());
      volume.mutable_revert()->set_name(records.snapshots[revert_epoch].name());
    }
    return;
  }
  const auto& [gateway, assignment] = *owner;
  volume.set_gateway(gateway);
  volume.set_grant(assignment->grant());
  volume.set_first_grant(assignment->first_grant());
  volume.set_consistency_group_id(assignment->consistency_group_id());
  *volume.mutable_limits() = assignment->limits();
  if (standby != nullptr && standby->second->grant() == highest_grant &&
      highest_grant == volume.grant() + 1) {
    volume.set_standby_gateway(standby->first);
  } else if (highest_grant > volume.grant()) {
    volume.set_grant(highest_grant + 1);
    volume.set_is_renewal_pending(true);
  }
}

}  // namespace

bool merge_volume(VolumeRecords& records, const VolumeEvidence& evidence, int64_t unix_seconds) {
  proto::VolumeRecord& volume = records.volume;
  const uint64_t size_bytes = find_size(records, evidence);
  if (size_bytes == 0) {
    return !volume.name().empty();
  }
  if (!volume.is_ready() || size_bytes > volume.size_bytes()) {
    volume.set_is_ready(true);
    volume.set_size_bytes(size_bytes);
    volume.clear_target_size_bytes();
    records.groups.resize(get_group_count(size_bytes));
  }
  for (const auto& [index, group] : evidence.groups) {
    if (index < get_group_count(size_bytes)) {
      merge_group(records.groups[index], *group.newest);
    }
  }
  merge_snapshots(records, evidence, unix_seconds);
  merge_attachment(records, evidence);
  return true;
}

}  // namespace steadydisk
