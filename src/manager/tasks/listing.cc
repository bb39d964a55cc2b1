#include "manager/tasks/listing.h"

#include <algorithm>
#include <vector>

#include "base/export_name.h"
#include "base/tenant_name.h"
#include "catalog/revert_intent.h"
#include "control/pending_revert.h"
#include "manager/state/export_names.h"
#include "manager/state/group_health.h"
#include "manager/state/names.h"
#include "manager/state/snapshot_cuts.h"
#include "manager/state/volume_copy.h"
#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

// At this count, a reply with the longest names still fits in one control frame.
constexpr size_t kMaxListedSnapshots = 200'000;

// A page token is the VOLUME or VOLUME@SNAPSHOT at which the page begins.
Result<std::vector<const VolumeState*>> select_volumes(ClusterState& state, const std::string& name,
                                                       const proto::ListPage& page,
                                                       proto::AdminReply& reply) {
  std::vector<const VolumeState*> volumes;
  if (name.empty()) {
    const std::string prefix = page.tenant().empty() ? "" : page.tenant() + kTenantSeparator;
    const std::string first_name(split_export_name(page.token()).volume);
    for (auto next = state.get_volumes().lower_bound(std::max(prefix, first_name));
         next != state.get_volumes().end() && next->first.starts_with(prefix); ++next) {
      if (page.size() != 0 && volumes.size() == page.size()) {
        reply.set_next_page_token(next->first);
        break;
      }
      volumes.push_back(next->second);
    }
  } else if (const VolumeState* volume = state.find_volume(name)) {
    volumes.push_back(volume);
  } else {
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", name);
  }
  return volumes;
}

void fill_snapshot_page(const ClusterState& state, const std::vector<const VolumeState*>& volumes,
                        const proto::ListSnapshots& request, proto::AdminReply& reply) {
  const proto::ListPage& page = request.page();
  const ExportName first = split_export_name(page.token());
  for (const VolumeState* volume : volumes) {
    const std::string& name = volume->record.name();
    const std::string first_name =
        std::max(request.snapshot(), name == first.volume ? first.snapshot.value_or("") : "");
    for (auto next = volume->snapshots.lower_bound(first_name);
         next != volume->snapshots.end() &&
         (request.snapshot().empty() || next->first == request.snapshot());
         ++next) {
      if (std::cmp_equal(reply.snapshots_size(), page.size())) {
        reply.set_next_page_token(name + "@" + next->first);
        return;
      }
      *reply.add_snapshots() = make_snapshot_info(state, *volume, next->second);
    }
  }
}

const char* get_state_name(const proto::VolumeRecord& volume) {
  if (!volume.is_ready()) {
    return "creating";
  }
  if (volume.has_lost_origin()) {
    return volume.has_incomplete_merge() ? "unknown" : "failed";
  }
  if (volume.has_import_state()) {
    return "importing";
  }
  if (volume.has_revert()) {
    return "reverting";
  }
  if (volume.target_size_bytes() != 0) {
    return "resizing";
  }
  if (volume.is_fence_pending()) {
    return volume.gateway().empty() ? "detaching" : "migrating";
  }
  if (!volume.standby_gateway().empty()) {
    return "migrating";
  }
  return volume.gateway().empty() ? "detached" : "attached";
}

// Empty if the groups hold the volume's whole contents.
const char* describe_inexact_contents(const proto::VolumeRecord& volume) {
  // Without a quorum, an abort changes the record although its fence cannot commit.
  if (volume.has_revert() || (is_revert_aborted(volume) && volume.is_fence_pending())) {
    return "an unfinished revert has mixed the volume's contents with those of its snapshot";
  }
  if (volume.import_state().is_started()) {
    return "an unfinished import has mixed the volume's contents with those of its stream";
  }
  if (volume.has_incomplete_merge()) {
    return "too few copies have answered since a catalog restore, so the volume may be larger, or "
           "be in a revert or an import";
  }
  return "";
}

// Describing a volume assesses all its groups, which for a whole fleet takes a second.
constexpr size_t kGroupsPerListingTask = 128;

// Ends at once, so the tasks of one request fill the reply in order.
class ListVolumesTask final : public AdminTask {
 public:
  ListVolumesTask(const AdminContext& context, std::vector<VolumeId> ids, const std::string& name)
      : AdminTask(context, name), ids_(std::move(ids)), with_groups_(!name.empty()) {}

  Outcome advance_task(bool /*is_expired*/) override {
    const bool is_deleted = with_groups_ && state_.find_volume(ids_.front()) == nullptr;
    return is_deleted ? fail_as_deleted() : Result<>{};
  }

  void fill_reply(proto::AdminReply& reply) const override {
    for (const VolumeId id : ids_) {
      if (const VolumeState* volume = state_.find_volume(id)) {
        *reply.add_volumes() = make_volume_info(state_, *volume, with_groups_);
      }
    }
  }

 private:
  std::vector<VolumeId> ids_;
  bool with_groups_;  // The request names one volume.
};

void locate_member(const ClusterState& state, const proto::MemberRecord& record,
                   proto::VolumeLocation::Group& entry) {
  const NodeState& node = state.get_node(record.node_id());
  proto::VolumeLocation::Member& member = *entry.add_members();
  member.set_id(record.id());
  member.set_node_id(record.node_id());
  member.set_node_name(node.record.name());
  member.set_address(node.record.address());
  member.set_is_down(node.is_down());
}

// Adds the voters and the retired members.
void locate_group(const ClusterState& state, const proto::GroupRecord& group,
                  proto::VolumeLocation::Group& entry) {
  entry.set_id(group.id());
  for (const auto* members : {&group.voters(), &group.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      locate_member(state, member, entry);
    }
  }
}

}  // namespace

Result<VolumeState*> find_ready_volume(ClusterState& state, const std::string& name) {
  VolumeState* volume = state.find_volume(name);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", name);
  }
  if (!volume->record.is_ready()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is still being created", name);
  }
  return volume;
}

Result<std::vector<VolumeState*>> find_ready_volumes(
    ClusterState& state, const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<VolumeState*> volumes;
  for (const std::string& name : names) {
    const Result<VolumeState*> volume = find_ready_volume(state, name);
    if (!volume) {
      return tl::unexpected(volume.error());
    }
    volumes.push_back(*volume);
  }
  return validate_name_list({names.begin(), names.end()}).map([&] { return std::move(volumes); });
}

Result<GatewayState*> find_registered_gateway(ClusterState& state, const std::string& name) {
  GatewayState* gateway = state.find_gateway(name);
  if (gateway == nullptr || gateway->is_removed) {
    return make_error(ErrorCode::kNotFound, "gateway '{}' has never registered, or was removed",
                      name);
  }
  return gateway;
}

Result<const proto::SnapshotRecord*> find_ready_snapshot(ClusterState& state,
                                                         const std::string& volume_name,
                                                         const std::string& snapshot_name) {
  const Result<VolumeState*> volume = find_ready_volume(state, volume_name);
  if (!volume) {
    return tl::unexpected(volume.error());
  }
  const auto found = (*volume)->snapshots.find(snapshot_name);
  if (found == (*volume)->snapshots.end() || !found->second.is_ready()) {
    return make_error(ErrorCode::kNotFound, "snapshot '{}@{}' does not exist", volume_name,
                      snapshot_name);
  }
  return &found->second;
}

proto::VolumeInfo make_volume_info(const ClusterState& state, const VolumeState& volume,
                                   bool with_groups) {
  proto::VolumeInfo info;
  info.set_id(volume.record.id());
  info.set_attachment_id(compute_attachment_id(volume.record));
  info.set_name(volume.record.name());
  info.set_size_bytes(volume.record.size_bytes());
  info.set_stripe_size_bytes(get_layout(volume.record).stripe_size_bytes);
  info.set_is_encrypted(get_layout(volume.record).is_encrypted());
  info.set_state(get_state_name(volume.record));
  info.set_gateway(volume.record.gateway());
  info.set_consistency_group(volume.record.consistency_group());
  *info.mutable_limits() = volume.record.limits();
  *info.mutable_labels() = volume.record.labels();
  info.set_has_pending_fence(has_pending_fence(volume.record));
  info.set_released_gateway(get_released_gateway(state, volume));
  info.set_snapshot_count(volume.snapshots.size());
  info.set_is_revert_aborted(is_revert_aborted(volume.record));
  if (const proto::LatestRevert& revert = get_latest_revert(volume.record);
      revert.request_id() == volume.record.revert_request_id()) {
    info.set_revert_snapshot_id(revert.snapshot_id());
    info.set_revert_epoch(revert.snapshot_epoch());
  }
  info.set_standby_gateway(volume.record.standby_gateway());
  const auto format_export = [&](const std::string& gateway_name) {
    return gateway_name.empty() ? ""
                                : format_nbd_export(state, make_attachment_export(
                                                               state, volume.record, gateway_name));
  };
  info.set_nbd_export(format_export(info.gateway()));
  info.set_standby_nbd_export(format_export(info.standby_gateway()));
  fill_vhost_user_sockets(state, volume.record, info);
  if (volume.record.has_origin() || volume.record.has_revert()) {
    *info.mutable_copy() = make_copy_progress(state, volume);
  } else if (const std::string target = volume.pending_changes.find_revert_target();
             !target.empty() && !volume.record.has_import_state()) {
    info.set_state("reverting");
    proto::CopyProgress& progress = *info.mutable_copy();
    progress.set_operation(kPendingRevertOperation);
    progress.set_snapshot(info.name() + "@" + target);
    progress.set_total_bytes(info.size_bytes());
    progress.set_stall_cause("it starts only once all its volumes are available");
  }
  for (const GroupEntry& group : volume.groups) {
    const GroupHealth health = assess_group(state, group);
    info.set_used_bytes(info.used_bytes() + health.used_bytes);
    info.set_snapshot_bytes(info.snapshot_bytes() + health.retained_bytes);
    if (!with_groups) {
      continue;
    }
    proto::GroupInfo& group_info = *info.add_groups();
    group_info.set_group_id(group.record.id());
    for (const proto::MemberRecord& voter : group.record.voters()) {
      group_info.add_nodes(state.get_node(voter.node_id()).record.name());
    }
    if (health.has_primary()) {
      group_info.set_primary(group_info.nodes(health.primary_index));
    }
    if (group.record.has_spare()) {
      group_info.set_spare(state.get_node(group.record.spare().node_id()).record.name());
      group_info.set_is_spare_ready(is_spare_ready(state, group, health));
    }
    for (const proto::MemberRecord* voter : list_outgoing_voters(group)) {
      group_info.add_outgoing_nodes(state.get_node(voter->node_id()).record.name());
    }
    group_info.set_complete_copy_count(
        std::ranges::count_if(health.voters, &MemberHealth::is_current));
  }
  return info;
}

proto::SnapshotInfo make_snapshot_info(const ClusterState& state, const VolumeState& volume,
                                       const proto::SnapshotRecord& snapshot) {
  proto::SnapshotInfo info;
  info.set_id(snapshot.id());
  info.set_epoch(snapshot.epoch());
  info.set_nbd_export(
      format_nbd_export(state, make_snapshot_export(state, volume.record, snapshot)));
  info.set_volume(volume.record.name());
  info.set_name(snapshot.name());
  info.set_size_bytes(snapshot.size_bytes());
  info.set_state(snapshot.is_ready() ? "ready" : "pending");
  info.set_created_unix_seconds(snapshot.created_unix_seconds());
  info.set_identity(snapshot.identity());
  info.set_cut_identity(get_cut_identity(snapshot));
  info.set_schedule(snapshot.schedule());
  info.set_is_protected(snapshot.is_protected());
  info.set_is_shared(snapshot.is_shared());
  return info;
}

Result<AdminTasks> plan_volume_listing(const AdminContext& context,
                                       const proto::ListVolumes& request,
                                       proto::AdminReply& reply) {
  return select_volumes(context.state, request.name(), request.page(), reply)
      .map([&](const auto& volumes) {
        AdminTasks tasks;
        for (size_t index = 0; index < volumes.size();) {
          std::vector<VolumeId> ids;
          for (size_t count = 0; count < kGroupsPerListingTask && index < volumes.size(); ++index) {
            ids.push_back(volumes[index]->record.id());
            count += volumes[index]->groups.size();
          }
          tasks.push_back(
              std::make_unique<ListVolumesTask>(context, std::move(ids), request.name()));
        }
        return tasks;
      });
}

Result<> locate_volume(ClusterState& state, const proto::LocateVolume& request,
                       proto::AdminReply& reply) {
  return find_ready_volume(state, request.name()).map([&](const VolumeState* volume) {
    proto::VolumeLocation& location = *reply.mutable_location();
    location.set_cluster_id(state.get_cluster_id());
    location.set_size_bytes(volume->record.size_bytes());
    copy_layout(volume->record, location);
    location.set_inexact_cause(describe_inexact_contents(volume->record));
    location.set_rewrite_version(fmt::format("{}/{}/{}", volume->record.id(),
                                             volume->record.revert_request_id(),
                                             volume->record.import_mark_count()));
    // The groups of an unfinished resize lie beyond size_bytes, and hold nothing.
    for (size_t index = 0; index < volume->get_ready_group_count(); ++index) {
      const GroupEntry& group = volume->groups[index];
      proto::VolumeLocation::Group& entry = *location.add_groups();
      locate_group(state, group.record, entry);
      // A spare and one voter may hold the only copies of a write.
      visit_spares(group.record, [&](const auto& spare) { locate_member(state, spare, entry); });
      if (const GroupEntry* origin = find_origin_group(state, group)) {
        locate_group(state, origin->record, *entry.mutable_origin());
        location.set_origin_snapshot_epoch(
            get_referenced_snapshot(state, volume->record.origin()).epoch());
      }
    }
  });
}

Result<> list_volume_counters(ClusterState& state, const proto::ListVolumeCounters& request,
                              Instant now, proto::AdminReply& reply) {
  return select_volumes(state, request.volume(), request.page(), reply)
      .map([&](const auto& volumes) {
        for (const VolumeState* volume : volumes) {
          if (request.volume().empty() && volume->record.gateway().empty()) {
            continue;
          }
          proto::VolumeCounters& counters = *reply.add_volume_counters();
          counters.set_name(volume->record.name());
          counters.set_gateway(volume->record.gateway());
          counters.set_age_us(std::min<Duration>(now - volume->statistics.increment_time, 1s) /
                              1us);
          volume->statistics.reads.fill_message(*counters.mutable_reads());
          volume->statistics.writes.fill_message(*counters.mutable_writes());
        }
      });
}

Result<> list_snapshots(ClusterState& state, const proto::ListSnapshots& request,
                        proto::AdminReply& reply) {
  const auto volumes = select_volumes(state, request.volume(), request.page(), reply);
  if (!volumes) {
    return tl::unexpected(volumes.error());
  }
  if (request.page().size() != 0) {
    fill_snapshot_page(state, *volumes, request, reply);
    return {};
  }
  size_t count = 0;
  for (const VolumeState* volume : *volumes) {
    count += volume->snapshots.size();
  }
  if (count > kMaxListedSnapshots) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot_count={} exceeds the {} that one list can hold; name a volume",
                      count, kMaxListedSnapshots);
  }
  for (const VolumeState* volume : *volumes) {
    std::vector<const proto::SnapshotRecord*> snapshots;
    snapshots.reserve(volume->snapshots.size());
    for (const auto& [name, snapshot] : volume->snapshots) {
      snapshots.push_back(&snapshot);
    }
    std::ranges::sort(snapshots, {}, &proto::SnapshotRecord::epoch);
    for (const proto::SnapshotRecord* snapshot : snapshots) {
      *reply.add_snapshots() = make_snapshot_info(state, *volume, *snapshot);
    }
  }
  return {};
}

}  // namespace steadydisk
