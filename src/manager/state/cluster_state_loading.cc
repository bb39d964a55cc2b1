// Builds a ClusterState from the catalog's records, in bounded steps.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rare_path.h"
#include "manager/state/cluster_state.h"
#include "manager/state/lost_grants.h"
#include "manager/volume/stored_migration.h"

namespace steadydisk {
namespace {

constexpr int kMaxRecordsPerLoadStep = 2000;

template <typename Record>
Record take_last_record(std::vector<Record>& records) {
  Record record = std::move(records.back());
  records.pop_back();
  return record;
}

template <typename Record>
auto make_load_error(const Record& record) {
  return make_error(ErrorCode::kCorruption, "load catalog: key={} contradicts the other records",
                    make_key(record));
}

}  // namespace

Result<bool> ClusterState::load_next_records(CatalogContents& contents) {
  Result<> result = contents.cluster ? load_processes(contents) : Result<>{};
  for (int count = 0; result && count < kMaxRecordsPerLoadStep; ++count) {
    if (!contents.volumes.empty()) {
      insert_volume(take_last_record(contents.volumes));
    } else if (!contents.stripes.empty()) {
      result = load_stripe(take_last_record(contents.stripes));
    } else if (!contents.snapshots.empty()) {
      result = load_snapshot(take_last_record(contents.snapshots));
    } else if (const auto next = volumes_by_name_.upper_bound(last_loaded_volume_name_);
               next != volumes_by_name_.end()) {
      last_loaded_volume_name_ = next->first;
      result = finish_loading_volume(*next->second);
    } else {
      return true;
    }
  }
  return result.map([] { return false; });
}

Result<> ClusterState::load_processes(CatalogContents& contents) {
  cluster_ = *std::exchange(contents.cluster, std::nullopt);
  groups_.reserve(contents.stripes.size() * kGroupsPerStripe);
  volumes_.reserve(contents.volumes.size());
  std::ranges::sort(contents.nodes, {}, &proto::NodeRecord::id);
  for (proto::NodeRecord& record : contents.nodes) {
    if (record.id() != nodes_.size() + 1) {
      return make_load_error(record);
    }
    nodes_.emplace_back().record = std::move(record);
  }
  for (const proto::GatewayRecord& record : contents.gateways) {
    gateways_[record.name()].name = record.name();
    gateways_[record.name()].ledger = record.clients();
    gateways_[record.name()].ledger.mutable_clients()->MergeFrom(record.unreported_clients());
    // Releases up to 0.4.0 keep these two in the ledger.
    const bool is_old_record = record.boot_id().empty();
    gateways_[record.name()].boot_id =
        is_old_record ? record.clients().boot_id() : record.boot_id();
    gateways_[record.name()].socket_path =
        is_old_record ? record.clients().socket_path() : record.socket_path();
    gateways_[record.name()].unknown_volume_digest = record.unknown_volume_digest();
    gateways_[record.name()].order_epoch = record.order_epoch();
    gateways_[record.name()].fence_id = record.fence_id();
    gateways_[record.name()].first_session_id = record.first_session_id();
    gateways_[record.name()].export_marks = record.export_marks();
    gateways_[record.name()].is_removed = gateways_[record.name()].is_down = record.is_removed();
  }
  for (const proto::ReservedName& record : contents.reserved_names) {
    for (const proto::ReservedName::VoterSet& voter_set : record.voter_sets()) {
      if (std::ranges::any_of(voter_set.voters(), [&](const proto::MemberRecord& voter) {
            return voter.node_id() == 0 || voter.node_id() > nodes_.size();
          })) {
        return make_load_error(record);
      }
    }
    reserved_names_[record.name()] = record;
  }
  std::ranges::sort(contents.deletions, {}, &proto::DeletionRecord::sequence);
  deletions_.assign(contents.deletions.begin(), contents.deletions.end());
  return {};
}

Result<> ClusterState::load_snapshot(proto::SnapshotRecord snapshot) {
  VolumeState* volume = find_volume(snapshot.volume_id());
  if (volume == nullptr) {
    return make_load_error(snapshot);
  }
  // An older release's incomplete merge has taken the size from a gateway, but lacks the groups.
  // The next merge records the snapshot again.
  if (snapshot.size_bytes() > volume->record.size_bytes()) {
    writer_.erase_record(snapshot);
    return {};
  }
  volume->live_epochs.insert({snapshot.epoch(), snapshot.epoch() + 1});
  snapshot_count_ += volume->snapshots.contains(snapshot.name()) ? 0 : 1;
  proto::SnapshotRecord& stored = volume->snapshots[snapshot.name()];
  stored = std::move(snapshot);
  return {};
}

Result<> ClusterState::load_stripe(proto::StripeRecord stripe) {
  VolumeState* volume = find_volume(stripe.volume_id());
  if (volume == nullptr || stripe.index() >= get_stripe_count(*volume)) {
    count_rare_path<"manager.orphan_stripe">();
    writer_.erase_record(stripe);
    return {};
  }
  const auto has_known_node = [&](const proto::MemberRecord& member) {
    return member.node_id() != 0 && member.node_id() <= nodes_.size();
  };
  size_t group_index = size_t{stripe.index()} * kGroupsPerStripe;
  for (proto::GroupRecord& record : *stripe.mutable_groups()) {
    if (group_index == volume->groups.size()) {
      break;  // The rest belongs to a resize that was never recorded.
    }
    if (record.voters_size() != kReplicaCount ||
        !std::ranges::all_of(record.voters(), has_known_node) ||
        !std::ranges::all_of(record.retired(), has_known_node) ||
        !std::ranges::all_of(record.retired_spares(), has_known_node) ||
        !std::ranges::all_of(record.abandoned_voters(), has_known_node) ||
        (record.has_spare() && !has_known_node(record.spare())) ||
        record.spare_change_count() > record.generation()) {
      return make_load_error(stripe);
    }
    GroupEntry& group = volume->groups[group_index++];
    group.record = std::move(record);
    group.is_inherited = true;
    index_group(group);
  }
  return {};
}

Result<> ClusterState::finish_loading_volume(VolumeState& volume) {
  if (std::ranges::any_of(volume.groups, [](auto& group) { return group.record.id() == 0; })) {
    return make_load_error(volume.record);
  }
  const auto is_usable = [&](const proto::SnapshotReference& reference) {
    const VolumeState* source = find_volume(reference.volume_id());
    return source != nullptr && source->snapshots.contains(reference.name()) &&
           source->snapshots.at(reference.name()).size_bytes() <= volume.record.size_bytes();
  };
  if (volume.record.has_revert() && !is_usable(volume.record.revert())) {
    return make_load_error(volume.record);
  }
  // An older release's merge has bound a finished clone to a newer snapshot of the same name.
  if (volume.record.has_origin() && !is_usable(volume.record.origin())) {
    spdlog::warn("volume '{}' cannot be a clone of snapshot '{}' of volume_id={}, and is unbound",
                 volume.record.name(), volume.record.origin().name(),
                 volume.record.origin().volume_id());
    volume.record.clear_origin();
    save_volume(volume);
  }
  if (volume.record.has_origin()) {
    find_volume(volume.record.origin().volume_id())->clone_ids.insert(volume.record.id());
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    if (!snapshot.is_ready()) {
      volume.inherited_snapshot_names[snapshot.epoch()] = name;
    }
  }
  load_migration(volume.record);
  set_lost_number_limits(volume);
  account_snapshots(volume);
  tenants_.account_volume(volume);
  publish_volume(volume);
  return {};
}

}  // namespace steadydisk
