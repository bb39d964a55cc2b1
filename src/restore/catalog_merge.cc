#include "restore/catalog_merge.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "catalog/id_ranges.h"
#include "catalog/record_checker.h"
#include "group/layout.h"
#include "restore/unique_name.h"
#include "restore/volume_merge.h"

namespace steadydisk {
namespace {

// Exceeds the ids that a node which did not answer may hold.
constexpr uint64_t kIdMargin = uint64_t{1} << 32;

class CatalogMerge {
 public:
  CatalogMerge(CatalogContents catalog, const ClusterInventory& inventory)
      : catalog_(std::move(catalog)), inventory_(inventory) {}

  CatalogContents merge_catalog(int64_t unix_seconds) {
    unpack_volumes();
    collect_evidence();
    merge_nodes();
    merge_gateways();
    for (auto entry = volumes_.begin(); entry != volumes_.end();) {
      const VolumeEvidence& evidence = evidence_[entry->first];
      const bool is_kept = !was_deleted(entry->second, evidence) &&
                           merge_volume(entry->second, evidence, unix_seconds);
      entry = is_kept ? std::next(entry) : volumes_.erase(entry);
    }
    merge_origins();
    name_volumes();
    skip_unknown_ids();
    merge_consistency_groups();
    pack_volumes();
    // The keep count may have been raised since, or a snapshot protected.
    for (proto::Schedule& schedule : catalog_.schedules) {
      schedule.set_is_retention_paused(true);
    }
    catalog_.cluster->clear_is_restoring();
    return std::move(catalog_);
  }

 private:
  void unpack_volumes() {
    for (proto::VolumeRecord& volume : std::exchange(catalog_.volumes, {})) {
      VolumeRecords& records = volumes_[volume.id()];
      records.groups.resize(
          get_group_count(std::max(volume.size_bytes(), volume.target_size_bytes())));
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
        }
      }
    }
    for (proto::SnapshotRecord& snapshot : std::exchange(catalog_.snapshots, {})) {
      highest_id_ = std::max(highest_id_, snapshot.id());
      if (const auto entry = volumes_.find(snapshot.volume_id()); entry != volumes_.end()) {
        entry->second.snapshots[snapshot.epoch()] = std::move(snapshot);
      }
    }
  }

  void collect_evidence() {
    for (const auto& [store_id, node] : inventory_.nodes) {
      for (const proto::ReplicaInventory& replica : node.inventory.replicas()) {
        highest_id_ = std::max(highest_id_, replica.member_id());
        highest_id_ = std::max(highest_id_, replica.spare().id());
        if (!replica.voters().empty() && !replica.is_spare()) {
          add_replica(replica);
        }
      }
    }
    for (const auto& [name, gateway] : inventory_.gateways) {
      for (const proto::VolumeAssignment& assignment : gateway.volumes()) {
        highest_id_ = std::max(highest_id_, assignment.volume_id());
        evidence_[assignment.volume_id()].assignments[name] = &assignment;
        evidence_[assignment.volume_id()].sizes.push_back(assignment.size_bytes());
      }
    }
  }

  void add_replica(const proto::ReplicaInventory& replica) {
    const proto::ReplicaLabel& label = replica.label();
    if (!volumes_.contains(label.volume_id())) {
      if (was_id_issued(*catalog_.cluster, label.volume_id())) {
        return;  // It was deleted before the backup.
      }
      volumes_[label.volume_id()].volume.set_id(label.volume_id());
      volumes_[label.volume_id()].volume.set_consistency_group_id(label.volume_id());
    }
    std::set<uint64_t> snapshot_sizes(replica.live_sizes().begin(), replica.live_sizes().end());
    snapshot_sizes.erase(0);
    VolumeEvidence& evidence = evidence_[label.volume_id()];
    evidence.sizes.push_back(label.volume_size_bytes());
    evidence.sizes.push_back(std::max(label.volume_size_bytes(), replica.volume_size_bytes()));
    evidence.sizes.insert(evidence.sizes.end(), snapshot_sizes.begin(), snapshot_sizes.end());
    VolumeEvidence::Group& group = evidence.groups[label.group_index()];
    // A group that was placed again, before it was ready, has a higher id.
    if (group.newest == nullptr || replica.group_id() > group.newest->group_id()) {
      group = {&replica};
    }
    if (replica.group_id() == group.newest->group_id()) {
      group.member_ids.insert(replica.member_id());
      const auto get_position = [](const proto::ReplicaInventory& each) {
        return std::pair(each.last_term(), each.last_index());
      };
      group.newest = get_position(replica) > get_position(*group.newest) ? &replica : group.newest;
    }
  }

  // Node ids are dense, so a node that did not answer gets a placeholder.
  void merge_nodes() {
    std::vector<proto::NodeRecord>& nodes = catalog_.nodes;
    std::ranges::sort(nodes, {}, &proto::NodeRecord::id);
    const auto extend_to = [&](uint32_t node_id) {
      while (nodes.size() < node_id) {
        proto::NodeRecord& placeholder = nodes.emplace_back();
        placeholder.set_id(nodes.size());
        placeholder.set_name(fmt::format("unknown-{}", nodes.size()));
        placeholder.set_host(placeholder.name());
        placeholder.set_capacity_bytes(1);
      }
    };
    for (const auto& [store_id, node] : inventory_.nodes) {
      const proto::RegisterNode& request = node.registration;
      extend_to(std::max(request.node_id(), node.inventory.highest_node_id()));
      if (request.node_id() == 0) {
        continue;
      }
      proto::NodeRecord& record = nodes[request.node_id() - 1];
      if (record.store_id() == 0) {
        record.set_store_id(store_id);
        record.set_name(request.name());
        record.set_host(request.host());
        record.set_address(request.address());
      }
    }
    catalog_.cluster->clear_silent_node_ids();
    for (const proto::NodeRecord& node : nodes) {
      if (inventory_.nodes.contains(node.store_id())) {
        answering_node_ids_.insert(node.id());
      } else if (!node.is_replaced()) {
        catalog_.cluster->add_silent_node_ids(node.id());
      }
    }
  }

  void merge_gateways() {
    for (const auto& [name, gateway] : inventory_.gateways) {
      if (std::ranges::count(catalog_.gateways, name, &proto::GatewayRecord::name) == 0) {
        catalog_.gateways.emplace_back().set_name(name);
      }
    }
  }

  // Only if nothing of it remains. Its groups may have moved to any silent node.
  bool was_deleted(const VolumeRecords& records, const VolumeEvidence& evidence) const {
    return evidence.groups.empty() && evidence.assignments.empty() &&
           catalog_.cluster->silent_node_ids().empty() &&
           std::ranges::all_of(records.groups, [&](const proto::GroupRecord& group) {
             return std::ranges::all_of(group.voters(), [&](const proto::MemberRecord& voter) {
               return answering_node_ids_.contains(voter.node_id());
             });
           });
  }

  std::optional<proto::SnapshotReference> find_origin(
      const proto::ReplicaInventory& replica) const {
    const proto::ReplicaLabel& label = replica.label();
    const auto origin = volumes_.find(label.origin_volume_id());
    if (origin == volumes_.end() ||
        !origin->second.snapshots.contains(label.origin_snapshot_epoch())) {
      return std::nullopt;
    }
    proto::SnapshotReference reference;
    reference.set_volume_id(origin->first);
    reference.set_name(origin->second.snapshots.at(label.origin_snapshot_epoch()).name());
    return reference;
  }

  // A clone that is still copying pins its origin. Without that a new one cannot be served, and is
  // left out. A known one has finished, and only a stale member says otherwise.
  void merge_origins() {
    for (auto entry = volumes_.begin(); entry != volumes_.end();) {
      proto::VolumeRecord& volume = entry->second.volume;
      const auto& groups = evidence_[entry->first].groups;
      const auto copying = std::ranges::find_if(
          groups, [](const auto& group) { return group.second.newest->is_copying(); });
      const auto origin =
          copying != groups.end() ? find_origin(*copying->second.newest) : std::nullopt;
      if (origin) {
        *volume.mutable_origin() = *origin;
      } else if (volume.has_origin() && !has_snapshot(volume.origin())) {
        volume.clear_origin();
      }
      if (volume.has_revert() && !has_snapshot(volume.revert())) {
        volume.clear_revert();
      }
      const bool is_dropped =
          copying != groups.end() && !volume.has_origin() && volume.name().empty();
      entry = is_dropped ? volumes_.erase(entry) : std::next(entry);
    }
  }

  bool has_snapshot(const proto::SnapshotReference& reference) const {
    const auto entry = volumes_.find(reference.volume_id());
    return entry != volumes_.end() &&
           std::ranges::any_of(entry->second.snapshots, [&](const auto& snapshot) {
             return snapshot.second.name() == reference.name();
           });
  }

  // The name under which a gateway exports a volume is newer than the catalog's.
  void name_volumes() {
    std::set<std::string> names;
    std::vector<proto::VolumeRecord*> newest_first;
    newest_first.reserve(volumes_.size());
    for (auto& [id, records] : volumes_) {
      newest_first.push_back(&records.volume);
    }
    std::ranges::reverse(newest_first);
    for (proto::VolumeRecord* record : newest_first) {
      proto::VolumeRecord& volume = *record;
      const auto& assignments = evidence_[volume.id()].assignments;
      if (volume.name().empty() && !assignments.empty()) {
        volume.set_name(assignments.begin()->second->name());
      }
      if (!names.insert(volume.name()).second) {
        volume.clear_name();
      }
    }
    for (proto::VolumeRecord* volume : newest_first) {
      if (volume->name().empty()) {
        volume->set_name(add_recovered_name(names, volume->id()));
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

  uint64_t allocate_id() {
    catalog_.cluster->set_next_id(catalog_.cluster->next_id() + 1);
    return catalog_.cluster->next_id() - 1;
  }

  void skip_unknown_ids() {
    proto::ClusterRecord& cluster = *catalog_.cluster;
    proto::ClusterRecord::IdRange& range = *cluster.add_unknown_ids();
    range.set_begin(cluster.next_id());
    range.set_end(std::max(cluster.next_id(), highest_id_) + kIdMargin);
    cluster.set_next_id(range.end());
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
  std::map<uint64_t, std::string> group_names_;  // In the backup, by consistency_group_id.
  std::set<uint32_t> answering_node_ids_;
  uint64_t highest_id_ = 0;
};

}  // namespace

CatalogContents merge_inventory(CatalogContents catalog, const ClusterInventory& inventory,
                                int64_t unix_seconds) {
  return CatalogMerge(std::move(catalog), inventory).merge_catalog(unix_seconds);
}

}  // namespace steadydisk
