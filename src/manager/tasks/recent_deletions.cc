#include "manager/tasks/recent_deletions.h"

#include "manager/tasks/request_order.h"

namespace steadydisk {

Result<> RecentDeletions::order_request(const proto::AdminRequest& request, Instant now) {
  while (!deletions_.empty() && now - deletions_.front().time > kMaxRequestDelay) {
    deletions_.pop_front();
  }
  std::set<Name> deleted_names =
      collect_names(request.delete_volumes().names(), request.delete_snapshots(),
                    request.change_schedules().delete_name());
  if (!deleted_names.empty()) {
    deletions_.push_back({now, std::move(deleted_names)});
  }
  if (!request.has_issue_clock()) {
    return {};
  }
  const Instant issue_time(Duration(request.issue_clock().leader_time_ns()));
  for (const Name& name :
       collect_names(request.create_volumes().names(), request.create_snapshots(),
                     request.change_schedules().set_schedule().name())) {
    for (auto deletion = deletions_.rbegin();
         deletion != deletions_.rend() && deletion->time > issue_time; ++deletion) {
      if (has_overlap(deletion->names, name)) {
        return refuse_outdated_request(name.kind, name.name, "deleted");
      }
    }
  }
  return {};
}

std::set<RecentDeletions::Name> RecentDeletions::collect_names(
    const google::protobuf::RepeatedPtrField<std::string>& volumes,
    const proto::SnapshotSelection& snapshots, const std::string& schedule) {
  std::set<Name> names;
  for (const std::string& volume : volumes) {
    names.insert({"volume", volume});
  }
  for (const proto::SnapshotName& name : snapshots.names()) {
    names.insert({"snapshot", name.snapshot(), name.volume()});
  }
  if (!snapshots.snapshot().empty()) {
    names.insert({"snapshot", snapshots.snapshot()});
  }
  if (!schedule.empty()) {
    names.insert({"schedule", schedule});
  }
  return names;
}

bool RecentDeletions::has_overlap(const std::set<Name>& names, const Name& name) {
  const auto first = names.lower_bound({name.kind, name.name});
  return first != names.end() && first->kind == name.kind && first->name == name.name &&
         (first->volume.empty() || name.volume.empty() || names.contains(name));
}

}  // namespace steadydisk
