#include "manager/tasks/recent_deletions.h"

#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

// Also covers a client that repeats its request after AdminTimeouts::leader_timeout.
constexpr Duration kRetention = 4 * kMaxRequestDelay;

// The catalog keeps no deleted names, only evidence that one of them may be this request's.
Result<> check_resent_creation(ClusterState& state, const proto::AdminRequest& request) {
  const proto::ClusterRecord& cluster = state.get_cluster_record();
  for (const std::string& name : request.create_volumes().names()) {
    if (is_resent_across(request, cluster.highest_deleted_volume_id()) &&
        state.find_volume(name) == nullptr) {
      return refuse_outdated_request("volume", name, "possibly deleted");
    }
  }
  if (is_resent_across(request, cluster.setting_deletion_id())) {
    if (request.has_change_tenant() && !request.change_tenant().is_deletion()) {
      return refuse_outdated_request("tenant", request.change_tenant().name(), "possibly deleted");
    }
    if (request.change_schedules().has_set_schedule()) {
      return refuse_outdated_request("schedule", request.change_schedules().set_schedule().name(),
                                     "possibly deleted");
    }
  }
  return {};
}

}  // namespace

Result<> RecentDeletions::order_request(ClusterState& state, const proto::AdminRequest& request,
                                        bool is_from_tenant, Instant now) {
  first_remembered_id_ = first_remembered_id_.value_or(state.get_next_id());
  while (!deletions_.empty() && now - deletions_.front().time > kRetention) {
    first_remembered_id_ = deletions_.front().id + 1;
    deletions_.pop_front();
  }
  const proto::ChangeTenant& tenant = request.change_tenant();
  std::set<Name> deleted_names = collect_names(
      state, request.delete_volumes().names(), request.delete_snapshots(),
      request.change_schedules().delete_name(), tenant.is_deletion() ? tenant.name() : "");
  if (request.change_import().deletes_volume()) {
    deleted_names.insert({"volume", request.change_import().volume()});
  }
  if (!deleted_names.empty()) {
    deletions_.push_back({now, state.allocate_id(), is_from_tenant, std::move(deleted_names)});
    if (tenant.is_deletion() || !request.change_schedules().delete_name().empty()) {
      state.record_setting_deletion(deletions_.back().id);
    }
  }
  if (!request.has_issue_clock()) {
    return {};
  }
  for (const Name& name :
       collect_names(state, request.create_volumes().names(), request.create_snapshots(),
                     request.change_schedules().set_schedule().name(),
                     tenant.is_deletion() ? "" : tenant.name())) {
    for (auto deletion = deletions_.rbegin();
         deletion != deletions_.rend() && deletion->id >= request.issue_clock().next_id();
         ++deletion) {
      // A tenant must not be able to refuse the snapshot of all volumes.
      const bool is_for_all_volumes = name.kind == "snapshot" && name.volume.empty();
      if (has_overlap(deletion->names, name) && !(deletion->is_from_tenant && is_for_all_volumes)) {
        return refuse_outdated_request(name.kind, name.name, "deleted");
      }
    }
  }
  return request.issue_clock().next_id() < *first_remembered_id_
             ? check_resent_creation(state, request)
             : Result<>();
}

std::set<RecentDeletions::Name> RecentDeletions::collect_names(
    ClusterState& state, const google::protobuf::RepeatedPtrField<std::string>& volumes,
    const proto::SnapshotSelection& snapshots, const std::string& schedule,
    const std::string& tenant) {
  std::set<Name> names;
  for (const std::string& volume : volumes) {
    names.insert({"volume", volume});
  }
  for (const proto::SnapshotName& name : snapshots.names()) {
    names.insert({"snapshot", name.snapshot(), name.volume()});
  }
  for (const VolumeState* volume : state.list_consistency_group(snapshots.consistency_group())) {
    names.insert({"snapshot", snapshots.snapshot(), volume->record.name()});
  }
  if (!snapshots.snapshot().empty() && snapshots.names().empty() &&
      snapshots.consistency_group().empty()) {
    names.insert({"snapshot", snapshots.snapshot()});
  }
  if (!schedule.empty()) {
    names.insert({"schedule", schedule});
  }
  if (!tenant.empty()) {
    names.insert({"tenant", tenant});
  }
  return names;
}

bool RecentDeletions::has_overlap(const std::set<Name>& names, const Name& name) {
  const auto first = names.lower_bound({name.kind, name.name});
  return first != names.end() && first->kind == name.kind && first->name == name.name &&
         (first->volume.empty() || name.volume.empty() || names.contains(name));
}

}  // namespace steadydisk
