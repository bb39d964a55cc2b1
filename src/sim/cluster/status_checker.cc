#include "sim/cluster/status_checker.h"

#include <algorithm>
#include <utility>

namespace steadydisk::sim {
namespace {

constexpr Duration kRequestInterval = 1s;

}  // namespace

StatusChecker::StatusChecker(Cluster& cluster, ViolationLog& violations,
                             Callback<proto::ClusterStatus&> alter_status)
    : cluster_(cluster), violations_(violations), alter_status_(std::move(alter_status)) {
  schedule_request();
}

void StatusChecker::schedule_request() {
  cluster_.get_world().schedule_event(kRequestInterval, lifetime_.bind([this] {
    proto::AdminRequest request;
    request.mutable_get_status();
    cluster_.send_admin_request(request, lifetime_.bind([this](Result<proto::AdminReply> reply) {
      if (reply) {
        handle_status(*reply->mutable_status());
      }
      schedule_request();
    }));
  }));
}

void StatusChecker::handle_status(proto::ClusterStatus& status) {
  if (alter_status_) {
    alter_status_(status);
  }
  tracker_.update_copies();
  // An eviction can commit while one status is in flight.
  const Violation violation = check_status(status);
  if (std::exchange(was_last_status_wrong_, violation.has_value())) {
    violations_.report(violation);
  }
}

Violation StatusChecker::check_status(const proto::ClusterStatus& status) const {
  std::vector<GroupId> degraded_ids;
  std::vector<GroupId> single_copy_ids;
  for (const auto& [id, group] : tracker_.get_groups()) {
    const int64_t copy_count = tracker_.count_complete_copies(group);
    if (group.is_ready &&
        std::cmp_less(std::min(copy_count, tracker_.count_working_voters(group)), kReplicaCount)) {
      degraded_ids.push_back(id);
    }
    if (group.is_ready && copy_count <= 1) {
      single_copy_ids.push_back(id);
    }
  }
  if (status.degraded_group_count() >= degraded_ids.size() &&
      status.single_copy_group_count() >= single_copy_ids.size() &&
      (degraded_ids.empty() || status.health() != "ok")) {
    return std::nullopt;
  }
  return fmt::format(
      "status: health={} degraded_group_count={} single_copy_group_count={}, but groups [{}] are "
      "degraded, and [{}] have at most one complete copy",
      status.health(), status.degraded_group_count(), status.single_copy_group_count(),
      fmt::join(degraded_ids, " "), fmt::join(single_copy_ids, " "));
}

}  // namespace steadydisk::sim
