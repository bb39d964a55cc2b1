#pragma once

#include <map>
#include <vector>

#include "manager/repair/group_reconciler.h"

namespace steadydisk {

// Moves healthy copies: off draining nodes and those that stay slow, out of a rack that holds
// another copy, from fuller nodes to emptier ones, and in a lightly filled cluster to nodes with
// few copies. A move is an ordinary replacement, so the nodes pace it and the original stays until
// three copies are complete. See journal/placement.md.
class CopyBalancer {
 public:
  CopyBalancer(const LeaderContext& context, MembershipPlanner& planner,
               GroupReconciler& reconciler, const FailureDetector& detector);

 private:
  struct Move {
    GroupId group_id;
    Member original;
    NodeId target_id;
    uint64_t size_bytes;
  };
  // A node as it will be when the moves in flight have ended.
  struct NodeLoad {
    const NodeState* node = nullptr;
    double used_fraction = 0;
    size_t move_count = 0;
    uint64_t incoming_move_bytes = 0;

    bool is_busy() const;
    double get_fraction(uint64_t size_bytes) const {
      return static_cast<double>(size_bytes) / static_cast<double>(node->record.capacity_bytes());
    }
  };
  enum class Reason : uint8_t { kDrain, kSlowNode, kSharedRack, kImbalance, kCopyCount };

  void run_tick();
  void forget_finished_moves();
  void compute_loads();
  bool is_stable(const NodeState& node) const;
  void start_rack_moves();
  void start_count_moves();
  // Like start_moves(), but a source without a target is not examined again for some time.
  void start_optional_moves(NodeLoad& source, Reason reason);
  // The number of voters that is proportional to the node's capacity.
  double get_even_copy_count(const NodeState& node) const;
  bool has_few_copies(const NodeState& node) const;
  // Null if no node should lose its copies.
  NodeLoad* choose_slow_source();
  void account_move(const Move& move);
  // Returns false if no group that it examined had a target, not even a busy one.
  bool start_moves(NodeLoad& source, Reason reason);
  // Returns a busy node if the move should wait for it.
  NodeLoad* choose_target(const NodeLoad& source, const PlacementRequest& request, Reason reason,
                          bool is_in_set);

  const LeaderContext& context_;
  MembershipPlanner& planner_;
  GroupReconciler& reconciler_;
  const FailureDetector& detector_;
  std::vector<Move> moves_;  // Started by this leader, until the original is deleted.
  std::map<std::pair<NodeId, Reason>, Instant> retry_times_;
  size_t rack_cursor_ = 0;
  Timer timer_;

  // Valid during one tick.
  std::vector<NodeLoad> loads_;     // By node id - 1.
  std::vector<NodeLoad*> targets_;  // Ascending by used_fraction at the start of the tick.
  double mean_fraction_ = 0;
  double tolerance_ = 0;
  double copies_per_byte_ = 0;
  int remaining_check_count_ = 0;
  bool has_absent_node_ = false;
  bool has_nearly_full_node_ = false;
};

}  // namespace steadydisk
