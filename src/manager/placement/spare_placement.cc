#include "manager/placement/spare_placement.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <string>

#include "manager/placement/placement.h"

namespace steadydisk {
namespace {

constexpr size_t kCandidateCount = 8;
// If the spare may share a rack, the search for another rack ends after this many nodes.
constexpr size_t kMaxSearchLength = 64;

// Steps of this size visit every node once, and the golden ratio spreads the first few evenly over
// the ids. Neighboring ids usually share a rack.
size_t get_search_stride(size_t node_count) {
  auto stride = static_cast<size_t>(static_cast<double>(node_count) / std::numbers::phi);
  while (std::gcd(stride, node_count) != 1) {
    ++stride;
  }
  return stride;
}

bool has_voters_in_three_racks(const std::deque<NodeState>& nodes,
                               const proto::GroupRecord& group) {
  const auto get_rack = [&](const proto::MemberRecord& voter) -> const std::string& {
    return nodes[voter.node_id() - 1].record.rack();
  };
  return std::ranges::all_of(group.voters(), [&](const proto::MemberRecord& voter) {
    return get_rack(voter).empty() ||
           std::ranges::count(group.voters(), get_rack(voter), get_rack) == 1;
  });
}

bool shares_voter_host(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                       const NodeState& node) {
  return std::ranges::any_of(group.voters(), [&](const proto::MemberRecord& voter) {
    return nodes[voter.node_id() - 1].record.host() == node.record.host();
  });
}

}  // namespace

bool can_accept_spare(const NodeState& node) {
  return node.is_working() && !node.is_late && !node.is_slow && !node.is_leaving() &&
         !node.statistics.is_full() && count_free_copies(node) > 0;
}

bool shares_voter_rack(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                       const NodeState& node) {
  return !node.record.rack().empty() &&
         std::ranges::any_of(group.voters(), [&](const proto::MemberRecord& voter) {
           return nodes[voter.node_id() - 1].record.rack() == node.record.rack();
         });
}

bool shares_failure_domain(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                           const NodeState& node) {
  return (shares_voter_rack(nodes, group, node) && has_voters_in_three_racks(nodes, group)) ||
         shares_voter_host(nodes, group, node);
}

NodeId choose_spare_node(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                         absl::FunctionRef<bool(const NodeState&)> is_allowed) {
  const size_t stride = get_search_stride(nodes.size());
  NodeId best_id = 0;
  std::pair<bool, uint32_t> best_rank;
  size_t candidate_count = 0;
  for (size_t step = 1; step < nodes.size() && candidate_count < kCandidateCount &&
                        (best_id == 0 || step <= kMaxSearchLength);
       ++step) {
    const NodeState& node = nodes[(group.voters(0).node_id() - 1 + step * stride) % nodes.size()];
    if (shares_failure_domain(nodes, group, node) || !can_accept_spare(node) || !is_allowed(node)) {
      continue;
    }
    const std::pair rank(shares_voter_rack(nodes, group, node), node.spare_count);
    candidate_count += rank.first ? 0 : 1;
    if (best_id == 0 || rank < best_rank) {
      best_id = node.record.id();
      best_rank = rank;
    }
  }
  return best_id;
}

}  // namespace steadydisk
