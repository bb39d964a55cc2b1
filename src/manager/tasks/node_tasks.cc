#include "manager/tasks/node_tasks.h"

#include <absl/functional/function_ref.h>

#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "manager/registry/failure_detector.h"
#include "manager/state/names.h"
#include "manager/state/node_space.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/stop_check_task.h"

namespace steadydisk {
namespace {

using Action = proto::ChangeNodes::Action;
using Nodes = std::vector<NodeState*>;

constexpr std::chrono::seconds kMaxMaintenanceDuration = 24h;
// Leaves the remaining nodes some space for the rebuild of a failed one.
constexpr double kMaxFractionAfterDrain = 0.9;

// Returns the shards of each node, with those of one node adjacent. A removed node is found only if
// `includes_removed` and no present node has its name.
Result<Nodes> find_nodes(ClusterState& state,
                         const google::protobuf::RepeatedPtrField<std::string>& names,
                         bool includes_removed = false) {
  if (Result<> valid = validate_name_list({names.begin(), names.end()}); !valid) {
    return tl::unexpected(valid.error());
  }
  Nodes nodes;
  for (const std::string& name : names) {
    const size_t former_count = nodes.size();
    NodeState* removed_node = nullptr;
    for (NodeState& node : state.get_nodes()) {
      if (node.record.name() == name && !node.record.is_replaced()) {
        nodes.push_back(&node);
      } else if (node.record.name() == name && node.record.is_removed() &&
                 removed_node == nullptr) {
        removed_node = &node;
      }
    }
    if (nodes.size() == former_count && (!includes_removed || removed_node == nullptr)) {
      return make_error(ErrorCode::kNotFound, "node '{}' does not exist", name);
    }
    if (nodes.size() == former_count) {
      nodes.push_back(removed_node);
    }
  }
  return nodes;
}

// `get_usage` returns a node's use of `resource`, and the size of which that is a fraction.
Result<> check_drain_space(
    const ClusterState& state, const Nodes& nodes, std::string_view resource,
    absl::FunctionRef<std::pair<uint64_t, uint64_t>(const NodeState&)> get_usage) {
  std::map<std::string_view, uint64_t> remaining_hosts;  // The capacity of each.
  uint64_t used_bytes = 0;
  for (const NodeState& node : state.get_nodes()) {
    if (!node.is_up() || (node.is_faulty() && node.voter_count == 0)) {
      continue;
    }
    const auto [node_used_bytes, capacity_bytes] = get_usage(node);
    used_bytes += node_used_bytes;
    if (node.is_working() && !node.record.is_draining() && std::ranges::count(nodes, &node) == 0) {
      remaining_hosts[node.record.host()] += capacity_bytes;
    }
  }
  if (remaining_hosts.size() < kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the drain would leave {} hosts that are up, and three copies need {}",
                      remaining_hosts.size(), kReplicaCount);
  }
  const auto capacities = remaining_hosts | std::views::values;
  if (const double fraction =
          compute_highest_fraction(used_bytes, {capacities.begin(), capacities.end()});
      fraction > kMaxFractionAfterDrain) {
    return make_error(ErrorCode::kNoSpace,
                      "the drain would fill the remaining nodes to {:.0f}%, and the limit is "
                      "{:.0f}% (resource={} used_bytes={} remaining_host_count={}; a host holds at "
                      "most one copy of a group)",
                      100 * fraction, 100 * kMaxFractionAfterDrain, resource, used_bytes,
                      remaining_hosts.size());
  }
  return {};
}

Result<> check_drain(const ClusterState& state, const Nodes& nodes) {
  if (std::ranges::all_of(nodes, [](const NodeState* node) { return node->group_ids.empty(); })) {
    return {};
  }
  const auto get_data_usage = [](const NodeState& node) {
    return std::pair(node.statistics.used_bytes(), node.record.capacity_bytes());
  };
  const auto get_metadata_usage = [](const NodeState& node) {
    return std::pair(get_reserved_metadata_bytes(node),
                     get_metadata_limit_bytes(node, ResourceThreshold::kFull));
  };
  return check_drain_space(state, nodes, "data", get_data_usage).and_then([&] {
    return check_drain_space(state, nodes, "metadata", get_metadata_usage);
  });
}

// True if a voter and a spare that are both unusable may hold the only copies of an acknowledged
// write. A primary has every such write.
bool may_lack_secured_writes(const ClusterState& state, const GroupEntry& group,
                             const GroupHealth& health) {
  const auto is_unusable = [&](const proto::MemberRecord& member) {
    return !assess_member(state, group, member).is_working();
  };
  return !health.has_primary() &&
         (has_unusable_spare(state, group) || !list_lost_spare_ids(state, group).empty()) &&
         (std::ranges::any_of(group.record.voters(), is_unusable) ||
          std::ranges::any_of(group.record.retired(), is_unusable));
}

// A voter that lags may be waiting only for the removed node. Until the catalog's membership has
// committed, the group also needs a quorum of the last committed one, which has no replacement.
bool may_vote_after_removal(const ClusterState& state, const GroupEntry& group,
                            const MemberHealth& member) {
  return member.report != nullptr && state.get_node(member.report->member.node_id).is_working() &&
         member.report->is_verified && is_committed_voter(group, *member.report);
}

absl::btree_set<GroupId> list_all_group_ids(const NodeState& node) {
  absl::btree_set<GroupId> group_ids = node.group_ids;
  group_ids.insert(node.spare_group_ids.begin(), node.spare_group_ids.end());
  return group_ids;
}

// A removed store can never return, so each of its groups must be able to recover without it.
Result<> check_forced_removal(const ClusterState& state, const NodeState& node) {
  for (const GroupId id : list_all_group_ids(node)) {
    const GroupEntry& group = *state.find_group(id);
    const GroupHealth health = assess_group(state, group);
    const auto is_current = [&](const MemberHealth& voter) {
      return may_vote_after_removal(state, group, voter);
    };
    std::vector<MemberHealth> survivors;
    std::ranges::copy_if(health.voters, std::back_inserter(survivors), is_current);
    if (survivors.size() < 2 || std::ranges::none_of(survivors, [](const MemberHealth& member) {
          return member.report->is_complete;
        })) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "without node '{}', group {} of volume '{}' has fewer than two reachable "
                        "copies or no complete one; salvage and delete the volume first",
                        node.record.name(), id, group.volume->record.name());
    }
    if (may_lack_secured_writes(state, group, health)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "group {} of volume '{}' lacks a voter and its spare, so node '{}' may "
                        "have the last copy of acknowledged writes; start either of them, or "
                        "salvage and delete the volume first",
                        id, group.volume->record.name(), node.record.name());
    }
  }
  return {};
}

// A restored catalog lists no volume of which at most one copy has answered, and does not even
// notice one whose nodes are all silent.
Result<> check_unlisted_copies(const ClusterState& state, const NodeState& node) {
  const auto is_unregistered = [](const NodeState& other) {
    return other.presence.session_id == 0 && !other.record.is_replaced();
  };
  // Each copy of a group is on another host.
  std::set<std::string_view> hosts;
  int count = 0;
  for (const NodeState& other : state.get_nodes()) {
    if (is_unregistered(other)) {
      hosts.insert(other.record.host());
      ++count;
    }
  }
  if (is_unregistered(node) && hosts.size() >= kReplicaCount) {
    return make_error(ErrorCode::kUnavailable,
                      "node '{}' and {} others have not reported to this manager, and may hold "
                      "volumes that a catalog restore has lost; use --force if its disk is lost",
                      node.record.name(), count - 1);
  }
  return std::ranges::count(state.get_cluster_record().silent_node_ids(), node.record.id()) > 0
             ? check_merge_is_complete(state)
             : Result<>();
}

Result<> check_removal(const ClusterState& state, const NodeState& node, bool is_forced) {
  if (is_forced && node.is_out_of_service()) {
    if (Result<> allowed = check_forced_removal(state, node); !allowed) {
      return allowed;
    }
  } else if (!node.group_ids.empty() || !node.spare_group_ids.empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "node '{}' still holds copies of {} groups, and {} spares; {}", node.record.name(),
        node.group_ids.size(), node.spare_group_ids.size(),
        node.is_working()
            ? "drain it first"
            : "wait until they are rebuilt elsewhere, or use --force if its disk is lost");
  }
  if (!is_forced) {
    if (Result<> allowed = check_unlisted_copies(state, node); !allowed) {
      return allowed;
    }
  }
  // A second copy on a node that has not reported would let a merge recover their volume.
  const bool have_all_reported =
      std::ranges::all_of(state.get_nodes(), [&](const NodeState& other) {
        return other.record.is_replaced() ||
               (other.presence.session_id != 0 &&
                std::ranges::count(state.get_cluster_record().silent_node_ids(),
                                   other.record.id()) == 0);
      });
  if (!node.unknown_member_ids.empty() && !(is_forced && have_all_reported)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node '{}' holds {} replicas that the catalog does not know; {}",
                      node.record.name(), node.unknown_member_ids.size(),
                      have_all_reported
                          ? "too few copies of their volume remain, so --force discards them"
                          : "start or remove the nodes that may hold further copies");
  }
  return {};
}

Result<> check_change(const ClusterState& state, const Nodes& nodes,
                      const proto::ChangeNodes& request) {
  switch (request.action()) {
    case proto::ChangeNodes::RESUME:
    case proto::ChangeNodes::CONFIRM_MOVE:
      return {};
    case proto::ChangeNodes::DRAIN:
      return check_drain(state, nodes);
    case proto::ChangeNodes::START_MAINTENANCE:
      if (request.maintenance_seconds() == 0 ||
          std::cmp_greater(request.maintenance_seconds(), kMaxMaintenanceDuration.count())) {
        return make_error(ErrorCode::kInvalidArgument, "maintenance_seconds={} is not in 1..{}",
                          request.maintenance_seconds(), kMaxMaintenanceDuration.count());
      }
      return {};
    case proto::ChangeNodes::REMOVE:
      for (const NodeState* node : nodes) {
        if (Result<> allowed = check_removal(state, *node, request.force()); !allowed) {
          return allowed;
        }
      }
      return {};
    default:
      return make_error(ErrorCode::kUnsupportedVersion, "this manager does not know action={}",
                        static_cast<int>(request.action()));
  }
}

class ChangeNodeTask final : public AdminTask {
 public:
  ChangeNodeTask(const AdminContext& context, Nodes shards, const proto::AdminRequest& request)
      : AdminTask(context, shards.front()->record.name()),
        shards_(std::move(shards)),
        order_(copy_order_fields(request)),
        action_(request.change_nodes().action()),
        is_forced_(request.change_nodes().force()),
        maintenance_seconds_(static_cast<int64_t>(request.change_nodes().maintenance_seconds())) {}

  Outcome advance_task(bool is_expired) override {
    for (const NodeState* shard : shards_) {
      if (Result<> current = check_stamp(order_, shard->record.stamp(), "node", get_subject());
          !current && !is_recorded_) {
        return current;
      }
    }
    if (action_ == proto::ChangeNodes::REMOVE) {
      return advance_removal();
    }
    if (action_ == proto::ChangeNodes::CONFIRM_MOVE) {
      return context_.nodes.confirm_move(shards_);
    }
    if (!std::exchange(is_recorded_, true)) {
      change_shards([this](NodeState& shard) { record_mode(shard); });
    }
    uint32_t primary_count = 0;
    bool has_spare = false;
    for (const NodeState* shard : shards_) {
      primary_count += shard->is_up() ? shard->primary_count : 0;
      has_spare |= shard->is_up() && !shard->spare_group_ids.empty();
    }
    // The spare of a group without a quorum cannot move, and is no reason to fail.
    if (action_ != proto::ChangeNodes::START_MAINTENANCE ||
        (primary_count == 0 && (!has_spare || is_expired))) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format(
          "node '{}' is in maintenance, but still leads {} groups in which no other copy is ready",
          get_subject(), primary_count);
    });
  }

 private:
  // In one transaction.
  void change_shards(absl::FunctionRef<void(NodeState&)> change_shard) {
    state_.get_writer().reserve_changes(shards_.size());
    for (NodeState* shard : shards_) {
      change_shard(*shard);
    }
  }

  Outcome advance_removal() {
    const Instant now = context_.get_time();
    start_time_ = std::min(start_time_, now);
    Result<> result;
    for (const NodeState* shard : shards_) {
      if (Result<> allowed = check_removal(state_, *shard, is_forced_); !allowed) {
        return allowed;
      }
    }
    for (const NodeState* shard : shards_) {
      if (Result<> confirmed = confirm_survivors(*shard); !confirmed && result) {
        result = std::move(confirmed);
      }
    }
    if (!result && now - start_time_ < context_.links.get_timeout()) {
      return std::nullopt;
    }
    return result.map(
        [&] { change_shards([&](NodeState& shard) { context_.nodes.remove_node(shard); }); });
  }

  // A survivor that has just failed still counts in check_removal(), so each must answer first.
  Result<> confirm_survivors(const NodeState& shard) {
    Result<> result;
    for (const GroupId id : list_all_group_ids(shard)) {
      const GroupEntry& group = *state_.find_group(id);
      const GroupHealth health = assess_group(state_, group);
      const auto is_survivor = [&](int index) {
        return may_vote_after_removal(state_, group, health.voters[index]);
      };
      if (const auto cause = context_.links.find_unconfirmed_link(group, start_time_, is_survivor,
                                                                  /*includes_gateways=*/false);
          cause && result) {
        result = make_error(ErrorCode::kFailedPrecondition,
                            "without node '{}', group {} of volume '{}' has fewer than two "
                            "connected copies: {}",
                            get_subject(), id, group.volume->record.name(), *cause);
      }
    }
    return result;
  }

  void record_mode(NodeState& shard) {
    proto::NodeRecord& record = shard.record;
    if (action_ == proto::ChangeNodes::DRAIN) {
      record.set_is_draining(true);
      record.clear_is_drained_for_id();
      record.clear_maintenance_end_unix_seconds();  // It would defer the moves.
    } else if (action_ == proto::ChangeNodes::START_MAINTENANCE) {
      set_maintenance_end(context_, shard, context_.get_time() + 1s * maintenance_seconds_);
    } else {
      record.clear_is_draining();
      record.clear_maintenance_end_unix_seconds();
    }
    state_.get_writer().put_record(record);
  }

  Nodes shards_;  // Nodes are never erased.
  proto::AdminRequest order_;
  Action action_;
  bool is_forced_;
  int64_t maintenance_seconds_;
  bool is_recorded_ = false;
  Instant start_time_ = Instant::max();
};

}  // namespace

Result<AdminTasks> plan_node_change(const AdminContext& context,
                                    const proto::AdminRequest& request) {
  const proto::ChangeNodes& change = request.change_nodes();
  const bool is_removal = change.action() == proto::ChangeNodes::REMOVE;
  return find_nodes(context.state, change.names(), is_removal).and_then([&](const Nodes& nodes) {
    return check_change(context.state, nodes, change).map([&] {
      AdminTasks tasks;
      for (auto first = nodes.begin(); first != nodes.end();) {
        const auto end = std::find_if(first, nodes.end(), [&](const NodeState* shard) {
          return shard->record.name() != (*first)->record.name();
        });
        tasks.push_back(std::make_unique<ChangeNodeTask>(context, Nodes(first, end), request));
        first = end;
      }
      return tasks;
    });
  });
}

Result<AdminTasks> plan_stop_check(const AdminContext& context,
                                   const proto::CheckNodeStop& request) {
  return find_nodes(context.state, request.names()).map([&](const Nodes& nodes) {
    AdminTasks tasks;
    tasks.push_back(std::make_unique<StopCheckTask>(
        context, format_name_list({request.names().begin(), request.names().end()}), nodes));
    return tasks;
  });
}

std::string_view get_node_mode(const NodeState& node) {
  if (node.record.is_draining()) {
    return node.group_ids.empty() && node.spare_group_ids.empty() ? "drained" : "draining";
  }
  return node.is_in_maintenance() ? "maintenance" : "active";
}

}  // namespace steadydisk
