#include "manager/placement/placement.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "group/replica_cost.h"
#include "manager/state/node_space.h"

namespace steadydisk {
namespace {

constexpr size_t kNewGroupSampleSize = 8;
// A large cluster rebuilds about one copy on each node, so few nodes have none at the end.
constexpr size_t kRebuildSampleSize = 16;
// How many nodes are examined for one that is faster or has more space.
constexpr size_t kMaxSearchLength = 64;
constexpr int kNearlyFullPenalty = 4;
constexpr int kSharedRackPenalty = 2;
constexpr double kNearlyFullFraction = 0.85;
constexpr uint64_t kRebuildMarginPercent = 1;
// Of the limits of metadata and memory. The margin is wider, because a copy's cost there is
// unknown.
constexpr double kMaxAccountFractionForRebuild = 0.95;
// A node that is fuller by 10% of its capacity ranks like one with 40% more members.
constexpr double kUsedFractionWeight = 4;
// The node with the most incoming bytes ends a rebuild. One with 25% more than the mean ranks like
// a full node, so even an empty node receives little more than the others.
constexpr double kIncomingBytesWeight = 4 * kUsedFractionWeight;
// Avoiding a slow node forgoes its capacity, so only a node with more to spare is preferred to it.
constexpr double kLowUsageFraction = 0.5;

// The used fraction once the node's members are fully written.
double get_projected_fraction(const NodeState& node) {
  return std::max(
      node.get_used_fraction(node.incoming_bytes),
      static_cast<double>(node.expected_bytes) / static_cast<double>(node.record.capacity_bytes()));
}

// The number of empty replicas that would take the node to kMaxCopiesPerNode, or its metadata or
// memory to `max_fraction` of the limit. A node of version 1 reports neither limit.
int64_t count_free_copies(const NodeState& node, uint64_t metadata_bytes, double max_fraction) {
  const int64_t member_count = int64_t{node.voter_count} + node.spare_count;
  int64_t count = kMaxCopiesPerNode - member_count;
  const auto apply_limit = [&](uint64_t used_bytes, uint64_t limit_bytes, uint64_t replica_bytes) {
    if (limit_bytes != 0) {
      const auto max_bytes = static_cast<uint64_t>(max_fraction * static_cast<double>(limit_bytes));
      const uint64_t free_bytes = max_bytes - std::min(max_bytes, used_bytes);
      count = std::min(count, static_cast<int64_t>(free_bytes / replica_bytes));
    }
  };
  const proto::NodeStatistics& statistics = node.statistics;
  apply_limit(metadata_bytes, statistics.metadata_limit_bytes(),
              kReplicaMetadataBytes + get_max_history_bytes(0));
  apply_limit(statistics.memory_bytes() + count_uncreated_members(node) * kReplicaMemoryBytes,
              statistics.memory_limit_bytes(), kReplicaMemoryBytes);
  return std::max<int64_t>(count, 0);
}

bool is_nearly_full(const NodeState& node, const PlacementRequest& request) {
  return node.statistics.is_full() ||
         node.get_used_fraction(node.incoming_bytes + request.copy_bytes) > kNearlyFullFraction;
}

// An earlier release can have left a reservation above the limit, which must not stop rebuilds.
// Such a node is judged by its report, so it receives the next copy only once that is current.
// check_deletion_space() keeps its snapshots from growing. A copy that has yet to receive its
// history, or a deletion, keeps its reservation.
uint64_t get_rebuild_metadata_bytes(const NodeState& node) {
  const uint64_t reserved_bytes = get_reserved_metadata_bytes(node);
  const bool is_overcommitted =
      reserved_bytes > get_metadata_limit_bytes(node, ResourceThreshold::kCritical);
  return is_overcommitted && node.statistics.metadata_limit_bytes() != 0 &&
                 count_uncreated_members(node) == 0
             ? std::min(reserved_bytes,
                        node.statistics.metadata_bytes() + node.pending_history_bytes)
             : reserved_bytes;
}

bool has_capacity_for_copy(const NodeState& node, const PlacementRequest& request) {
  const proto::NodeStatistics& statistics = node.statistics;
  const uint64_t final_bytes = statistics.used_bytes() + node.incoming_bytes + request.copy_bytes;
  const uint64_t margin_bytes = get_rebuild_margin_bytes(node);
  const bool is_new_group = request.metadata_bytes == 0 && request.copy_bytes == 0;
  if (is_new_group) {
    return !statistics.is_full();  // check_capacity() has admitted its metadata.
  }
  const ResourceThreshold threshold =
      request.is_second_copy ? ResourceThreshold::kCritical : ResourceThreshold::kFull;
  const uint64_t metadata_bytes = get_rebuild_metadata_bytes(node);
  if (metadata_bytes + request.metadata_bytes > get_metadata_limit_bytes(node, threshold)) {
    return false;
  }
  if (request.is_second_copy) {
    return request.copy_bytes == 0 ? !statistics.is_full()
                                   : final_bytes <= statistics.write_limit_bytes() + margin_bytes;
  }
  return !statistics.is_full() &&
         !(request.replaces_rack && request.copy_bytes > 0 && is_nearly_full(node, request)) &&
         count_free_copies(node, metadata_bytes, kMaxAccountFractionForRebuild) > 0 &&
         (request.copy_bytes == 0 || final_bytes + (request.may_use_margin ? 0 : margin_bytes) <=
                                         statistics.write_limit_bytes());
}

}  // namespace

int64_t count_free_copies(const NodeState& node) {
  return count_free_copies(node, get_reserved_metadata_bytes(node), kNearlyFullFraction);
}

uint64_t get_rebuild_margin_bytes(const NodeState& node) {
  return node.record.capacity_bytes() * kRebuildMarginPercent / 100;
}

bool Placement::is_eligible(const NodeState& node, const PlacementRequest& request) const {
  return node.is_working() && has_capacity_for_copy(node, request) &&
         std::ranges::count(request.excluded_node_ids, node.record.id()) == 0 &&
         std::ranges::none_of(request.peer_node_ids, [&](NodeId peer_id) {
           return get_node(peer_id).record.host() == node.record.host();
         });
}

bool Placement::shares_rack(const NodeState& node, const PlacementRequest& request) const {
  return !node.record.rack().empty() && std::ranges::any_of(request.peer_node_ids, [&](NodeId id) {
    return get_node(id).record.rack() == node.record.rack();
  });
}

// Only the nodes with the lowest penalty are candidates. Each cause outweighs all those after it.
int Placement::get_penalty(const NodeState& node, const PlacementRequest& request) const {
  // A rebuild writes at once, so for it a slow device matters until the nodes are nearly full.
  const bool is_space_scarce =
      request.copy_bytes == 0 && get_projected_fraction(node) > kLowUsageFraction;
  return (count_free_copies(node) == 0 ? 32 : 0) + (node.is_late ? 16 : 0) +
         (node.is_leaving() ? 8 : 0) + (shares_rack(node, request) ? kSharedRackPenalty : 0) +
         (is_nearly_full(node, request) ? kNearlyFullPenalty
                                        : int{node.is_slow || is_space_scarce});
}

Placement::Sample Placement::sample_candidates(const PlacementRequest& request,
                                               bool may_leave_set) {
  if (shuffled_node_ids_.size() < nodes_.size()) {
    update_sets();
  }
  while (shuffled_node_ids_.size() < nodes_.size()) {
    shuffled_node_ids_.push_back(shuffled_node_ids_.size() + 1);
  }
  const size_t sample_size = request.copy_bytes == 0 ? kNewGroupSampleSize : kRebuildSampleSize;
  Sample sample;
  auto& [candidates, lowest_penalty, has_skipped_nodes] = sample;
  size_t search_length = 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    std::swap(shuffled_node_ids_[index],
              shuffled_node_ids_[index + random_.draw_below(nodes_.size() - index)]);
    if (!may_leave_set && !sets_.is_in_set(shuffled_node_ids_[index], request.peer_node_ids)) {
      has_skipped_nodes = true;
      continue;
    }
    ++search_length;
    const NodeState& node = get_node(shuffled_node_ids_[index]);
    if (!is_eligible(node, request)) {
      continue;
    }
    const int penalty = get_penalty(node, request);
    if (penalty < lowest_penalty) {
      lowest_penalty = penalty;
      candidates.clear();
    }
    // When every choice is nearly full, a sample could miss the only nodes with headroom.
    if (penalty == lowest_penalty &&
        (candidates.size() < sample_size || is_nearly_full(node, request))) {
      candidates.push_back(&node);
    }
    const bool can_stop_search =
        lowest_penalty == 0 ||
        ((lowest_penalty < kSharedRackPenalty || lowest_penalty == kNearlyFullPenalty) &&
         search_length > kMaxSearchLength);
    if (can_stop_search && candidates.size() >= sample_size) {
      break;
    }
  }
  return sample;
}

NodeId Placement::choose_node(const PlacementRequest& request) {
  Sample sample = sample_candidates(request, /*may_leave_set=*/false);
  // The set matters less than racks, health and space.
  if (sample.has_skipped_nodes && sample.penalty >= kSharedRackPenalty) {
    if (Sample other = sample_candidates(request, /*may_leave_set=*/true);
        other.penalty < sample.penalty) {
      sample = std::move(other);
    }
  }
  const std::vector<const NodeState*>& candidates = sample.candidates;
  double total_capacity = 0;
  double total_count = 1;
  double total_expected_bytes = 1;
  double total_incoming_bytes = 1;
  for (const NodeState* node : candidates) {
    total_capacity += static_cast<double>(node->record.capacity_bytes());
    total_count += node->voter_count;
    total_expected_bytes += static_cast<double>(node->expected_bytes);
    total_incoming_bytes += static_cast<double>(node->incoming_bytes + request.copy_bytes);
  }
  // Among nearly full nodes, space matters more than the time to rebuild.
  const double load_per_incoming_byte =
      request.copy_bytes == 0 || (sample.penalty & kNearlyFullPenalty) != 0
          ? 0
          : kIncomingBytesWeight * static_cast<double>(candidates.size()) / total_incoming_bytes;
  // Used bytes do not grow while a batch of volumes is placed, so the emptiest node would receive
  // too many. They decide only if the volumes cannot all be fully written.
  const bool is_overcommitted = total_expected_bytes > total_capacity;
  NodeId best_id = 0;
  double best_load = std::numeric_limits<double>::infinity();
  for (const NodeState* node : candidates) {
    // Noise of up to two members keeps equally loaded nodes from forming fixed triples.
    const double count = node->voter_count + static_cast<double>(random_.draw_below(200)) / 100;
    const double share =
        (count / total_count + static_cast<double>(node->expected_bytes) / total_expected_bytes) /
        2;
    const double load =
        share * total_capacity / static_cast<double>(node->record.capacity_bytes()) +
        kUsedFractionWeight * (is_overcommitted ? node->get_used_fraction(node->incoming_bytes)
                                                : get_projected_fraction(*node)) +
        load_per_incoming_byte * static_cast<double>(node->incoming_bytes);
    if (load < best_load) {
      best_load = load;
      best_id = node->record.id();
    }
  }
  return best_id;
}

Result<> Placement::check_capacity(uint32_t group_count) {
  std::map<std::string_view, int64_t> copy_counts_by_host;  // At most one copy of each group.
  const int64_t required_count = int64_t{kReplicaCount} * group_count;
  int64_t free_count = 0;
  for (const NodeState& node : nodes_) {
    if (is_eligible(node, {})) {
      int64_t& host_count = copy_counts_by_host[node.record.host()];
      const int64_t count = std::min(count_free_copies(node), group_count - host_count);
      host_count += count;
      free_count += count;
    }
    if (free_count >= required_count) {
      return {};
    }
  }
  if (copy_counts_by_host.size() < kReplicaCount) {
    return choose_group_nodes().map([](const std::vector<NodeId>&) {});
  }
  return make_error(ErrorCode::kNoSpace,
                    "group_count={} needs {} copies, but the nodes have space for {} more within "
                    "their metadata, their memory and the limit of {} copies each",
                    group_count, required_count, free_count, kMaxCopiesPerNode);
}

Result<std::vector<NodeId>> Placement::choose_group_nodes(std::vector<NodeId> excluded_node_ids) {
  PlacementRequest request{.excluded_node_ids = std::move(excluded_node_ids)};
  std::vector<NodeId>& node_ids = request.peer_node_ids;
  while (node_ids.size() < kReplicaCount) {
    const NodeId id = choose_node(request);
    if (id == 0) {
      const bool is_any_full = std::ranges::any_of(
          nodes_, [](const NodeState& node) { return node.is_up() && node.statistics.is_full(); });
      return make_error(is_any_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                        "a new volume needs {} hosts that are up and have free space, and the "
                        "cluster has {}",
                        kReplicaCount, node_ids.size());
    }
    node_ids.push_back(id);
  }
  std::iter_swap(node_ids.begin(), std::ranges::min_element(node_ids, {}, [&](NodeId id) {
                   const NodeState& node = get_node(id);
                   return std::pair(node.is_slow || node.is_late || node.is_leaving(),
                                    node.preferred_primary_count);
                 }));
  return node_ids;
}

}  // namespace steadydisk
