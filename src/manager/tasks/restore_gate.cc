#include "manager/tasks/restore_gate.h"

#include "manager/state/attachment_state.h"
#include "manager/state/group_health.h"
#include "manager/state/incomplete_volumes.h"
#include "manager/state/lost_grants.h"
#include "manager/state/revert_peers.h"
#include "manager/state/rollback_evidence.h"
#include "manager/state/volume_guards.h"

namespace steadydisk {

TaskOutcome RestoreGate::check_volume_ready(VolumeState& volume, VolumeAction action,
                                            bool is_expired, const std::string& gateway_name) {
  switch (action) {
    case VolumeAction::kChange:
      return wait_for_current_record(volume, is_expired);
    case VolumeAction::kRevert:
      return wait_for_quorum_reports(volume, is_expired);
    case VolumeAction::kDelete:
      // A restored catalog may lack what would refuse the deletion.
      return is_quorum_lost(state_, volume) ? Result<>{}
                                            : wait_for_current_record(volume, is_expired);
    case VolumeAction::kAcknowledgeClone:
      return wait_for_origin_commit(volume, is_expired);
    case VolumeAction::kExcludeLostGrants:
      return wait_for_lost_grant_fence(volume, is_expired);
    case VolumeAction::kAttach:
    case VolumeAction::kMigrate:
      break;
  }
  const TaskOutcome prepared = action == VolumeAction::kAttach
                                   ? prepare_attachment(volume, is_expired)
                                   : wait_for_current_record(volume, is_expired);
  return prepared && *prepared ? wait_for_pending_grant_commit(volume, gateway_name, is_expired)
                               : prepared;
}

TaskOutcome RestoreGate::prepare_attachment(VolumeState& volume, bool is_expired) {
  if (TaskOutcome current = wait_for_current_record(volume, is_expired); !current || !*current) {
    return current;
  }
  if (TaskOutcome recorded = wait_for_origin_commit(volume, is_expired); !recorded || !*recorded) {
    return recorded;
  }
  if (TaskOutcome fenced = wait_for_lost_grant_fence(volume, is_expired); !fenced || !*fenced) {
    return fenced;
  }
  // An unfenced writer of a peer would not share the new gateway's snapshot epoch.
  for (const VolumeState* peer : state_.list_epoch_peers(volume)) {
    if (peer->record.is_fence_pending()) {
      return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, *peer); });
    }
  }
  return Result<>{};
}

// Precedes a new snapshot epoch or grant, which an old catalog would issue a second time.
TaskOutcome RestoreGate::wait_for_current_record(const VolumeState& volume, bool is_expired) const {
  if (!is_revert_in_doubt(state_, volume) || are_revert_peers_confirmed(state_, volume)) {
    return wait_for_quorum_reports(volume, is_expired);
  }
  return wait_or_fail(is_expired, [&] {
    return fmt::format(
        "a revert of volume '{}' was interrupted, and may have started in its "
        "consistency group on nodes that are down; start those, or revert it again, which "
        "discards its present contents",
        volume.record.name());
  });
}

// Waits until two voters of each group have reported. A revert needs no more, because it replaces
// an interrupted one.
TaskOutcome RestoreGate::wait_for_quorum_reports(const VolumeState& volume, bool is_expired) const {
  if (is_record_confirmed(volume)) {
    return Result<>{};
  }
  return wait_or_fail(is_expired, [&] {
    if (!volume.record.incomplete_merge().competing_node_ids().empty()) {
      return describe_competing_group(state_, volume);
    }
    if (const Result<> complete = check_merge_is_complete(state_);
        !complete && volume.record.incomplete_merge().may_have_replaced_groups()) {
      return fmt::format("volume '{}' looks unused, but its data may be elsewhere: {}",
                         volume.record.name(), complete.error().message);
    }
    return fmt::format("too few copies of volume '{}' have reported to this manager: {}",
                       volume.record.name(), describe_stalled_volume(state_, volume));
  });
}

// Waits until no grant of a former leader is valid.
TaskOutcome RestoreGate::wait_for_lost_grant_fence(VolumeState& volume, bool is_expired) const {
  const auto is_pending = [&] {
    return volume.record.is_fence_pending() || volume.record.is_renewal_pending();
  };
  if (!is_pending() && may_have_lost_grant(volume)) {
    if (TaskOutcome confirmed = wait_for_current_record(volume, is_expired);
        !confirmed || !*confirmed) {
      return confirmed;
    }
    fence_lost_grants(state_, volume);
  }
  if (!is_pending()) {
    return Result<>{};
  }
  return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, volume); });
}

// Precedes a grant to a gateway that has none, for a confirmed record. After a restore,
// `gateway fence` finds the volume by this commit. One group suffices, because
// is_record_confirmed() waits for all.
TaskOutcome RestoreGate::wait_for_pending_grant_commit(VolumeState& volume,
                                                       const std::string& gateway_name,
                                                       bool is_expired) {
  PendingGrant& pending = pending_grants_[volume.record.id()];
  if (pending.revision == 0 || pending.grant != volume.record.grant()) {
    add_grant_evidence(state_, volume, gateway_name);
    pending = {volume.record.grant(), volume.snapshot_revision};
  }
  if (has_committed_revision(volume, pending.revision)) {
    return Result<>{};
  }
  return wait_or_fail(is_expired, [&] {
    return fmt::format("volume '{}' is unavailable: {}", volume.record.name(),
                       describe_stalled_volume(state_, volume));
  });
}

// Precedes a clone's use. A restore that loses the clone, while its copies are silent, would
// otherwise run no merge, and allow the deletion of its origin.
TaskOutcome RestoreGate::wait_for_origin_commit(VolumeState& volume, bool is_expired) {
  if (!volume.record.lacks_origin_evidence() || volume.record.has_lost_origin()) {
    return check_origin_not_lost(volume.record);
  }
  VolumeState* origin = state_.find_volume(volume.record.origin().volume_id());
  if (origin == nullptr || commit_rollback_evidence(state_, *origin, origin_revision_)) {
    volume.record.clear_lacks_origin_evidence();
    state_.save_volume(volume);
    return Result<>{};
  }
  return wait_or_fail(is_expired, [&] {
    return fmt::format(
        "volume '{0}' is usable once its origin has a quorum, or `steadydisk volume wait {0}` "
        "has returned: {1}",
        volume.record.name(), describe_stalled_volume(state_, *origin));
  });
}

}  // namespace steadydisk
