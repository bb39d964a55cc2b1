#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <span>

#include "catalog/catalog_loader.h"
#include "catalog/catalog_writer.h"
#include "catalog/id_ranges.h"
#include "manager/state/cluster_model.h"
#include "manager/state/tenant_table.h"
#include "manager/volume/volume_edit.h"

namespace steadydisk {

// kContinuation is for a change of voters that has begun, and so precedes those that have not.
// kRequested replaces kRoutine for a group that a creation, a fence or a snapshot waits for. Those
// get a share of the reconciler however many repairs wait.
enum Urgency : uint8_t { kContinuation, kUrgent, kRoutine, kRequested };

// The catalog in memory, with its indexes and dirty sets. A change applies here at once and
// becomes durable later, so whatever is derived from it leaves the process only through
// CatalogWriter::run_when_durable(). A leader that cannot make it durable is destroyed.
class ClusterState {
 public:
  // These only schedule work.
  struct Handlers {
    Callback<> on_dirty_group;
    Callback<> on_dirty_gateway;
  };

  ClusterState(CatalogWriter& writer, Handlers handlers);

  // Moves a bounded part of `contents` into memory, and returns true once all is loaded. It also
  // erases the stripes that have no volume. The groups start unsettled, and become dirty when
  // their nodes report or time out.
  Result<bool> load_next_records(CatalogContents& contents);

  CatalogWriter& get_writer() { return writer_; }
  const CatalogWriter& get_writer() const { return writer_; }
  ClusterId get_cluster_id() const { return cluster_.cluster_id(); }
  const proto::ClusterRecord& get_cluster_record() const { return cluster_; }
  // The result is above every id of this catalog, and differs from those of a lost, newer one.
  uint64_t allocate_id();
  // Makes later ids exceed `id`, which a lost catalog may have issued.
  void skip_ids_through(uint64_t id);
  // For a record that goes to add_volume(), grow_volume() or update_group() in this step.
  GroupId allocate_group_id();
  uint64_t get_next_id() const { return cluster_.next_id(); }
  bool was_id_issued(uint64_t id) const { return steadydisk::was_id_issued(cluster_, id); }
  // Makes the next leader merge the catalog with what the nodes and gateways hold.
  void request_restore();
  // Call after a node's full report that needs no merge. See ClusterRecord.silent_node_ids.
  void record_complete_report(NodeId node_id);
  // Clears may_have_replaced_groups once the silent nodes can no longer hide a replacement.
  void confirm_unused_groups();
  // Call once the gateway has applied an assignment. See ClusterRecord.silent_gateway_names.
  void record_current_gateway(const std::string& name);
  // These keep a resent creation from undoing a user's deletion. See ClusterRecord.
  void record_volume_deletion(VolumeId id) {
    cluster_.set_highest_deleted_volume_id(std::max(id, cluster_.highest_deleted_volume_id()));
    writer_.put_record(cluster_);
  }
  void record_setting_deletion(uint64_t id) {
    cluster_.set_setting_deletion_id(id);
    writer_.put_record(cluster_);
  }
  FormatVersion get_cluster_version() const {
    return static_cast<FormatVersion>(get_cluster_record().format_version());
  }
  // Only for raise_cluster_version().
  void set_format_version(uint32_t version) {
    cluster_.set_format_version(version);
    writer_.put_record(cluster_);
  }
  void set_reference_key(const proto::WrappedKey& key) {
    *cluster_.mutable_reference_key() = key;
    writer_.put_record(cluster_);
  }
  void set_may_lack_gateways(bool may_lack_gateways) {
    cluster_.set_may_lack_gateways(may_lack_gateways);
    writer_.put_record(cluster_);
  }

  // Node ids are dense, and nodes are never removed.
  std::deque<NodeState>& get_nodes() { return nodes_; }
  const std::deque<NodeState>& get_nodes() const { return nodes_; }
  NodeState& get_node(NodeId id) { return nodes_.at(id - 1); }
  const NodeState& get_node(NodeId id) const { return nodes_.at(id - 1); }
  NodeState& add_node();
  // A new leader first waits for its nodes, or it would place everything on the earliest.
  bool has_unreported_node() const;

  std::map<std::string, GatewayState>& get_gateways() { return gateways_; }
  const std::map<std::string, GatewayState>& get_gateways() const { return gateways_; }
  GatewayState* find_gateway(const std::string& name);
  GatewayState& add_gateway(const std::string& name);
  void save_gateway(const GatewayState& gateway);
  // Erases the record of a gateway that has no volume, except its export marks. The object stays
  // valid.
  void remove_gateway(GatewayState& gateway);
  // Schedules an update for the gateways that export the volume, or did before.
  void publish_volume(VolumeState& volume);
  // Only for commit_export_marks().
  void publish_export_marks(GatewayState& gateway);
  absl::btree_set<std::string> take_dirty_gateways();

  const std::map<std::string, VolumeState*>& get_volumes() const { return volumes_by_name_; }
  VolumeState* find_volume(VolumeId id);
  VolumeState* find_volume(const std::string& name);
  const VolumeState& get_volume(VolumeId id) const { return volumes_.at(id); }
  std::vector<VolumeState*> list_consistency_group(const std::string& name);
  // The volumes that share a snapshot epoch with `volume`, itself included.
  std::vector<VolumeState*> list_epoch_peers(VolumeState& volume);
  // Each call of `place_group` sees the load of the groups before it.
  VolumeState& add_volume(proto::VolumeRecord record,
                          absl::FunctionRef<proto::GroupRecord()> place_group);
  void save_volume(const VolumeState& volume) {
    deferred_volume_ids_.erase(volume.record.id());
    writer_.put_record(volume.record);
  }
  // Leaves a change of the record to its next save.
  void defer_volume_save(VolumeId id) { deferred_volume_ids_.insert(id); }
  // Saves those of the volumes that still have such a change.
  void save_deferred_volumes(const std::vector<VolumeId>& ids);
  // Saves, indexes and publishes the result of step_attachment() for `volume.record`.
  void apply_edit(VolumeState& volume, const VolumeEdit& edit);
  // Sets the target size, and adds the groups that it needs.
  void grow_volume(VolumeState& volume, uint64_t size_bytes,
                   absl::FunctionRef<proto::GroupRecord()> place_group);
  // Changes the record and the index. The caller saves the volume.
  void clear_origin(VolumeState& volume);
  // Returns the members that were dropped with it. The volume may have one snapshot.
  std::vector<Member> erase_volume(VolumeState& volume);

  size_t get_snapshot_count() const { return snapshot_count_; }
  void put_snapshot(VolumeState& volume, const proto::SnapshotRecord& snapshot);
  void erase_snapshot(VolumeState& volume, const std::string& name);
  // Saves the volume, and has its groups commit its epoch and live epochs.
  void request_snapshot_update(VolumeState& volume);

  GroupEntry* find_group(GroupId id);
  const GroupEntry* find_group(GroupId id) const;
  // Starts to fetch the groups into the CPU cache, so that their cache misses overlap.
  void prefetch_groups(std::span<const GroupId> ids) const;
  size_t get_group_count() const { return groups_.size(); }
  // `record` may have a new id if the volume is not ready.
  void update_group(GroupEntry& group, proto::GroupRecord record);
  void set_incoming_bytes(GroupEntry& group, const std::array<uint64_t, kReplicaCount>& bytes);
  void set_history_current(GroupEntry& group, const std::array<bool, kReplicaCount>& is_current);
  // Call when a node of the group may have a new rack label.
  void update_shared_racks(GroupEntry& group);
  size_t get_shared_rack_group_count() const { return shared_rack_group_count_; }
  static uint64_t get_expected_bytes(const GroupEntry& group);

  // A group is unsettled from when it is marked until the reconciler finds nothing left to do.
  void mark_group_dirty(GroupEntry& group, Urgency urgency);
  void mark_volume_dirty(VolumeState& volume);
  void mark_node_dirty(const NodeState& node);
  // Precedes a full report, and marks the node's groups.
  void clear_reports(NodeState& node);
  GroupEntry* take_dirty_group();
  // Orders the queues by id, in which the groups are also close in memory.
  void sort_dirty_groups();
  bool has_dirty_groups() const;
  void mark_group_settled(GroupEntry& group);
  const absl::btree_set<GroupId>& get_unsettled_group_ids() const { return unsettled_group_ids_; }

  // By name. SnapshotScheduler maintains it for the status.
  absl::btree_set<std::string>& get_failed_schedules() { return failed_schedules_; }

  // By name. Only reserved_names.h changes them.
  std::map<std::string, proto::ReservedName>& get_reserved_names() { return reserved_names_; }
  const std::map<std::string, proto::ReservedName>& get_reserved_names() const {
    return reserved_names_;
  }

  TenantTable& get_tenants() { return tenants_; }

  const proto::DeletionRecord* find_deletion(uint64_t request_id) const;
  void add_deletion(uint64_t request_id);

 private:
  VolumeState& insert_volume(proto::VolumeRecord record);
  void set_consistency_group(VolumeState& volume, const std::string& name);
  Result<> load_processes(CatalogContents& contents);
  Result<> load_snapshot(proto::SnapshotRecord snapshot);
  Result<> load_stripe(proto::StripeRecord stripe);
  Result<> finish_loading_volume(VolumeState& volume);
  void place_new_groups(VolumeState& volume, absl::FunctionRef<proto::GroupRecord()> place_group);
  void finish_group_allocation();
  bool are_all_copies_known() const;
  void record_foreign_ids(const VolumeState& volume);
  void set_shared_racks(GroupEntry& group, const std::array<bool, kReplicaCount>& is_shared);
  void index_group(GroupEntry& group);
  void unindex_group(GroupEntry& group);
  // Updates each GroupEntry::snapshot_count, and what the nodes reserve for it.
  void account_snapshots(VolumeState& volume);
  // `sign` is 1 to add the group's share of NodeState::max_history_bytes, and -1 to remove it.
  void account_history(const GroupEntry& group, int64_t sign);
  void save_stripe(const VolumeState& volume, uint32_t stripe_index);

  CatalogWriter& writer_;
  Handlers handlers_;
  proto::ClusterRecord cluster_;
  bool has_skipped_ids_ = false;
  std::deque<NodeState> nodes_;
  TenantTable tenants_;
  std::map<std::string, proto::ReservedName> reserved_names_;
  std::map<std::string, GatewayState> gateways_;
  absl::btree_set<VolumeId> deferred_volume_ids_;
  absl::btree_set<std::string> dirty_gateway_names_;
  absl::btree_set<std::string> failed_schedules_;
  absl::node_hash_map<VolumeId, VolumeState> volumes_;
  size_t snapshot_count_ = 0;
  size_t shared_rack_group_count_ = 0;
  std::string last_loaded_volume_name_;
  std::map<std::string, VolumeState*> volumes_by_name_;
  std::map<std::string, std::vector<VolumeState*>> consistency_groups_;
  absl::flat_hash_map<GroupId, GroupEntry*> groups_;
  std::array<std::deque<GroupId>, 4> dirty_group_ids_;  // By Urgency.
  std::array<size_t, 4> prefetched_counts_{};           // Of the first groups of each queue.
  size_t taken_group_count_ = 0;
  absl::btree_set<GroupId> unsettled_group_ids_;
  std::deque<proto::DeletionRecord> deletions_;  // Ascending by sequence.
};

}  // namespace steadydisk
