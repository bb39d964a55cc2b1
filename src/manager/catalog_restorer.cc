#include "manager/catalog_restorer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/rare_path.h"
#include "base/shard_limits.h"
#include "catalog/id_ranges.h"
#include "control/shard_registration.h"
#include "manager/server/leader_context.h"
#include "restore/catalog_merge.h"

namespace steadydisk {
namespace {

// The merge starts when no further process has answered for this long. One that answers later, and
// is ahead of the result, starts another.
constexpr Duration kQuietPeriod = 5s;
constexpr int kMaxChangesPerStep = 1000;
constexpr Duration kStepInterval = 1us;

}  // namespace

CatalogRestorer::CatalogRestorer(EventLoop& loop, ControlServer& server, CatalogWriter& writer,
                                 CatalogContents catalog, Callback<> on_done)
    : loop_(loop),
      server_(server),
      writer_(writer),
      catalog_(std::move(catalog)),
      on_done_(std::move(on_done)),
      timer_(loop) {
  // The cluster may never have had a node that could answer.
  if (catalog_.nodes.empty()) {
    timer_.start(kQuietPeriod, [this] { start_merge(); });
  }
}

void CatalogRestorer::handle_message(ConnectionId id, const proto::ToManager& message) {
  proto::FromManager reply;
  const ClusterId cluster_id = catalog_.cluster->cluster_id();
  if (message.register_gateway().cluster_id() == cluster_id) {
    request_inventory(id, message);
  } else if (get_node_cluster_id(message.register_node()) == cluster_id) {
    record_node_registration(id, message.register_node());
  } else if (get_node_cluster_id(message.register_node()) != 0) {
    foreign_cluster_id_ = get_node_cluster_id(message.register_node());
  } else if (message.admin_request().has_get_status()) {
    // Other requests wait: their clients repeat them to the next leader.
    reply.mutable_admin_reply()->set_request_id(message.admin_request().request_id());
    *reply.mutable_admin_reply()->mutable_failure() = make_failure(describe_progress());
    server_.send_message(id, reply);
  } else if (const auto registration = registrations_.find(id);
             registration != registrations_.end() && !merge_task_) {
    record_inventory(id, registration->second, message);
  }
}

void CatalogRestorer::handle_close(ConnectionId id) {
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    registrations_.erase(get_shard_connection_id(id, index));
    partial_inventories_.erase(get_shard_connection_id(id, index));
  }
}

void CatalogRestorer::record_node_registration(ConnectionId id, const proto::RegisterNode& node) {
  const ShardRegistrations shards = list_shard_registrations(node);
  for (uint32_t index = 0; index < std::min<size_t>(shards.size(), kMaxShardCount); ++index) {
    if (shards[index]->cluster_id() != catalog_.cluster->cluster_id()) {
      continue;  // It has not saved its admission, or has been rolled back to before that.
    }
    proto::ToManager registration;
    proto::RegisterNode& shard = *registration.mutable_register_node() = *shards[index];
    shard.clear_other_shards();
    if (!merge_task_) {
      inventory_.registrations[shard.store_id()] = shard;
    }
    request_inventory(get_shard_connection_id(id, index), registration);
  }
}

void CatalogRestorer::request_inventory(ConnectionId id, const proto::ToManager& registration) {
  registrations_[id] = registration;
  partial_inventories_.erase(id);
  proto::FromManager request;
  request.mutable_inventory_request()->set_accepts_parts(true);
  server_.send_message(id, request);
}

Error CatalogRestorer::describe_progress() const {
  if (foreign_cluster_id_ != 0 && inventory_.registrations.empty() &&
      loop_.get_time() - start_time_ >= kQuietPeriod) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("the restored catalog has cluster_id={}, but the running nodes have "
                        "cluster_id={}; restore a backup of their cluster",
                        catalog_.cluster->cluster_id(), foreign_cluster_id_)};
  }
  return {ErrorCode::kUnavailable,
          fmt::format("the catalog is older than the cluster, and is being brought up to date; {} "
                      "nodes and {} gateways have answered",
                      inventory_.nodes.size(), inventory_.gateways.size())};
}

void CatalogRestorer::record_inventory(ConnectionId id, const proto::ToManager& registration,
                                       const proto::ToManager& message) {
  bool is_new = false;
  if (registration.has_register_node() && message.has_node_inventory()) {
    const proto::RegisterNode& node = registration.register_node();
    is_new = !inventory_.nodes.contains(node.store_id());
    const proto::NodeInventory& part = message.node_inventory();
    proto::NodeInventory& whole = partial_inventories_[id];
    whole.set_highest_node_id(std::max(whole.highest_node_id(), part.highest_node_id()));
    whole.mutable_replicas()->MergeFrom(part.replicas());
    if (part.has_more_parts() && !part.replicas().empty()) {
      proto::FromManager request;
      request.mutable_inventory_request()->set_accepts_parts(true);
      request.mutable_inventory_request()->set_first_member_id(
          part.replicas().rbegin()->member_id() + 1);
      server_.send_message(id, request);
    } else {
      inventory_.nodes.insert_or_assign(node.store_id(),
                                        ClusterInventory::Node{node, std::move(whole)});
      partial_inventories_.erase(id);
    }
  } else if (registration.has_register_gateway() && message.has_gateway_inventory()) {
    is_new =
        inventory_.gateways
            .insert_or_assign(registration.register_gateway().name(), message.gateway_inventory())
            .second;
  }
  if (is_new && !inventory_.nodes.empty()) {
    timer_.start(kQuietPeriod, [this] { start_merge(); });
  }
}

void CatalogRestorer::start_merge() {
  count_rare_path<"manager.catalog_restored">();
  merge_task_ = loop_.start_tasks(
      1,
      [this, unix_seconds = std::chrono::system_clock::to_time_t(loop_.get_wall_time()),
       random_bits = writer_.get_session_id()](size_t) {
        merged_ = merge_inventory(catalog_, inventory_, unix_seconds, random_bits);
        list_changes();
      },
      [this] {
        spdlog::warn(
            "merged the catalog with the inventories of {} of {} nodes and {} of {} gateways "
            "(volume_count={}, was {}; snapshot_count={}, was {})",
            inventory_.nodes.size(), merged_.nodes.size(), inventory_.gateways.size(),
            merged_.gateways.size(), merged_.volumes.size(), catalog_.volumes.size(),
            merged_.snapshots.size(), catalog_.snapshots.size());
        write_next_changes();
      });
}

void CatalogRestorer::list_changes() {
  // The members of a replaced group must be unknown before its record goes, or a repetition of an
  // interrupted merge would take them for garbage.
  if (proto::ClusterRecord cluster = *catalog_.cluster;
      copy_unknown_ids(*merged_.cluster, cluster)) {
    changes_.emplace_back([this, cluster] { writer_.put_record(cluster); });
  }
  list_record_changes(catalog_.nodes, merged_.nodes);
  list_record_changes(catalog_.gateways, merged_.gateways);
  list_record_changes(catalog_.tenants, merged_.tenants);
  list_cleared_references();
  list_record_changes(catalog_.stripes, merged_.stripes);
  list_record_changes(catalog_.snapshots, merged_.snapshots);
  list_record_changes(catalog_.volumes, merged_.volumes);
  list_record_changes(catalog_.schedules, merged_.schedules);
  list_record_changes(catalog_.repositories, merged_.repositories);
  list_record_changes(catalog_.lineages, merged_.lineages);
  list_record_changes(catalog_.jobs, merged_.jobs);
  list_record_changes(catalog_.batches, merged_.batches);
  list_record_changes(catalog_.standbys, merged_.standbys);
}

template <typename Record>
void CatalogRestorer::list_record_changes(const std::vector<Record>& old_records,
                                          const std::vector<Record>& new_records) {
  std::map<std::string, const Record*> stale_records;
  for (const Record& record : old_records) {
    stale_records[make_key(record)] = &record;
  }
  for (const Record& record : new_records) {
    const auto old = stale_records.extract(make_key(record));
    if (!old || old.mapped()->SerializeAsString() != record.SerializeAsString()) {
      changes_.emplace_back([this, &record] { writer_.put_record(record); });
    }
  }
  for (const auto& entry : stale_records) {
    changes_.emplace_back([this, record = entry.second] { writer_.erase_record(*record); });
  }
}

void CatalogRestorer::write_next_changes() {
  for (int count = 0; count < kMaxChangesPerStep && !changes_.empty(); ++count) {
    changes_.front()();
    changes_.pop_front();
  }
  if (!changes_.empty()) {
    timer_.start(kStepInterval, [this] { write_next_changes(); });
    return;
  }
  writer_.put_record(*merged_.cluster);
  writer_.run_when_durable(std::exchange(on_done_, nullptr));
}

// A reference has only a name, which the merge may give to a newer snapshot. If the merge were then
// interrupted, its repetition would bind the reference to that one.
void CatalogRestorer::list_cleared_references() {
  std::map<uint64_t, const proto::VolumeRecord*> merged_volumes;
  for (const proto::VolumeRecord& volume : merged_.volumes) {
    merged_volumes[volume.id()] = &volume;
  }
  for (proto::VolumeRecord volume : catalog_.volumes) {
    const proto::VolumeRecord* result = merged_volumes[volume.id()];
    const size_t size_bytes = volume.ByteSizeLong();
    if (result != nullptr && !result->has_origin()) {
      volume.clear_origin();
    }
    if (result != nullptr && !result->has_revert()) {
      volume.clear_revert();
    }
    if (volume.ByteSizeLong() != size_bytes) {
      changes_.emplace_back([this, volume] { writer_.put_record(volume); });
    }
  }
}

}  // namespace steadydisk
