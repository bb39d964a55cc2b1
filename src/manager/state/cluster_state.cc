#include "manager/state/cluster_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "catalog/silent_nodes.h"
#include "group/layout.h"
#include "group/replica_cost.h"
#include "manager/state/assignment_size.h"
#include "manager/state/export_names.h"
#include "manager/state/group_racks.h"
#include "manager/volume/stored_migration.h"

namespace steadydisk {
namespace {

constexpr size_t kPrefetchCount = 32;
// take_dirty_group() uses these in turn. Requests get a quarter of the visits beside repairs, and
// half of them beside routine work.
constexpr std::array<std::array<Urgency, 4>, 4> kQueueOrders{
    {{kContinuation, kUrgent, kRoutine, kRequested},
     {kContinuation, kUrgent, kRequested, kRoutine},
     {kContinuation, kUrgent, kRoutine, kRequested},
     {kRequested, kContinuation, kUrgent, kRoutine}}};

bool is_awaited_by_request(const GroupEntry& group) {
  const proto::VolumeRecord& volume = group.volume->record;
  return volume.is_snapshot_update_pending() || volume.is_fence_pending() || !group.is_ready();
}

void append_planned_groups(VolumeState& volume) {
  for (uint32_t index = volume.groups.size();
       index < get_layout(volume.record).get_group_count(volume.get_planned_size()); ++index) {
    volume.groups.push_back({.volume = &volume, .index = index});
  }
}

bool has_foreign_ids(const proto::ClusterRecord& cluster, const proto::GroupRecord& group) {
  const auto is_issued = [&](const proto::MemberRecord& member) {
    return was_id_issued(cluster, member.id());
  };
  bool are_all_issued = !group.has_foreign_ids() && was_id_issued(cluster, group.id()) &&
                        std::ranges::all_of(group.voters(), is_issued) &&
                        std::ranges::all_of(group.retired(), is_issued);
  visit_spares(group, [&](const auto& spare) { are_all_issued &= is_issued(spare); });
  return !are_all_issued;
}

proto::GatewayRecord make_gateway_record(const GatewayState& gateway) {
  proto::GatewayRecord record;
  record.set_name(gateway.name);
  record.set_unknown_volume_digest(gateway.unknown_volume_digest);
  record.set_order_epoch(gateway.order_epoch);
  record.set_fence_id(gateway.fence_id);
  record.set_first_session_id(gateway.first_session_id);
  record.set_boot_id(gateway.boot_id);
  record.set_socket_path(gateway.socket_path);
  if (!gateway.ledger.clients().empty()) {
    *record.mutable_clients() = gateway.ledger;
  }
  if (gateway.export_marks.sequence() != 0) {
    *record.mutable_export_marks() = gateway.export_marks;
    record.set_is_removed(gateway.is_removed);
  }
  return record;
}

proto::StripeRecord make_empty_stripe(const VolumeState& volume, uint32_t stripe_index) {
  proto::StripeRecord stripe;
  stripe.set_volume_id(volume.record.id());
  stripe.set_index(stripe_index);
  return stripe;
}

}  // namespace

ClusterState::ClusterState(CatalogWriter& writer, Handlers handlers)
    : writer_(writer), handlers_(std::move(handlers)) {}

uint64_t ClusterState::allocate_id() {
  if (!std::exchange(has_skipped_ids_, true)) {
    skip_unknown_ids(cluster_, /*highest_foreign_id=*/0, writer_.get_session_id());
  }
  cluster_.set_next_id(cluster_.next_id() + 1);
  writer_.put_record(cluster_);
  return cluster_.next_id() - 1;
}

void ClusterState::skip_ids_through(uint64_t id) {
  if (id >= cluster_.next_id()) {
    has_skipped_ids_ = true;
    skip_unknown_ids(cluster_, id, writer_.get_session_id());
    allocate_id();  // next_id is a valid revision only if an issued id precedes it.
  }
}

// A backup can fall between the transactions of the ids and of the records. Without the mark, the
// groups would count as deleted.
GroupId ClusterState::allocate_group_id() {
  const GroupId id = allocate_id();
  if (cluster_.first_unrecorded_id() == 0) {
    cluster_.set_first_unrecorded_id(id);
  }
  return id;
}

void ClusterState::finish_group_allocation() {
  if (cluster_.first_unrecorded_id() != 0) {
    cluster_.clear_first_unrecorded_id();
    writer_.put_record(cluster_);
  }
}

// A copy that is reported after the deletion would otherwise pass for one of a newer catalog.
void ClusterState::record_foreign_ids(const VolumeState& volume) {
  std::vector<uint64_t> ids;
  if (!was_id_issued(volume.record.id())) {
    ids.push_back(volume.record.id());
  }
  for (const GroupEntry& group : volume.groups) {
    if (has_foreign_ids(cluster_, group.record)) {
      ids.push_back(group.record.id());
    }
  }
  for (const uint64_t id : ids) {
    record_deleted_id(cluster_, id);
  }
  if (!ids.empty()) {
    writer_.put_record(cluster_);
  }
}

void ClusterState::request_restore() {
  cluster_.set_is_restoring(true);
  writer_.put_record(cluster_);
}

bool ClusterState::are_all_copies_known() const {
  return std::ranges::all_of(nodes_,
                             [](const NodeState& node) {
                               return node.record.is_replaced() ||
                                      (node.has_full_report && node.failure.empty() &&
                                       node.unknown_member_ids.empty());
                             }) &&
         std::ranges::all_of(
             gateways_, [](const auto& entry) { return entry.second.unknown_volume_digest == 0; });
}

// With every copy known, an id that counts as issued cannot make a live copy look deleted.
void ClusterState::record_complete_report(NodeId node_id) {
  auto& silent_ids = *cluster_.mutable_silent_node_ids();
  const auto entry = std::ranges::find(silent_ids, node_id);
  const bool was_silent = entry != silent_ids.end();
  if (was_silent) {
    silent_ids.erase(entry);
    writer_.put_record(cluster_);
  }
  if ((!was_silent && !has_many_unknown_ranges(cluster_)) || !are_all_copies_known()) {
    return;
  }
  drop_oldest_unknown_ranges(cluster_);
  std::vector<uint64_t> ids;
  for (const NodeState& node : nodes_) {
    for (const auto& [member_id, replica] : node.replicas) {
      const GroupEntry* group = was_silent ? find_group(replica.group_id) : nullptr;
      if (group != nullptr && !was_id_issued(member_id)) {
        ids.insert(ids.end(), {group->volume->record.id(), replica.group_id, member_id});
      }
    }
  }
  std::erase_if(ids, [&](uint64_t id) { return was_id_issued(id); });
  adopt_id_runs(cluster_, std::move(ids));
  writer_.put_record(cluster_);
}

// A node whose report has shown a replacement remains silent until the merge that it has started.
void ClusterState::confirm_unused_groups() {
  if (!cluster_.has_unconfirmed_groups() || cluster_.is_restoring() ||
      may_silent_nodes_hold(cluster_, /*copy_count=*/2, [&](NodeId id) -> const proto::NodeRecord& {
        return get_node(id).record;
      })) {
    return;
  }
  for (const auto& entry : get_volumes()) {
    if (VolumeState& volume = *entry.second;
        volume.record.incomplete_merge().may_have_replaced_groups()) {
      volume.record.clear_incomplete_merge();
      if (volume.record.is_snapshot_update_pending()) {
        request_snapshot_update(volume);
      } else {
        save_volume(volume);
      }
    }
  }
  cluster_.clear_has_unconfirmed_groups();
  writer_.put_record(cluster_);
}

void ClusterState::record_current_gateway(const std::string& name) {
  auto& names = *cluster_.mutable_silent_gateway_names();
  if (const auto entry = std::ranges::find(names, name); entry != names.end()) {
    names.erase(entry);
    writer_.put_record(cluster_);
  }
}

NodeState& ClusterState::add_node() {
  NodeState& node = nodes_.emplace_back();
  node.record.set_id(nodes_.size());
  return node;
}

bool ClusterState::has_unreported_node() const {
  return std::ranges::count(nodes_, NodeState::Liveness::kUnknown, &NodeState::liveness) > 0;
}

GatewayState* ClusterState::find_gateway(const std::string& name) {
  const auto found = gateways_.find(name);
  return found == gateways_.end() ? nullptr : &found->second;
}

GatewayState& ClusterState::add_gateway(const std::string& name) {
  GatewayState& gateway = gateways_[name];
  gateway.name = name;
  gateway.is_removed = false;
  save_gateway(gateway);
  return gateway;
}

void ClusterState::save_gateway(const GatewayState& gateway) {
  writer_.put_record(make_gateway_record(gateway));
}

void ClusterState::publish_export_marks(GatewayState& gateway) {
  writer_.put_prerequisite_record(make_gateway_record(gateway));
  gateway.are_export_marks_dirty = true;
  dirty_gateway_names_.insert(gateway.name);
  handlers_.on_dirty_gateway();
}

void ClusterState::remove_gateway(GatewayState& gateway) {
  gateway.is_removed = gateway.is_down = true;
  if (gateway.export_marks.marks().empty() && !gateway.export_marks.is_incomplete()) {
    writer_.erase_record(make_gateway_record(gateway));
  } else {
    save_gateway(gateway);
  }
}

void ClusterState::publish_volume(VolumeState& volume) {
  mark_ended_attachments(*this, volume);
  absl::btree_set<std::string> names;
  for (const std::string& name : {volume.record.gateway(), volume.record.standby_gateway()}) {
    if (!name.empty()) {
      names.insert(name);
    }
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    names.insert(snapshot.gateways().begin(), snapshot.gateways().end());
  }
  const auto mark_dirty = [&](const std::string& name) -> GatewayState& {
    GatewayState& gateway = gateways_.at(name);
    gateway.dirty_volume_ids.insert(volume.record.id());
    dirty_gateway_names_.insert(name);
    handlers_.on_dirty_gateway();
    return gateway;
  };
  for (const std::string& name : volume.gateway_names) {
    GatewayState& gateway = mark_dirty(name);
    STEADYDISK_CHECK(gateway.assignment_bytes >= volume.assignment_bytes, "gateway={} volume_id={}",
                     name, volume.record.id());
    gateway.volume_ids.erase(volume.record.id());
    gateway.assignment_bytes -= volume.assignment_bytes;
  }
  volume.assignment_bytes = names.empty() ? 0 : estimate_assignment_bytes(volume);
  volume.gateway_names.assign(names.begin(), names.end());
  for (const std::string& name : volume.gateway_names) {
    GatewayState& gateway = mark_dirty(name);
    gateway.volume_ids.insert(volume.record.id());
    gateway.assignment_bytes += volume.assignment_bytes;
  }
}

absl::btree_set<std::string> ClusterState::take_dirty_gateways() {
  return std::exchange(dirty_gateway_names_, {});
}

VolumeState* ClusterState::find_volume(VolumeId id) {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : &found->second;
}

VolumeState* ClusterState::find_volume(const std::string& name) {
  const auto found = volumes_by_name_.find(name);
  return found == volumes_by_name_.end() ? nullptr : found->second;
}

std::vector<VolumeState*> ClusterState::list_consistency_group(const std::string& name) {
  const auto found = consistency_groups_.find(name);
  return found == consistency_groups_.end() ? std::vector<VolumeState*>{} : found->second;
}

std::vector<VolumeState*> ClusterState::list_epoch_peers(VolumeState& volume) {
  const std::string& name = volume.record.consistency_group();
  return name.empty() ? std::vector{&volume} : list_consistency_group(name);
}

VolumeState& ClusterState::insert_volume(proto::VolumeRecord record) {
  VolumeState& volume = volumes_[record.id()];
  volume.record = std::move(record);
  append_planned_groups(volume);
  volumes_by_name_[volume.record.name()] = &volume;
  if (!volume.record.consistency_group().empty()) {
    consistency_groups_[volume.record.consistency_group()].push_back(&volume);
  }
  return volume;
}

VolumeState& ClusterState::add_volume(proto::VolumeRecord record,
                                      absl::FunctionRef<proto::GroupRecord()> place_group) {
  VolumeState& volume = insert_volume(std::move(record));
  if (volume.record.has_origin()) {
    find_volume(volume.record.origin().volume_id())->clone_ids.insert(volume.record.id());
  }
  place_new_groups(volume, place_group);
  return volume;
}

void ClusterState::save_deferred_volumes(const std::vector<VolumeId>& ids) {
  for (const VolumeId id : ids) {
    if (const VolumeState* volume = find_volume(id);
        deferred_volume_ids_.erase(id) > 0 && volume != nullptr) {
      save_volume(*volume);
    }
  }
}

void ClusterState::apply_edit(VolumeState& volume, const VolumeEdit& edit) {
  if (edit.record.consistency_group() != volume.record.consistency_group()) {
    set_consistency_group(volume, edit.record.consistency_group());
  }
  volume.record = edit.record;
  store_migration(volume.record, get_cluster_version());
  save_volume(volume);
  if (edit.starts_fence) {
    mark_volume_dirty(volume);
  }
  if (edit.changes_assignments) {
    publish_volume(volume);
  }
}

void ClusterState::grow_volume(VolumeState& volume, uint64_t size_bytes,
                               absl::FunctionRef<proto::GroupRecord()> place_group) {
  // The expected bytes of the last stripe's groups depend on the size.
  const auto last_stripe =
      std::views::drop(volume.groups, (get_stripe_count(volume) - 1) * kGroupsPerStripe);
  for (GroupEntry& group : last_stripe) {
    unindex_group(group);
  }
  volume.record.set_target_size_bytes(size_bytes);
  for (GroupEntry& group : last_stripe) {
    index_group(group);
    mark_group_dirty(group, kRoutine);
  }
  append_planned_groups(volume);
  place_new_groups(volume, place_group);
}

void ClusterState::place_new_groups(VolumeState& volume,
                                    absl::FunctionRef<proto::GroupRecord()> place_group) {
  tenants_.account_volume(volume);
  const uint32_t first_index = volume.get_ready_group_count();
  for (GroupEntry& group : std::views::drop(volume.groups, first_index)) {
    group.record = place_group();
    index_group(group);
    mark_group_dirty(group, kRoutine);
  }
  for (uint32_t index = first_index / kGroupsPerStripe; index < get_stripe_count(volume); ++index) {
    save_stripe(volume, index);
  }
  save_volume(volume);
  finish_group_allocation();
}

void ClusterState::set_consistency_group(VolumeState& volume, const std::string& name) {
  if (const auto peers = consistency_groups_.find(volume.record.consistency_group());
      peers != consistency_groups_.end()) {
    std::erase(peers->second, &volume);
    if (peers->second.empty()) {
      consistency_groups_.erase(peers);
    }
  }
  volume.record.set_consistency_group(name);
  if (!name.empty()) {
    consistency_groups_[name].push_back(&volume);
  }
}

void ClusterState::clear_origin(VolumeState& volume) {
  if (volume.record.has_origin()) {
    find_volume(volume.record.origin().volume_id())->clone_ids.erase(volume.record.id());
    volume.record.clear_origin();
  }
}

std::vector<Member> ClusterState::erase_volume(VolumeState& volume) {
  snapshot_count_ -= volume.snapshots.size();
  tenants_.remove_volume(volume);
  // The cluster's record, the volume's, and those of the snapshots, which refer to each other.
  writer_.reserve_changes(2 + volume.snapshots.size());
  record_foreign_ids(volume);
  writer_.erase_record(volume.record);
  for (const auto& [name, snapshot] : volume.snapshots) {
    writer_.erase_record(snapshot);
  }
  for (uint32_t index = 0; index < get_stripe_count(volume); ++index) {
    writer_.erase_record(make_empty_stripe(volume, index));
  }
  std::vector<Member> members;
  for (GroupEntry& group : volume.groups) {
    std::ranges::transform(group.record.voters(), std::back_inserter(members), make_member);
    std::ranges::transform(group.record.retired(), std::back_inserter(members), make_member);
    visit_spares(group.record, [&](const auto& spare) { members.push_back(make_member(spare)); });
    std::ranges::copy(group.dropped_members, std::back_inserter(members));
    unindex_group(group);
  }
  set_consistency_group(volume, "");
  clear_origin(volume);
  volumes_by_name_.erase(volume.record.name());
  volumes_.erase(volume.record.id());
  return members;
}

void ClusterState::put_snapshot(VolumeState& volume, const proto::SnapshotRecord& snapshot) {
  writer_.put_record(snapshot);
  volume.live_epochs.insert({snapshot.epoch(), snapshot.epoch() + 1});
  const auto [stored, is_new] = volume.snapshots.try_emplace(snapshot.name());
  snapshot_count_ += is_new ? 1 : 0;
  mark_ended_snapshot(*this, volume,
                      std::exchange(stored->second, proto::SnapshotRecord(snapshot)));
  account_snapshots(volume);
  tenants_.account_volume(volume);
  publish_volume(volume);
}

void ClusterState::erase_snapshot(VolumeState& volume, const std::string& name) {
  const auto snapshot = volume.snapshots.find(name);
  STEADYDISK_CHECK(snapshot != volume.snapshots.end() && snapshot_count_ > 0,
                   "volume_id={} snapshot={}", volume.record.id(), name);
  --snapshot_count_;
  volume.inherited_snapshot_names.erase(snapshot->second.epoch());
  volume.live_epochs.erase({snapshot->second.epoch(), snapshot->second.epoch() + 1});
  // The flag is saved first, so that no crash can lose the groups' part of the deletion.
  request_snapshot_update(volume);
  writer_.erase_record(snapshot->second);
  mark_ended_snapshot(*this, volume, volume.snapshots.extract(snapshot).mapped());
  account_snapshots(volume);
  tenants_.account_volume(volume);
  publish_volume(volume);
}

void ClusterState::account_snapshots(VolumeState& volume) {
  // The groups that a resize has added have no cut for the earlier snapshots.
  std::vector<uint32_t> counts_by_group_count(volume.groups.size() + 1);
  for (const auto& [name, snapshot] : volume.snapshots) {
    ++counts_by_group_count[std::min<size_t>(
        get_layout(volume.record).get_group_count(snapshot.size_bytes()), volume.groups.size())];
  }
  uint32_t snapshot_count = 0;
  for (GroupEntry& group : std::views::reverse(volume.groups)) {
    snapshot_count += counts_by_group_count[group.index + 1];
    if (group.snapshot_count != snapshot_count) {
      account_history(group, -1);
      group.snapshot_count = snapshot_count;
      account_history(group, 1);
    }
  }
}

void ClusterState::account_history(const GroupEntry& group, int64_t sign) {
  const int64_t size_bytes =
      sign * static_cast<int64_t>(get_max_history_bytes(group.snapshot_count));
  for (const auto* members : {&group.record.voters(), &group.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      get_node(member.node_id()).max_history_bytes += size_bytes;
    }
  }
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (!group.is_history_current[index]) {
      get_node(group.record.voters(index).node_id()).pending_history_bytes += size_bytes;
    }
  }
}

void ClusterState::set_history_current(GroupEntry& group,
                                       const std::array<bool, kReplicaCount>& is_current) {
  if (group.is_history_current != is_current) {
    account_history(group, -1);
    group.is_history_current = is_current;
    account_history(group, 1);
  }
}

void ClusterState::request_snapshot_update(VolumeState& volume) {
  volume.record.set_is_snapshot_update_pending(true);
  ++volume.snapshot_revision;
  save_volume(volume);
  mark_volume_dirty(volume);
}

GroupEntry* ClusterState::find_group(GroupId id) {
  const auto found = groups_.find(id);
  return found == groups_.end() ? nullptr : found->second;
}

const GroupEntry* ClusterState::find_group(GroupId id) const {
  const auto found = groups_.find(id);
  return found == groups_.end() ? nullptr : found->second;
}

void ClusterState::prefetch_groups(std::span<const GroupId> ids) const {
  for (const GroupId id : ids) {
    groups_.prefetch(id);
  }
  // Each pass follows the pointers that the one before has fetched.
  absl::InlinedVector<const GroupEntry*, kPrefetchCount> groups;
  for (const GroupId id : ids) {
    if (const GroupEntry* group = find_group(id)) {
      prefetch_object(*group);
      groups.push_back(group);
    }
  }
  for (const GroupEntry* group : groups) {
    prefetch_object(*group->volume);
    __builtin_prefetch(static_cast<const void*>(group->record.voters().data()));
    prefetch_object(group->record.spare());
  }
  for (const GroupEntry* group : groups) {
    for (const proto::MemberRecord& voter : group->record.voters()) {
      prefetch_object(voter);
    }
  }
}

void ClusterState::update_group(GroupEntry& group, proto::GroupRecord record) {
  STEADYDISK_CHECK(record.voters_size() == kReplicaCount, "voter_count={}", record.voters_size());
  STEADYDISK_CHECK(record.id() == group.record.id() || !group.is_ready(),
                   "group_id={} holds data and cannot be placed again", group.record.id());
  unindex_group(group);
  if (record.id() != group.record.id()) {
    group = GroupEntry{.volume = group.volume, .index = group.index};
  } else {
    // A member that leaves the record can remain on a node that is down.
    record.set_has_foreign_ids(has_foreign_ids(cluster_, group.record));
  }
  const bool are_voters_changed =
      make_members(record.voters()) != make_members(group.record.voters());
  // Within one generation, only the order of the voters may change.
  STEADYDISK_CHECK(record.generation() == group.record.generation() + 1 ||
                       (record.generation() == group.record.generation() &&
                        std::ranges::is_permutation(make_members(record.voters()),
                                                    make_members(group.record.voters()))),
                   "group_id={} generation={} next_generation={}", record.id(),
                   group.record.generation(), record.generation());
  if (record.spare().id() != group.record.spare().id()) {
    STEADYDISK_CHECK(record.generation() != group.record.generation(), "group_id={}", record.id());
    group.spare_report = SpareReport::kNone;
  }
  group.record = std::move(record);
  group.erase_reports([&](Member member) { return !group.has_member(member); });
  index_group(group);
  mark_group_dirty(group, group.is_ready() ? kUrgent : kRoutine);
  save_stripe(*group.volume, group.index / kGroupsPerStripe);
  finish_group_allocation();
  if (are_voters_changed) {
    const auto publish_group = [&](VolumeState& volume, IntervalSet ChangedGroups::*indexes) {
      publish_volume(volume);
      for (const std::string& name : volume.gateway_names) {
        ChangedGroups& changed = gateways_.at(name).changed_groups[volume.record.id()];
        (changed.*indexes).insert({group.index, group.index + 1});
      }
    };
    publish_group(*group.volume, &ChangedGroups::indexes);
    for (const VolumeId clone_id : group.volume->clone_ids) {
      publish_group(*find_volume(clone_id), &ChangedGroups::origin_indexes);
    }
  }
}

void ClusterState::set_incoming_bytes(GroupEntry& group,
                                      const std::array<uint64_t, kReplicaCount>& bytes) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    NodeState& node = get_node(group.record.voters(index).node_id());
    STEADYDISK_CHECK(node.incoming_bytes >= group.incoming_bytes[index], "node_id={} group_id={}",
                     node.record.id(), group.record.id());
    node.incoming_bytes += bytes[index] - group.incoming_bytes[index];
  }
  group.incoming_bytes = bytes;
}

void ClusterState::update_shared_racks(GroupEntry& group) {
  std::array<bool, kReplicaCount> is_shared{};
  for (int index = 0; index < group.record.voters_size(); ++index) {
    is_shared[index] = shares_rack_with_voter(*this, group.record, index,
                                              get_node(group.record.voters(index).node_id()));
  }
  set_shared_racks(group, is_shared);
}

void ClusterState::set_shared_racks(GroupEntry& group,
                                    const std::array<bool, kReplicaCount>& is_shared) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    get_node(group.record.voters(index).node_id()).shared_rack_voter_count +=
        int{is_shared[index]} - int{group.is_rack_shared[index]};
  }
  shared_rack_group_count_ -= group.has_shared_rack() ? 1 : 0;
  group.is_rack_shared = is_shared;
  shared_rack_group_count_ += group.has_shared_rack() ? 1 : 0;
}

uint64_t ClusterState::get_expected_bytes(const GroupEntry& group) {
  return get_layout(group.volume->record)
      .get_group_size(group.volume->get_planned_size(), group.index);
}

void ClusterState::index_group(GroupEntry& group) {
  groups_[group.record.id()] = &group;
  update_shared_racks(group);
  account_history(group, 1);
  for (const proto::MemberRecord& voter : group.record.voters()) {
    NodeState& node = get_node(voter.node_id());
    node.group_ids.insert(group.record.id());
    ++node.voter_count;
    node.expected_bytes += get_expected_bytes(group);
  }
  for (const proto::MemberRecord& member : group.record.retired()) {
    get_node(member.node_id()).group_ids.insert(group.record.id());
  }
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    get_node(spare.node_id()).spare_group_ids.insert(group.record.id());
  });
  if (group.record.has_spare()) {
    ++get_node(group.record.spare().node_id()).spare_count;
  }
  ++get_node(group.record.voters(0).node_id()).preferred_primary_count;
  group.is_settled = false;
  unsettled_group_ids_.insert(group.record.id());
}

void ClusterState::unindex_group(GroupEntry& group) {
  set_incoming_bytes(group, {});
  set_shared_racks(group, {});
  account_history(group, -1);
  group.is_history_current = {};
  for (const proto::MemberRecord& voter : group.record.voters()) {
    NodeState& node = get_node(voter.node_id());
    node.group_ids.erase(group.record.id());
    STEADYDISK_CHECK(node.voter_count > 0 && node.expected_bytes >= get_expected_bytes(group),
                     "node_id={} voter_count={} expected_bytes={}", node.record.id(),
                     node.voter_count, node.expected_bytes);
    --node.voter_count;
    node.expected_bytes -= get_expected_bytes(group);
  }
  for (const proto::MemberRecord& member : group.record.retired()) {
    get_node(member.node_id()).group_ids.erase(group.record.id());
  }
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    get_node(spare.node_id()).spare_group_ids.erase(group.record.id());
  });
  if (group.record.has_spare()) {
    --get_node(group.record.spare().node_id()).spare_count;
  }
  --get_node(group.record.voters(0).node_id()).preferred_primary_count;
  groups_.erase(group.record.id());
  unsettled_group_ids_.erase(group.record.id());
}

void ClusterState::save_stripe(const VolumeState& volume, uint32_t stripe_index) {
  google::protobuf::Arena arena;  // The copy consists of dozens of small objects.
  auto& stripe = *google::protobuf::Arena::CreateMessage<proto::StripeRecord>(&arena);
  stripe = make_empty_stripe(volume, stripe_index);
  const size_t begin = size_t{stripe_index} * kGroupsPerStripe;
  for (size_t index = begin; index < std::min(begin + kGroupsPerStripe, volume.groups.size());
       ++index) {
    *stripe.add_groups() = volume.groups[index].record;
  }
  writer_.put_record(stripe);
}

// A queued group is always unsettled.
void ClusterState::mark_group_dirty(GroupEntry& group, Urgency urgency) {
  if (urgency == kRoutine && is_awaited_by_request(group)) {
    urgency = kRequested;
  }
  // A request does not wait for the group's position among the repairs.
  if (urgency == kRequested
          ? group.is_queued[kRequested]
          : std::ranges::count(std::span(group.is_queued).first(urgency + 1), true) > 0) {
    return;
  }
  group.is_queued[urgency] = true;
  if (std::exchange(group.is_settled, false)) {
    unsettled_group_ids_.insert(group.record.id());
  }
  dirty_group_ids_[urgency].push_back(group.record.id());
  handlers_.on_dirty_group();
}

void ClusterState::mark_volume_dirty(VolumeState& volume) {
  for (GroupEntry& group : volume.groups) {
    mark_group_dirty(group, kRoutine);
  }
}

void ClusterState::mark_node_dirty(const NodeState& node) {
  for (const GroupId id : node.group_ids) {
    groups_.prefetch(id);
  }
  std::vector<GroupEntry*> groups;
  for (const GroupId id : node.group_ids) {
    __builtin_prefetch(&groups.emplace_back(find_group(id))->is_queued);
  }
  for (GroupEntry* group : groups) {
    mark_group_dirty(*group, kUrgent);
  }
  for (const GroupId id : node.spare_group_ids) {
    mark_group_dirty(*find_group(id), kRoutine);
  }
}

void ClusterState::clear_reports(NodeState& node) {
  for (const GroupId id : node.group_ids) {
    GroupEntry& group = *find_group(id);
    group.erase_reports([&](Member member) { return member.node_id == node.record.id(); });
    mark_group_dirty(group, kUrgent);
  }
  for (const GroupId id : node.spare_group_ids) {
    GroupEntry& group = *find_group(id);
    if (group.spare_report != SpareReport::kNone &&
        group.record.spare().node_id() == node.record.id()) {
      group.spare_report = SpareReport::kNone;
    }
    // As urgent as a voter's report, or a new leader would reconcile the group twice.
    mark_group_dirty(group, kUrgent);
  }
  node.replicas.clear();
  node.unknown_member_ids.clear();
  node.creation_request_times.clear();
  node.primary_count = 0;
}

GroupEntry* ClusterState::take_dirty_group() {
  for (const Urgency urgency : kQueueOrders[taken_group_count_ % kQueueOrders.size()]) {
    size_t& prefetched_count = prefetched_counts_[urgency];
    for (std::deque<GroupId>& queue = dirty_group_ids_[urgency]; !queue.empty();) {
      if (prefetched_count == 0) {
        std::array<GroupId, kPrefetchCount> ids{};
        prefetched_count = std::min(queue.size(), ids.size());
        std::copy_n(queue.begin(), prefetched_count, ids.begin());
        prefetch_groups(std::span(ids).first(prefetched_count));
      }
      --prefetched_count;
      GroupEntry* group = find_group(queue.front());
      queue.pop_front();
      if (group != nullptr) {
        group->is_queued[urgency] = false;
        ++taken_group_count_;
        return group;
      }
    }
  }
  return nullptr;
}

void ClusterState::sort_dirty_groups() {
  for (std::deque<GroupId>& queue : dirty_group_ids_) {
    std::vector<GroupId> ids(queue.begin(), queue.end());
    std::ranges::stable_sort(ids);  // The queue consists of ascending runs.
    std::ranges::copy(ids, queue.begin());
  }
}

bool ClusterState::has_dirty_groups() const {
  return !std::ranges::all_of(dirty_group_ids_, [](const auto& queue) { return queue.empty(); });
}

void ClusterState::mark_group_settled(GroupEntry& group) {
  if (std::ranges::count(group.is_queued, true) == 0 && !std::exchange(group.is_settled, true)) {
    unsettled_group_ids_.erase(group.record.id());
  }
}

const proto::DeletionRecord* ClusterState::find_deletion(uint64_t request_id) const {
  const auto found = std::ranges::find(deletions_, request_id, &proto::DeletionRecord::request_id);
  return request_id == 0 || found == deletions_.end() ? nullptr : &*found;
}

void ClusterState::add_deletion(uint64_t request_id) {
  proto::DeletionRecord record;
  record.set_sequence(deletions_.empty() ? 1 : deletions_.back().sequence() + 1);
  record.set_request_id(request_id);
  record.set_next_id(cluster_.next_id());
  writer_.put_record(record);
  deletions_.push_back(std::move(record));
  if (deletions_.size() > kDeletionRecordCount) {
    deletions_.pop_front();
  }
}

}  // namespace steadydisk
