#include "manager/tasks/recent_deletions.h"

#include <algorithm>

#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

// Also covers a client that repeats its request after AdminTimeouts::leader_timeout.
constexpr Duration kRetention = 4 * kMaxRequestDelay;

using Scope = RequestSubject::Scope;
using Access = RequestSubject::Access;

bool is_setting(const RequestSubject& subject) {
  return subject.scope == Scope::kSchedule || subject.scope == Scope::kTenant;
}

// For a subject that a request creates or deletes.
const char* get_kind_name(const RequestSubject& subject) {
  return subject.snapshot                    ? "snapshot"
         : subject.scope == Scope::kSchedule ? "schedule"
         : subject.scope == Scope::kTenant   ? "tenant"
                                             : "volume";
}

// The catalog keeps no deleted names, only evidence that one of them may be this request's.
Result<> check_resent_creation(ClusterState& state, const proto::AdminRequest& request,
                               const RequestDescriptor& descriptor) {
  const proto::ClusterRecord& cluster = state.get_cluster_record();
  for (const RequestSubject& subject : descriptor.subjects) {
    if (subject.access == Access::kCreate && !subject.snapshot &&
        (is_setting(subject) ? is_resent_across(request, cluster.setting_deletion_id())
                             : is_resent_across(request, cluster.highest_deleted_volume_id()) &&
                                   state.find_volume(subject.name) == nullptr)) {
      return refuse_outdated_request(get_kind_name(subject), subject.name, "possibly deleted");
    }
  }
  return {};
}

}  // namespace

Result<> RecentDeletions::order_request(ClusterState& state, const proto::AdminRequest& request,
                                        const RequestDescriptor& descriptor, bool is_from_tenant,
                                        Instant now) {
  first_remembered_id_ = first_remembered_id_.value_or(state.get_next_id());
  while (!deletions_.empty() && now - deletions_.front().time > kRetention) {
    first_remembered_id_ = deletions_.front().id + 1;
    deletions_.pop_front();
  }
  std::set<Name> deleted_names = collect_names(state, descriptor, Access::kDelete);
  if (!deleted_names.empty()) {
    deletions_.push_back({now, state.allocate_id(), is_from_tenant, std::move(deleted_names)});
    if (std::ranges::any_of(descriptor.subjects, is_setting)) {
      state.record_setting_deletion(deletions_.back().id);
    }
  }
  if (!request.has_issue_clock()) {
    return {};
  }
  for (const Name& name : collect_names(state, descriptor, Access::kCreate)) {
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
             ? check_resent_creation(state, request, descriptor)
             : Result<>();
}

std::set<RecentDeletions::Name> RecentDeletions::collect_names(ClusterState& state,
                                                               const RequestDescriptor& descriptor,
                                                               Access access) {
  std::set<Name> names;
  for (const RequestSubject& subject : descriptor.subjects) {
    if (subject.access != access) {
      continue;
    }
    if (!subject.snapshot) {
      names.insert({get_kind_name(subject), subject.name});
    } else if (subject.scope == Scope::kConsistencyGroup) {
      for (const VolumeState* volume : state.list_consistency_group(subject.name)) {
        names.insert({get_kind_name(subject), *subject.snapshot, volume->record.name()});
      }
    } else {
      names.insert({get_kind_name(subject), *subject.snapshot, subject.name});
    }
  }
  return names;
}

bool RecentDeletions::has_overlap(const std::set<Name>& names, const Name& name) {
  const auto first = names.lower_bound({name.kind, name.name});
  return first != names.end() && first->kind == name.kind && first->name == name.name &&
         (first->volume.empty() || name.volume.empty() || names.contains(name));
}

}  // namespace steadydisk
