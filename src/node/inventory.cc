#include "node/inventory.h"

#include <algorithm>

namespace steadydisk {
namespace {

// Until the manager's update, a write's cut can span millions of skipped epochs. The inventory
// lists this many at each end, where the snapshots in progress are.
constexpr SnapshotEpoch kMaxUnconfirmedEpochCount = 512;

void add_member(Member member, google::protobuf::RepeatedPtrField<proto::Member>& members) {
  proto::Member& entry = *members.Add();
  entry.set_id(member.id);
  entry.set_node_id(member.node_id);
}

// An entry of the tail may have committed, and its effects must not be issued again.
GroupState make_latest_state(const StoredReplica& stored) {
  GroupState state = stored.get_applied_state();
  for (const LogEntry& entry : stored.get_log_tail()) {
    state.apply_entry(entry);
  }
  return state;
}

// `report` is a ReplicaReport or a ReplicaInventory.
void add_catalog_mark(const GroupHead& head, auto& report) {
  report.set_import_version(head.import_mark.version);
  if (!head.catalog_mark) {
    return;
  }
  proto::CatalogMark& mark = *report.mutable_catalog_mark();
  mark.set_revision(head.catalog_mark->revision);
  mark.set_is_import_unfinished(head.catalog_mark->is_import_unfinished);
  if (const std::optional<PendingGrant>& pending = head.catalog_mark->pending_grant) {
    mark.mutable_pending_grant()->set_grant(pending->grant);
    mark.mutable_pending_grant()->set_gateway_hash(pending->gateway_hash);
  }
}

void describe_replica(const StoredReplica& stored, proto::ReplicaInventory& replica) {
  const GroupState state = make_latest_state(stored);
  const GroupHead& head = state.head;
  const ReplicaLabel& label = stored.get_metadata().label;
  replica.set_group_id(stored.get_group_id());
  replica.set_member_id(stored.get_member_id());
  replica.mutable_label()->set_volume_id(label.volume_id);
  replica.mutable_label()->set_group_index(label.group_index);
  replica.mutable_label()->set_volume_size_bytes(label.volume_size_bytes);
  set_layout(*replica.mutable_label(), label.layout);
  if (label.layout.is_encrypted()) {
    replica.mutable_label()->mutable_key()->set_ciphertext(label.wrapped_key);
  }
  replica.mutable_label()->set_origin_volume_id(label.origin_volume_id);
  replica.mutable_label()->set_origin_snapshot_epoch(label.origin_snapshot_epoch);
  if (stored.get_metadata().is_spare) {
    replica.set_is_spare(true);
    return;
  }
  if (const Member spare = head.membership.spare; spare.id != 0) {
    replica.mutable_spare()->set_id(spare.id);
    replica.mutable_spare()->set_node_id(spare.node_id);
  }
  replica.set_volume_size_bytes(head.volume_size_bytes);
  replica.set_last_term(head.position.term);
  replica.set_last_index(head.position.index);
  replica.set_generation(head.membership.generation);
  for (const Member voter : head.membership.voters) {
    add_member(voter, *replica.mutable_voters());
  }
  for (const Member member : head.membership.retired) {
    add_member(member, *replica.mutable_retired());
  }
  replica.set_grant(head.fence.attachment.grant);
  replica.set_revert_epoch(head.fence.volume_revert_epoch);
  replica.set_is_reverting(head.is_reverting());
  if (const std::optional<RevertIntent>& intent = head.fence.revert_intent) {
    proto::RevertIntent& reported = *replica.mutable_revert_intent();
    reported.set_revert_id(intent->revert_id);
    reported.set_phase(intent->phase == RevertIntent::Phase::kStarted
                           ? proto::RevertIntent::STARTED
                           : proto::RevertIntent::PREPARED);
    reported.set_grant(head.fence.attachment.grant);
    reported.set_snapshot_epoch(intent->snapshot_epoch);
  }
  add_catalog_mark(head, replica);
  replica.set_import_base_epoch(head.catalog_mark ? head.catalog_mark->import_base_epoch
                                                  : head.import_mark.base_epoch);
  if (head.description) {
    replica.set_description(head.description->message);
  }
  replica.set_is_copying(head.base_state == BaseState::kCopying);
  replica.set_snapshot_epoch(head.snapshot_epoch);
  for (const SnapshotCut& cut : state.snapshots) {
    for (SnapshotEpoch epoch = cut.epochs.begin; epoch < cut.epochs.end; ++epoch) {
      if (cut.volume_size_bytes == 0 && epoch == cut.epochs.begin + kMaxUnconfirmedEpochCount) {
        epoch = std::max(epoch, cut.epochs.end - kMaxUnconfirmedEpochCount);
      }
      replica.add_live_epochs(epoch);
      replica.add_live_sizes(cut.volume_size_bytes);
    }
  }
}

}  // namespace

void add_catalog_versions(const StoredReplica& stored, proto::ReplicaReport& report) {
  const GroupState state = make_latest_state(stored);
  report.set_snapshot_epoch(state.head.snapshot_epoch);
  report.set_grant(state.head.fence.attachment.grant);
  report.set_volume_size_bytes(state.head.volume_size_bytes);
  add_catalog_mark(state.head, report);
  for (const SnapshotCut& cut : state.snapshots) {
    report.set_live_snapshot_count(report.live_snapshot_count() + cut.epochs.end -
                                   cut.epochs.begin);
  }
}

proto::NodeInventory collect_inventory(BlockStore& store, const NodeIdentity& identity,
                                       const proto::FromManager::InventoryRequest& request) {
  // With the most snapshots, a part takes a fifth of a frame.
  constexpr int kReplicasPerPart = 256;
  std::vector<StoredReplica*> replicas = store.list_replicas();
  std::ranges::sort(replicas, {}, &StoredReplica::get_member_id);
  proto::NodeInventory inventory;
  NodeId highest_node_id = identity.get_highest_peer_id();
  for (const StoredReplica* stored : replicas) {
    if (stored->get_member_id() < request.first_member_id()) {
      continue;
    }
    if (request.accepts_parts() && inventory.replicas_size() == kReplicasPerPart) {
      inventory.set_has_more_parts(true);
      break;
    }
    proto::ReplicaInventory& replica = *inventory.add_replicas();
    describe_replica(*stored, replica);
    highest_node_id = std::max(highest_node_id, replica.spare().node_id());
    for (const auto* members : {&replica.voters(), &replica.retired()}) {
      for (const proto::Member& member : *members) {
        highest_node_id = std::max(highest_node_id, member.node_id());
      }
    }
  }
  inventory.set_highest_node_id(highest_node_id);
  return inventory;
}

}  // namespace steadydisk
