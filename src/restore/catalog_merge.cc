#include "restore/catalog_merge.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/tenant_name.h"
#include "catalog/id_ranges.h"
#include "catalog/record_checker.h"
#include "group/layout.h"
#include "restore/failure_marks.h"
#include "restore/group_selection.h"
#include "restore/process_merge.h"
#include "restore/unconfirmed_records.h"
#include "restore/unique_name.h"
#include "restore/unused_groups.h"
#include "restore/volume_merge.h"

namespace steadydisk {
namespace {

// Fewer than three members could be rolled-back copies of a finished clone.
bool is_failure_proved(const proto::VolumeRecord& volume, const VolumeEvidence& evidence) {
  return volume.has_lost_origin() && !volume.has_incomplete_merge() &&
         std::ranges::any_of(evidence.groups, [](const auto& entry) {
           return entry.second.newest->is_copying() &&
                  entry.second.member_ids.size() >= kReplicaCount;
         });
}

class CatalogMerge {
 public:
  CatalogMerge(CatalogContents catalog, const ClusterInventory& inventory)
      : catalog_(std::move(catalog)), inventory_(inventory) {}

  CatalogContents merge_catalog(int64_t unix_seconds, uint64_t random_bits) {
    const bool is_continuation = awaits_silent_process();
    merge_processes(catalog_, inventory_);
    unpack_volumes();
    collect_evidence();
    const UnusedGroups unused_groups(catalog_, volumes_, is_continuation);
    const auto version = static_cast<FormatVersion>(catalog_.cluster->format_version());
    for (auto entry = volumes_.begin(); entry != volumes_.end();) {
      const VolumeEvidence& evidence = evidence_[entry->first];
      const std::vector<proto::GroupRecord> old_groups = entry->second.groups;
      const size_t old_ready_count = entry->second.get_ready_group_count();
      const bool was_deleted =
          has_no_copy(entry->second, evidence) && !is_being_created(entry->second);
      const bool is_kept =
          !was_deleted && merge_volume(entry->second, evidence, unix_seconds, version,
                                       catalog_.cluster->is_from_backup());
      restore_failure_marks(catalog_, old_groups, entry->second.groups);
      classify_unselected_members(*catalog_.cluster, std::span(old_groups).first(old_ready_count),
                                  entry->second.groups, evidence);
      entry = is_kept ? std::next(entry) : volumes_.erase(entry);
    }
    complete_joint_reverts(volumes_, version);
    merge_origins();
    catalog_.cluster->set_has_unconfirmed_groups(unused_groups.mark_volumes(volumes_, evidence_));
    detach_unknown_volumes();
    name_volumes();
    add_missing_tenants();
    skip_unknown_ids(*catalog_.cluster, find_highest_id(), random_bits);
    recover_group_names();
    merge_consistency_groups();
    pack_volumes();
    record_unknown_objects(catalog_, inventory_);
    adopt_reported_ids(catalog_, inventory_);
    restrict_unconfirmed_records(catalog_, is_continuation);
    catalog_.cluster->set_next_id_after_merge(catalog_.cluster->next_id());
    catalog_.cluster->clear_is_from_backup();
    catalog_.cluster->clear_is_restoring();
    return std::move(catalog_);
  }

 private:
  // True if a process that missed the previous merge may have started this one. A removed process
  // counts only if it has returned.
  bool awaits_silent_process() const {
    const proto::ClusterRecord& cluster = *catalog_.cluster;
    const auto is_node_awaited = [&](const proto::NodeRecord& node) {
      return (!node.is_replaced() || inventory_.nodes.contains(node.store_id())) &&
             std::ranges::count(cluster.silent_node_ids(), node.id()) > 0;
    };
    const auto is_gateway_awaited = [&](const std::string& name) {
      const auto record = std::ranges::find(catalog_.gateways, name, &proto::GatewayRecord::name);
      return (record != catalog_.gateways.end() && !record->is_removed()) ||
             inventory_.gateways.contains(name);
    };
    return !cluster.is_from_backup() &&
           (std::ranges::any_of(catalog_.nodes, is_node_awaited) ||
            std::ranges::any_of(cluster.silent_gateway_names(), is_gateway_awaited));
  }

  void unpack_volumes() {
    for (proto::VolumeRecord& volume : std::exchange(catalog_.volumes, {})) {
      VolumeRecords& records = volumes_[volume.id()];
      records.groups.resize(get_layout(volume).get_group_count(
          std::max(volume.size_bytes(), volume.target_size_bytes())));
      // A volume that is leaving has a new id and still the former name.
      if (!volume.consistency_group().empty() &&
          volume.consistency_group_change() != proto::VolumeRecord::LEAVING) {
        group_names_[volume.consistency_group_id()] = volume.consistency_group();
      }
      records.volume = std::move(volume);
    }
    for (const proto::StripeRecord& stripe : std::exchange(catalog_.stripes, {})) {
      const auto entry = volumes_.find(stripe.volume_id());
      size_t index = size_t{stripe.index()} * kGroupsPerStripe;
      for (const proto::GroupRecord& group : stripe.groups()) {
        if (entry != volumes_.end() && index < entry->second.groups.size()) {
          entry->second.groups[index++] = group;
          volume_ids_by_group_[group.id()] = stripe.volume_id();
        }
      }
    }
    for (proto::SnapshotRecord& snapshot : std::exchange(catalog_.snapshots, {})) {
      highest_id_ = std::max(highest_id_, snapshot.id());
      if (const auto entry = volumes_.find(snapshot.volume_id()); entry != volumes_.end()) {
        entry->second.snapshots[snapshot.epoch()] = std::move(snapshot);
      }
    }
    for (const auto& [id, records] : volumes_) {
      if (const auto epoch = find_epoch(records.volume.origin())) {
        origin_epochs_[id] = *epoch;
      }
    }
  }

  void collect_evidence() {
    for (const auto& [store_id, node] : inventory_.nodes) {
      // Ids order the groups of one index, and for a standby the backed-up volumes of one name.
      highest_id_ = std::max(highest_id_, get_highest_known_id(node.registration));
      for (const proto::ReplicaInventory& replica : node.inventory.replicas()) {
        highest_id_ = std::max({highest_id_, replica.member_id(), replica.spare().id()});
        if (!replica.voters().empty() && !replica.is_spare() && !is_deleted_replica(replica)) {
          add_evidence(replica.label().volume_id()).replicas.push_back(&replica);
        }
      }
    }
    for (const auto& [name, gateway] : inventory_.gateways) {
      for (const proto::VolumeAssignment& assignment : gateway.volumes()) {
        const uint64_t id = assignment.volume_id();
        highest_id_ = std::max({highest_id_, id, assignment.limit_stamp_id()});
        for (const proto::SnapshotExport& snapshot : assignment.snapshots()) {
          highest_id_ = std::max(highest_id_, snapshot.id());
        }
        for (const proto::GroupPlacement& placement : assignment.groups()) {
          for (const proto::Member& member : placement.members()) {
            highest_id_ = std::max({highest_id_, placement.group_id(), member.id()});
          }
        }
        if (volumes_.contains(id) || !was_object_deleted(*catalog_.cluster, id, id)) {
          add_evidence(id).assignments[name] = &assignment;
        }
      }
    }
    for (const auto& [id, records] : volumes_) {
      VolumeEvidence& evidence = evidence_[id];
      select_groups(catalog_, records, evidence);
      highest_id_ = std::max(highest_id_, evidence.description.label_stamp_id());
      for (const proto::SnapshotExport& snapshot : evidence.description.snapshots()) {
        highest_id_ = std::max(highest_id_, snapshot.id());
      }
    }
  }

  // An older release may have issued the volume's or the group's id a second time.
  bool is_deleted_replica(const proto::ReplicaInventory& replica) const {
    const auto recorded = volume_ids_by_group_.find(replica.group_id());
    return recorded != volume_ids_by_group_.end()
               ? recorded->second != replica.label().volume_id()
               : was_object_deleted(*catalog_.cluster, replica.group_id(), replica.member_id());
  }

  VolumeEvidence& add_evidence(uint64_t volume_id) {
    if (const auto [entry, is_new] = volumes_.try_emplace(volume_id); is_new) {
      entry->second.volume.set_id(volume_id);
      entry->second.volume.set_consistency_group_id(volume_id);
    }
    return evidence_[volume_id];
  }

  // Such a volume has most likely been deleted. Its opening would block its consistency group.
  void detach_unknown_volumes() {
    for (auto& [id, records] : volumes_) {
      proto::VolumeRecord& volume = records.volume;
      if (const VolumeEvidence& evidence = evidence_[id];
          evidence.replicas.empty() && evidence.assignments.empty() &&
          inventory_.gateways.contains(volume.gateway())) {
        volume.clear_gateway();
        volume.clear_standby_gateway();
        volume.clear_is_renewal_pending();
        volume.clear_consistency_group_change();
      }
    }
  }

  // A leader since the last merge has placed such a volume's groups, for the first time or again,
  // and may not have created their members yet. Their absence then shows no deletion.
  bool is_being_created(const VolumeRecords& records) const {
    const proto::ClusterRecord& cluster = *catalog_.cluster;
    return !records.volume.is_ready() && !cluster.is_from_backup() &&
           std::ranges::any_of(records.groups, [&](const proto::GroupRecord& group) {
             return group.id() >= cluster.next_id_after_merge();
           });
  }

  // A silent store whose name an answering one has taken is a replaced disk. The leader records
  // that at the new store's registration.
  bool is_disk_replaced(uint32_t node_id) const {
    const proto::NodeRecord& node = catalog_.nodes[node_id - 1];
    return !node.name().empty() && std::ranges::any_of(inventory_.nodes, [&](const auto& entry) {
      const proto::RegisterNode& other = entry.second.registration;
      return other.name() == node.name() && other.shard_index() == node.shard_index();
    });
  }

  // Its groups may have moved to any silent node. A gateway that was down may still list the
  // volume, and so may one to which this catalog has assigned it again.
  bool has_no_copy(const VolumeRecords& records, const VolumeEvidence& evidence) const {
    const auto is_node_known = [&](const proto::MemberRecord& voter) {
      return voter.node_id() - 1 < catalog_.nodes.size();
    };
    const auto has_answered = [&](const proto::MemberRecord& voter) {
      return is_node_known(voter) &&
             inventory_.nodes.contains(catalog_.nodes[voter.node_id() - 1].store_id());
    };
    const auto is_copy_absent = [&](const proto::MemberRecord& voter) {
      return has_answered(voter) || (is_node_known(voter) && is_disk_replaced(voter.node_id()));
    };
    // A replaced disk can return, so the absence from such disks alone shows no deletion.
    const auto has_quorum_answered = [&](const proto::GroupRecord& group) {
      return std::ranges::count_if(group.voters(), has_answered) >= 2 ||
             std::ranges::all_of(records.groups,
                                 [](const auto& other) { return other.voters().empty(); });
    };
    return evidence.replicas.empty() && evidence.competing_node_ids.empty() &&
           std::ranges::all_of(catalog_.cluster->silent_node_ids(),
                               [&](uint32_t node_id) { return is_disk_replaced(node_id); }) &&
           std::ranges::all_of(records.groups,
                               [&](const proto::GroupRecord& group) {
                                 return std::ranges::all_of(group.voters(), is_copy_absent);
                               }) &&
           (records.groups.empty() || std::ranges::any_of(records.groups, has_quorum_answered));
  }

  std::optional<uint64_t> find_epoch(const proto::SnapshotReference& reference) const {
    if (const auto entry = volumes_.find(reference.volume_id()); entry != volumes_.end()) {
      for (const auto& [epoch, snapshot] : entry->second.snapshots) {
        if (snapshot.name() == reference.name()) {
          return epoch;
        }
      }
    }
    return std::nullopt;
  }

  // Returns false, and clears the origin, if that snapshot no longer exists.
  bool bind_origin(proto::VolumeRecord& volume, uint64_t origin_id, uint64_t epoch) const {
    volume.clear_origin();
    const auto origin = volumes_.find(origin_id);
    if (origin != volumes_.end() && origin->second.snapshots.contains(epoch)) {
      volume.mutable_origin()->set_volume_id(origin_id);
      volume.mutable_origin()->set_name(origin->second.snapshots.at(epoch).name());
    }
    return volume.has_origin();
  }

  // A clone that is still copying pins its origin. Without that a new one cannot be served, and is
  // left out. A known one has failed, or has finished and only a stale member says otherwise.
  void merge_origins() {
    for (auto entry = volumes_.begin(); entry != volumes_.end();) {
      proto::VolumeRecord& volume = entry->second.volume;
      const VolumeEvidence& evidence = evidence_[entry->first];
      const bool may_be_copying =
          std::ranges::any_of(
              evidence.groups,
              [](const auto& group) { return group.second.newest->is_copying(); }) ||
          (volume.has_incomplete_merge() &&
           std::ranges::any_of(evidence.assignments, [](const auto& assignment) {
             return assignment.second->origin_snapshot_epoch() != 0;
           }));
      const auto labeled = std::ranges::find_if(evidence.replicas, [](const auto* replica) {
        return replica->label().origin_volume_id() != 0;
      });
      // A restored catalog can create a clone from a deleted snapshot, but never acknowledges it.
      const bool is_unused_clone =
          volume.has_lost_origin() || ((volume.has_origin() || may_be_copying) &&
                                       volume.lacks_origin_evidence() && volume.grant() == 0);
      if (volume.has_origin()) {
        // Only a ready clone ends its copy, so its groups must not be created again.
        if (!bind_origin(volume, volume.origin().volume_id(), origin_epochs_[volume.id()]) &&
            !volume.is_ready()) {
          if (has_no_copy(entry->second, evidence)) {
            entry = volumes_.erase(entry);
            continue;
          }
          presume_groups_ready(entry->second);
          volume.mutable_incomplete_merge()->set_snapshot_epoch(volume.snapshot_epoch());
        }
      } else if (may_be_copying && labeled != evidence.replicas.end()) {
        const proto::ReplicaLabel& label = (*labeled)->label();
        bind_origin(volume, label.origin_volume_id(), label.origin_snapshot_epoch());
      }
      volume.set_has_lost_origin(is_unused_clone && !volume.has_origin() &&
                                 (may_be_copying || volume.has_incomplete_merge()));
      const bool is_dropped = may_be_copying && !volume.has_origin() &&
                              (volume.name().empty() || is_failure_proved(volume, evidence));
      entry = is_dropped ? volumes_.erase(entry) : std::next(entry);
    }
  }

  // Its quota is lost.
  void add_missing_tenants() {
    std::set<std::string, std::less<>> names;
    for (const proto::TenantRecord& tenant : catalog_.tenants) {
      names.insert(tenant.name());
    }
    for (const auto& [id, records] : volumes_) {
      if (const std::string name(get_tenant(records.volume.name()));
          !name.empty() && names.insert(name).second) {
        spdlog::warn("tenant '{}' is restored without a quota", name);
        catalog_.tenants.emplace_back().set_name(name);
      }
    }
  }

  // A name that a gateway or a description has is newer than the backup's.
  void name_volumes() {
    std::set<std::string> names;
    std::vector<proto::VolumeRecord*> newest_first;
    newest_first.reserve(volumes_.size());
    for (auto& [id, records] : volumes_) {
      newest_first.push_back(&records.volume);
    }
    std::ranges::reverse(newest_first);
    std::vector<proto::VolumeRecord*> late_volumes;
    for (proto::VolumeRecord* record : newest_first) {
      proto::VolumeRecord& volume = *record;
      const auto& assignments = evidence_[volume.id()].assignments;
      if (const auto owner = assignments.find(volume.gateway());
          owner != assignments.end() && !owner->second->name().empty()) {
        volume.set_name(owner->second->name());
      } else if (volume.name().empty() && !assignments.empty()) {
        volume.set_name(assignments.begin()->second->name());
      } else if (volume.name().empty() &&
                 was_object_deleted(*catalog_.cluster, volume.id(), volume.id())) {
        continue;  // Only groups that a merge has kept remain of it, and they may be outdated.
      } else if (volume.name().empty() && catalog_.cluster->is_from_backup()) {
        volume.set_name(evidence_[volume.id()].description.name());
      } else if (volume.name().empty()) {
        late_volumes.push_back(&volume);
      }
      if (!names.insert(volume.name()).second) {
        volume.clear_name();
      }
    }
    // The restored catalog has served requests, and a volume that has the name may be in use.
    for (proto::VolumeRecord* volume : late_volumes) {
      if (const std::string& name = evidence_[volume->id()].description.name();
          names.insert(name).second) {
        volume->set_name(name);
      }
    }
    for (proto::VolumeRecord* volume : newest_first) {
      if (volume->name().empty()) {
        volume->set_name(add_recovered_name(names, volume->id()));
      }
    }
  }

  // A group that the catalog lacks is newer, so it takes the name from any other.
  void recover_group_names() {
    for (const auto& [id, records] : volumes_) {
      const uint64_t group_id = records.volume.consistency_group_id();
      const auto& assignments = evidence_[id].assignments;
      if (const auto owner = assignments.find(records.volume.gateway());
          owner != assignments.end() && owner->second->consistency_group_id() == group_id &&
          !owner->second->consistency_group().empty() && !group_names_.contains(group_id)) {
        const std::string& name = owner->second->consistency_group();
        std::erase_if(group_names_, [&](const auto& entry) { return entry.second == name; });
        group_names_[group_id] = name;
      }
    }
  }

  void merge_consistency_groups() {
    std::map<uint64_t, std::vector<proto::VolumeRecord*>> peers_by_id;
    for (auto& [id, records] : volumes_) {
      peers_by_id[records.volume.consistency_group_id()].push_back(&records.volume);
    }
    std::set<std::string> names;
    std::erase_if(group_names_, [&](const auto& entry) {
      return !peers_by_id.contains(entry.first) || !names.insert(entry.second).second;
    });
    for (auto& [id, peers] : peers_by_id) {
      std::string name = group_names_[id];
      if (name.empty() && peers.size() > 1) {
        name = add_recovered_name(names, id);
      }
      const uint64_t epoch =
          std::ranges::max(peers, {}, &proto::VolumeRecord::snapshot_epoch)->snapshot_epoch();
      for (proto::VolumeRecord* volume : peers) {
        volume->set_consistency_group(name);
        // Its creation may have finished, with snapshots that only the silent copies know.
        if (!volume->is_ready() && volume->snapshot_epoch() < epoch &&
            !volume->has_incomplete_merge()) {
          volume->mutable_incomplete_merge()->set_snapshot_epoch(volume->snapshot_epoch());
          volume->mutable_incomplete_merge()->set_lacks_groups(true);
        }
        // The groups would otherwise retain the epochs that they skip.
        if (volume->is_ready() && volume->snapshot_epoch() < epoch) {
          volume->set_is_snapshot_update_pending(true);
        }
        volume->set_snapshot_epoch(epoch);
      }
      remove_excess_peers(peers);
    }
  }

  // Only a gateway reports a volume's group, so a volume that left and was detached still appears
  // beside those that joined later. Such a volume has a higher grant, and so a pending fence.
  void remove_excess_peers(std::vector<proto::VolumeRecord*>& peers) {
    std::ranges::stable_sort(peers, {}, [](const proto::VolumeRecord* volume) {
      return std::pair(volume->gateway().empty(), volume->is_fence_pending());
    });
    for (; peers.size() > kMaxConsistencyGroupSize; peers.pop_back()) {
      proto::VolumeRecord& volume = *peers.back();
      spdlog::warn("volume '{}' leaves consistency group '{}', which has more than {} volumes",
                   volume.name(), volume.consistency_group(), kMaxConsistencyGroupSize);
      volume.clear_consistency_group();
      volume.set_consistency_group_id(allocate_id());
      if (!volume.gateway().empty()) {
        // The renewal splits the gateway's snapshot clock. Its grant is above a standby's.
        volume.set_consistency_group_change(proto::VolumeRecord::LEAVING);
        volume.set_grant(volume.grant() + 2);
        volume.clear_standby_gateway();
        volume.set_is_renewal_pending(true);
      }
    }
  }

  // A record may come from a gateway, or from an interrupted merge, while its nodes are silent.
  uint64_t find_highest_id() const {
    uint64_t highest_id = highest_id_;
    for (const auto& [id, records] : volumes_) {
      highest_id = std::max({highest_id, id, records.volume.limit_stamp().id()});
      for (const proto::GroupRecord& group : records.groups) {
        highest_id = std::max({highest_id, group.id(), group.spare().id()});
        for (const proto::MemberRecord& voter : group.voters()) {
          highest_id = std::max(highest_id, voter.id());
        }
      }
    }
    return highest_id;
  }

  uint64_t allocate_id() {
    catalog_.cluster->set_next_id(catalog_.cluster->next_id() + 1);
    return catalog_.cluster->next_id() - 1;
  }

  void pack_volumes() {
    proto::ClusterRecord& cluster = *catalog_.cluster;
    for (auto& [id, records] : volumes_) {
      for (size_t index = 0; index < records.groups.size(); ++index) {
        if (index % kGroupsPerStripe == 0) {
          catalog_.stripes.emplace_back().set_volume_id(id);
          catalog_.stripes.back().set_index(index / kGroupsPerStripe);
        }
        *catalog_.stripes.back().add_groups() = std::move(records.groups[index]);
      }
      for (auto& [epoch, snapshot] : records.snapshots) {
        if (snapshot.id() == 0) {
          snapshot.set_id(allocate_id());
          snapshot.set_identity(
              fmt::format("recovered-{:x}-{}", cluster.cluster_id(), snapshot.id()));
        }
        catalog_.snapshots.push_back(std::move(snapshot));
      }
      catalog_.volumes.push_back(std::move(records.volume));
    }
  }

  CatalogContents catalog_;
  const ClusterInventory& inventory_;
  std::map<uint64_t, VolumeRecords> volumes_;
  std::map<uint64_t, VolumeEvidence> evidence_;
  std::map<uint64_t, std::string> group_names_;       // In the backup, by consistency_group_id.
  std::map<uint64_t, uint64_t> origin_epochs_;        // In the backup, by the id of the clone.
  std::map<uint64_t, uint64_t> volume_ids_by_group_;  // In the backup.
  uint64_t highest_id_ = 0;
};

}  // namespace

CatalogContents merge_inventory(CatalogContents catalog, const ClusterInventory& inventory,
                                int64_t unix_seconds, uint64_t random_bits) {
  return CatalogMerge(std::move(catalog), inventory).merge_catalog(unix_seconds, random_bits);
}

}  // namespace steadydisk
