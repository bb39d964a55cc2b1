#include "sim/cluster/redundancy_checker.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

namespace steadydisk::sim {
namespace {

constexpr Duration kCheckInterval = 5ms;
constexpr size_t kMinCopyCount = 2;

LogIndex get_applied_index(const StoredReplica* replica) {
  return replica->get_applied_state().head.position.index;
}

bool holds_index(const StoredReplica* replica, LogIndex index) {
  return index <= get_applied_index(replica) + replica->get_log_tail().size() &&
         !replica->get_metadata().gaps.contains(index);
}

// A spare never counts for a committed entry.
void append_copies(NodeHost& node, std::vector<StoredReplica*>& replicas) {
  std::ranges::copy_if(
      node.list_replicas(), std::back_inserter(replicas),
      [](const StoredReplica* replica) { return !replica->get_metadata().is_spare; });
}

// Until a group is ready, its members are still being created, and the manager deletes them all if
// one is lost. Such a group has its first voters, no data and no gateway's fence.
bool may_be_unready(const StoredReplica* replica) {
  const GroupHead& head = replica->get_applied_state().head;
  return head.membership.generation == 1 && head.fence.session_id == 0 &&
         replica->get_used_bytes() == 0;
}

Violation check_group(std::span<StoredReplica* const> replicas, size_t unknown_node_count) {
  // The copy count falls only where a gap begins or a log ends.
  const LogIndex commit_index =
      get_applied_index(*std::ranges::max_element(replicas, {}, get_applied_index));
  if (std::ranges::all_of(replicas, may_be_unready)) {
    return std::nullopt;
  }
  std::vector<LogIndex> indexes = {commit_index};
  for (const StoredReplica* replica : replicas) {
    for (const Interval gap : replica->get_metadata().gaps.get_intervals()) {
      indexes.push_back(gap.begin);
    }
    indexes.push_back(get_applied_index(replica) + replica->get_log_tail().size() + 1);
  }
  for (const LogIndex index : indexes) {
    const size_t copy_count = std::ranges::count_if(
        replicas, [&](const StoredReplica* replica) { return holds_index(replica, index); });
    if (index <= commit_index && copy_count + unknown_node_count < kMinCopyCount) {
      return fmt::format("redundancy: index={} of group {} has copy_count={} unknown_node_count={}",
                         index, replicas.front()->get_group_id(), copy_count, unknown_node_count);
    }
  }
  return std::nullopt;
}

// No membership has two voters, or a voter and its spare, on one host.
Violation check_hosts(const Cluster& cluster) {
  std::map<std::string, std::vector<StoredReplica*>> replicas_by_host;
  for (const auto& node : cluster.get_nodes()) {
    if (node->get_store() != nullptr) {
      std::ranges::copy(node->list_replicas(),
                        std::back_inserter(replicas_by_host[node->get_host_label()]));
    }
  }
  for (const auto& [host, replicas] : replicas_by_host) {
    std::set<MemberId> local_ids;
    std::ranges::transform(replicas, std::inserter(local_ids, local_ids.end()),
                           &StoredReplica::get_member_id);
    const auto is_local = [&](const Member& member) { return local_ids.contains(member.id); };
    for (const StoredReplica* replica : replicas) {
      const Membership& membership = replica->get_applied_state().head.membership;
      if (std::ranges::count_if(membership.voters, is_local) + int{is_local(membership.spare)} >
          1) {
        return fmt::format("generation={} of group {} has two members on host {}",
                           membership.generation, replica->get_group_id(), host);
      }
    }
  }
  return std::nullopt;
}

// A node that is stopped or damaged is assumed to hold every index.
Violation check_redundancy(const Cluster& cluster) {
  std::vector<StoredReplica*> replicas;
  size_t unknown_node_count = 0;
  for (const auto& node : cluster.get_nodes()) {
    if (node->get_store() == nullptr || node->was_ever_damaged()) {
      ++unknown_node_count;
    } else {
      append_copies(*node, replicas);
    }
  }
  std::ranges::sort(replicas, {}, &StoredReplica::get_group_id);
  ViolationLog log;
  for (auto first = replicas.begin(); first != replicas.end();) {
    const auto end = std::ranges::upper_bound(replicas, (*first)->get_group_id(), {},
                                              &StoredReplica::get_group_id);
    log.report(check_group({first, end}, unknown_node_count));
    first = end;
  }
  return log.get_first();
}

}  // namespace

std::set<GroupId> list_groups_without_source(const Cluster& cluster) {
  std::set<GroupId> group_ids;
  std::vector<StoredReplica*> replicas;
  for (const auto& node : cluster.get_nodes()) {
    if (node->get_store() != nullptr) {
      append_copies(*node, replicas);
    }
  }
  for (const StoredReplica* replica : replicas) {
    for (const Interval gap : replica->get_metadata().gaps.get_intervals()) {
      for (LogIndex index = gap.begin; index < gap.end; ++index) {
        if (std::ranges::none_of(replicas, [&](const StoredReplica* source) {
              return source->get_group_id() == replica->get_group_id() &&
                     holds_index(source, index);
            })) {
          group_ids.insert(replica->get_group_id());
        }
      }
    }
  }
  return group_ids;
}

RedundancyChecker::RedundancyChecker(Cluster& cluster, ViolationLog& violations)
    : cluster_(cluster), violations_(violations) {
  schedule_check();
}

void RedundancyChecker::schedule_check() {
  cluster_.get_world().schedule_event(kCheckInterval, lifetime_.bind([this] {
    violations_.report(check_redundancy(cluster_));
    if (cluster_.get_scenario().has_feature(Feature::kSharedHosts) ||
        cluster_.get_scenario().has_feature(Feature::kShards)) {
      violations_.report(check_hosts(cluster_));
    }
    schedule_check();
  }));
}

}  // namespace steadydisk::sim
