#include "restore/process_merge.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/version.h"
#include "catalog/id_ranges.h"
#include "restore/export_mark_merge.h"

namespace steadydisk {
namespace {

// Node ids are dense, so a node that did not answer gets a placeholder.
void add_placeholders(std::vector<proto::NodeRecord>& nodes, uint32_t highest_node_id) {
  while (nodes.size() < highest_node_id) {
    proto::NodeRecord& placeholder = nodes.emplace_back();
    placeholder.set_id(nodes.size());
    placeholder.set_name(fmt::format("unknown-{}", nodes.size()));
    placeholder.set_host(placeholder.name());
    placeholder.set_capacity_bytes(1);
  }
}

void merge_nodes(std::vector<proto::NodeRecord>& nodes, const ClusterInventory& inventory) {
  std::ranges::sort(nodes, {}, &proto::NodeRecord::id);
  // A restored record can lack members that were superseded after the backup.
  std::ranges::for_each(nodes, &proto::NodeRecord::clear_former_disk);
  for (const auto& [store_id, node] : inventory.nodes) {
    add_placeholders(nodes, node.inventory.highest_node_id());
  }
  for (const auto& [name, gateway] : inventory.gateways) {
    for (const proto::VolumeAssignment& assignment : gateway.volumes()) {
      for (const proto::GroupPlacement& placement : assignment.groups()) {
        for (const proto::Member& member : placement.members()) {
          add_placeholders(nodes, member.node_id());
        }
      }
    }
  }
  for (const auto& [store_id, request] : inventory.registrations) {
    add_placeholders(nodes, std::max(request.node_id(), request.highest_node_id()));
    if (request.node_id() != 0 && nodes[request.node_id() - 1].store_id() == 0) {
      proto::NodeRecord& record = nodes[request.node_id() - 1];
      record.set_store_id(store_id);
      record.set_name(request.name());
      record.set_shard_index(request.shard_index());
      record.set_host(request.host());
      record.set_address(request.address());
    }
  }
}

}  // namespace

void merge_processes(CatalogContents& catalog, const ClusterInventory& inventory) {
  merge_nodes(catalog.nodes, inventory);
  // The upgrade may have been finalized since the backup.
  for (const auto& [store_id, request] : inventory.registrations) {
    if (request.cluster_version() <= kNewestVersion) {
      catalog.cluster->set_format_version(
          std::max(catalog.cluster->format_version(), request.cluster_version()));
    }
  }
  catalog.cluster->clear_silent_node_ids();
  for (const proto::NodeRecord& node : catalog.nodes) {
    if (!inventory.nodes.contains(node.store_id()) && !node.is_replaced()) {
      catalog.cluster->add_silent_node_ids(node.id());
    }
  }
  for (const auto& [name, gateway] : inventory.gateways) {
    if (std::ranges::count(catalog.gateways, name, &proto::GatewayRecord::name) == 0) {
      catalog.gateways.emplace_back().set_name(name);
    }
  }
  // Only a gateway that has missed an earlier merge can have a lost limit that precedes the backup.
  auto& silent_names = *catalog.cluster->mutable_silent_gateway_names();
  for (proto::VolumeRecord& volume : catalog.volumes) {
    if (catalog.cluster->is_from_backup() && volume.are_limits_newest() &&
        std::ranges::count(silent_names, volume.gateway()) == 0) {
      volume.clear_are_limits_newest();
    }
  }
  silent_names.Clear();
  for (const proto::GatewayRecord& gateway : catalog.gateways) {
    if (!inventory.gateways.contains(gateway.name())) {
      *silent_names.Add() = gateway.name();
    }
  }
  merge_export_marks(catalog, inventory);
}

// A silent process gets the digest zero, because its copies may complete those of the others.
void record_unknown_objects(CatalogContents& catalog, const ClusterInventory& inventory) {
  absl::flat_hash_set<uint64_t> group_ids;
  for (const proto::StripeRecord& stripe : catalog.stripes) {
    for (const proto::GroupRecord& group : stripe.groups()) {
      group_ids.insert(group.id());
    }
  }
  absl::flat_hash_set<uint64_t> volume_ids;
  for (const proto::VolumeRecord& volume : catalog.volumes) {
    volume_ids.insert(volume.id());
  }
  const auto hash_if_unknown = [&](const auto& known_ids, uint64_t id, uint64_t contained_id) {
    return known_ids.contains(id) || was_object_deleted(*catalog.cluster, id, contained_id)
               ? 0
               : hash_id(contained_id);
  };
  for (proto::NodeRecord& node : catalog.nodes) {
    uint64_t digest = 0;
    if (const auto answer = inventory.nodes.find(node.store_id());
        answer != inventory.nodes.end()) {
      for (const proto::ReplicaInventory& replica : answer->second.inventory.replicas()) {
        digest += hash_if_unknown(group_ids, replica.group_id(), replica.member_id());
      }
    }
    node.set_unknown_member_digest(digest);
  }
  for (proto::GatewayRecord& gateway : catalog.gateways) {
    uint64_t digest = 0;
    if (const auto answer = inventory.gateways.find(gateway.name());
        answer != inventory.gateways.end()) {
      for (const proto::VolumeAssignment& assignment : answer->second.volumes()) {
        digest += hash_if_unknown(volume_ids, assignment.volume_id(), assignment.volume_id());
      }
    }
    gateway.set_unknown_volume_digest(digest);
  }
}

void adopt_reported_ids(CatalogContents& catalog, const ClusterInventory& inventory) {
  if (!catalog.cluster->silent_node_ids().empty() ||
      std::ranges::any_of(catalog.nodes, &proto::NodeRecord::unknown_member_digest) ||
      std::ranges::any_of(catalog.gateways, &proto::GatewayRecord::unknown_volume_digest) ||
      std::ranges::any_of(inventory.nodes, [&](const auto& node) {
        return std::ranges::count(catalog.nodes, node.first, &proto::NodeRecord::store_id) == 0;
      })) {
    return;
  }
  std::vector<uint64_t> ids;
  for (const auto& [store_id, node] : inventory.nodes) {
    for (const proto::ReplicaInventory& replica : node.inventory.replicas()) {
      ids.insert(ids.end(), {replica.label().volume_id(), replica.group_id(), replica.member_id()});
    }
  }
  std::erase_if(ids, [&](uint64_t id) { return was_id_issued(*catalog.cluster, id); });
  adopt_id_runs(*catalog.cluster, std::move(ids));
}

}  // namespace steadydisk
