#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <optional>

#include "client/node_pool.h"
#include "sched/congestion_window.h"

namespace steadydisk {

inline constexpr size_t kMaxPieceBytes = size_t{kMaxTransferBlocks} * kBlockSize;

// Limits the queue that large requests build on the way to each primary, because a small request
// cannot overtake them on the connection or in the device. While this or another gateway has
// latency-sensitive requests, the pieces are small and evenly spaced, and only as many are in
// flight as the network's own delay holds. See journal/fairness.md.
class BulkLimiter {
  struct NodeBudget;

 public:
  // Reads and writes have separate budgets, since they differ in direction and in latency.
  struct Path {
    NodeId node_id;
    bool is_write;

    auto operator<=>(const Path&) const = default;
  };

  // A share of one node's budget, or a position in its FIFO queue. Released on destruction.
  class Permit {
   public:
    // `on_grant` runs later, and only if the permit is not granted at once.
    Permit(BulkLimiter& limiter, Path path, size_t size, Callback<> on_grant);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    bool is_granted() const { return generation_ != 0; }
    // Call when the piece has succeeded, so that its latency adjusts the budget.
    void record_completion();

   private:
    friend class BulkLimiter;

    BulkLimiter& limiter_;
    NodeBudget& budget_;
    size_t size_;
    Callback<> on_grant_;
    uint64_t generation_ = 0;
    Instant grant_time_;
    std::list<Permit*>::iterator queue_position_;
  };

  explicit BulkLimiter(NodePool& pool) : pool_(pool) {}

  // Call for each latency-sensitive request of this gateway.
  void record_sensitive_request(Instant now);
  bool is_contended() const { return pool_.get_contention().is_contended(pool_.get_time()); }
  // The most data that one piece of a large request should have now.
  size_t get_piece_bytes() const;
  // How many pieces of one group should hold or await a permit now.
  uint32_t get_group_piece_limit(Path path) const;

 private:
  struct NodeBudget {
    NodeBudget(BulkLimiter& limiter, Path path);

    // How many pieces may be in flight under contention.
    size_t get_piece_limit() const;

    Duration piece_interval;
    CongestionWindow window;
    size_t used_bytes = 0;
    uint64_t generation = 1;  // Only permits of this generation count in `used_bytes`.
    Instant last_grant_time;
    std::optional<Instant> reserved_time;  // Of the next piece, in the gateway's own schedule.
    std::list<Permit*> queue;
    Deadline deadline;
  };

  Instant get_next_grant_time(const NodeBudget& budget) const;
  Duration get_gateway_interval(Instant now) const;
  bool try_grant(Permit& permit);
  void grant_queued_permits(NodeBudget& budget);

  NodePool& pool_;
  std::map<Path, NodeBudget> budgets_;
  Instant next_reservation_time_;
  // Sensitive requests in the current and in the previous counting period.
  Instant period_end_time_;
  int64_t request_count_ = 0;
  int64_t previous_request_count_ = 0;
};

}  // namespace steadydisk
