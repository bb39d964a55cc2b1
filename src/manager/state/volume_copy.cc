#include "manager/state/volume_copy.h"

#include <algorithm>

#include "base/tenant_name.h"
#include "catalog/revert_intent.h"
#include "group/layout.h"
#include "group/space_level.h"
#include "manager/state/names.h"
#include "manager/state/node_space.h"
#include "manager/state/unrepaired_groups.h"
#include "manager/state/volume_guards.h"

namespace steadydisk {
namespace {

BlockNumber get_base_cursor(const GroupHealth& health) {
  BlockNumber cursor = kBlocksPerGroup;
  for (const MemberHealth& voter : health.voters) {
    cursor = std::min(cursor, voter.report != nullptr ? voter.report->base_cursor : 0);
  }
  return cursor;
}

std::string describe_stalled_copy(const ClusterState& state, const GroupEntry& group) {
  const bool is_clone = group.volume->record.has_origin();
  for (const proto::MemberRecord& voter : group.record.voters()) {
    const NodeState& node = state.get_node(voter.node_id());
    if (node.statistics.is_full() ||
        (is_clone ? find_scarcest_resource(node).used_fraction >= kMaxUsedFractionForCopy
                  : !has_space_for_revert(node))) {
      return describe_fullness(node);
    }
    if (is_clone && node.is_down()) {
      return fmt::format("node '{}' is down", node.record.name());
    }
    if (is_clone && node.is_faulty()) {
      return fmt::format("node '{}' has a failed device, or a network fault", node.record.name());
    }
  }
  if (const GroupEntry* source = is_clone ? find_origin_group(state, group) : &group) {
    if (const GroupHealth health = assess_group(state, *source); is_repair_pending(health)) {
      return describe_unrepaired_versions(state, *source, health);
    }
  }
  return assess_group(state, group).may_have_quorum()
             ? ""
             : describe_stalled_volume(state, *group.volume);
}

}  // namespace

const proto::SnapshotRecord& get_referenced_snapshot(const ClusterState& state,
                                                     const proto::SnapshotReference& reference) {
  return state.get_volume(reference.volume_id()).snapshots.at(reference.name());
}

Result<> check_snapshot_is_unreferenced(const ClusterState& state,
                                        const proto::SnapshotRecord& snapshot) {
  const VolumeState& volume = state.get_volume(snapshot.volume_id());
  if (volume.record.has_revert() && volume.record.revert().name() == snapshot.name()) {
    return check_volume_is_idle(volume);
  }
  if (volume.pending_changes.find_revert_target() == snapshot.name()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot '{0}@{1}' is the target of a revert that waits to start; "
                      "`steadydisk snapshot revert --abort {0}@{1}` cancels it",
                      volume.record.name(), snapshot.name());
  }
  std::vector<std::string> clone_names;
  for (const VolumeId id : volume.clone_ids) {
    if (const proto::VolumeRecord& clone = state.get_volume(id).record;
        clone.origin().name() == snapshot.name()) {
      clone_names.push_back(clone.name());
    }
  }
  // The snapshot's tenant can get this error, and must not learn the names of other volumes.
  const std::string_view tenant = get_tenant(volume.record.name());
  if (const size_t foreign_count = std::erase_if(clone_names, [&](const std::string& name) {
        return !tenant.empty() && get_tenant(name) != tenant;
      })) {
    clone_names.insert(clone_names.begin(), fmt::format("{} outside its tenant", foreign_count));
  }
  if (!clone_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot '{}@{}' is still being copied to its clones: {}",
                      volume.record.name(), snapshot.name(), format_name_list(clone_names));
  }
  return {};
}

uint32_t count_origin_groups(const ClusterState& state, const VolumeState& volume) {
  return volume.record.has_origin()
             ? get_layout(volume.record)
                   .get_group_count(
                       get_referenced_snapshot(state, volume.record.origin()).size_bytes())
             : 0;
}

const GroupEntry* find_origin_group(const ClusterState& state, const GroupEntry& group) {
  if (group.index >= count_origin_groups(state, *group.volume)) {
    return nullptr;
  }
  return &state.get_volume(group.volume->record.origin().volume_id()).groups[group.index];
}

bool is_base_copied(const GroupHealth& health) {
  return health.is_complete() && get_base_cursor(health) == kBlocksPerGroup;
}

Fence make_manager_fence(const ClusterState& state, const GroupEntry& group) {
  const proto::VolumeRecord& record = group.volume->record;
  Fence fence{.attachment = {.grant = record.grant()}};
  if (record.has_revert()) {
    const proto::SnapshotRecord& snapshot = get_referenced_snapshot(state, record.revert());
    fence.volume_revert_epoch = snapshot.epoch();
    fence.revert_epoch =
        group.index < get_layout(group.volume->record).get_group_count(snapshot.size_bytes())
            ? snapshot.epoch()
            : 0;
  }
  if (const proto::RevertIntent& intent = record.revert_intent();
      record.has_revert_intent() && intent.grant() == record.grant()) {
    fence.revert_intent = {intent.revert_id(),
                           intent.phase() == proto::RevertIntent::STARTED
                               ? RevertIntent::Phase::kStarted
                               : RevertIntent::Phase::kPrepared,
                           intent.snapshot_epoch()};
  }
  return fence;
}

BlockNumber get_revert_cursor(const VolumeState& volume, const GroupHealth& health) {
  BlockNumber cursor = 0;
  for (const MemberHealth& voter : health.voters) {
    if (voter.report != nullptr && voter.report->revert_grant == volume.record.grant()) {
      cursor = std::max(cursor, voter.report->revert_cursor);
    }
  }
  return cursor;
}

proto::CopyProgress make_copy_progress(const ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  const bool is_clone = record.has_origin();
  const proto::SnapshotRecord& snapshot =
      get_referenced_snapshot(state, is_clone ? record.origin() : record.revert());
  proto::CopyProgress progress;
  progress.set_operation(is_clone ? "clone" : "revert");
  progress.set_snapshot(state.get_volume(snapshot.volume_id()).record.name() + "@" +
                        snapshot.name());
  progress.set_total_bytes(is_clone ? snapshot.size_bytes() : record.size_bytes());
  for (uint32_t index = 0;
       index < get_layout(volume.record).get_group_count(progress.total_bytes()); ++index) {
    const GroupEntry& group = volume.groups[index];
    const GroupHealth health = assess_group(state, group);
    const BlockNumber cursor =
        is_clone ? get_base_cursor(health) : get_revert_cursor(volume, health);
    progress.set_done_bytes(
        progress.done_bytes() +
        std::min(uint64_t{cursor} * kBlockSize,
                 get_layout(volume.record).get_group_size(progress.total_bytes(), index)));
    if (cursor < kBlocksPerGroup && progress.stall_cause().empty()) {
      progress.set_stall_cause(describe_stalled_copy(state, group));
    }
  }
  return progress;
}

// Release 0.1.0 does not know the flag, so its reverts leave it set.
bool is_revert_aborted(const proto::VolumeRecord& volume) {
  const uint64_t request_id = get_latest_revert(volume).request_id();
  return volume.is_revert_aborted() && !volume.has_revert() &&
         (request_id == 0 || request_id == volume.revert_request_id());
}

}  // namespace steadydisk
