#include "manager/placement/spare_placement.h"

#include <numbers>
#include <numeric>

#include "manager/placement/placement.h"

namespace steadydisk {
namespace {

constexpr size_t kCandidateCount = 8;
// The search for a fourth rack ends after this many nodes.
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

}  // namespace

bool can_accept_spare(const NodeState& node) {
  return node.is_working() && !node.is_late && !node.is_slow && !node.is_leaving() &&
         !node.statistics.is_full() && count_free_copies(node) > 0;
}

bool shares_voter_host(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                       const NodeState& node) {
  return std::ranges::any_of(group.voters(), [&](const proto::MemberRecord& voter) {
    return nodes[voter.node_id() - 1].record.host() == node.record.host();
  });
}

RackOverlap get_rack_overlap(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                             const NodeState& node) {
  RackOverlap overlap = RackOverlap::kNone;
  for (const proto::MemberRecord& voter : group.voters()) {
    if (const NodeState& peer = nodes[voter.node_id() - 1];
        !node.record.rack().empty() && peer.record.rack() == node.record.rack()) {
      overlap = std::max(overlap, peer.is_slow ? RackOverlap::kSlowVoter : RackOverlap::kFastVoter);
    }
  }
  return overlap;
}

NodeId choose_spare_node(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                         absl::FunctionRef<bool(const NodeState&)> is_allowed) {
  const size_t stride = get_search_stride(nodes.size());
  NodeId best_id = 0;
  std::pair<RackOverlap, uint32_t> best_rank;
  size_t candidate_count = 0;
  for (size_t step = 1; step < nodes.size() && candidate_count < kCandidateCount &&
                        (best_id == 0 || step <= kMaxSearchLength);
       ++step) {
    const NodeState& node = nodes[(group.voters(0).node_id() - 1 + step * stride) % nodes.size()];
    if (!can_accept_spare(node) || !is_allowed(node) || shares_voter_host(nodes, group, node)) {
      continue;
    }
    const std::pair rank(get_rack_overlap(nodes, group, node), node.spare_count);
    candidate_count += rank.first == RackOverlap::kNone ? 1 : 0;
    if (best_id == 0 || rank < best_rank) {
      best_id = node.record.id();
      best_rank = rank;
    }
  }
  return best_id;
}

}  // namespace steadydisk
