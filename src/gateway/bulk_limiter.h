#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>

#include "client/node_pool.h"

namespace steadydisk {

inline constexpr size_t kMaxPieceBytes = size_t{kMaxTransferBlocks} * kBlockSize;

// Limits the bytes of large requests in flight to each primary, because a small request cannot
// overtake them on the connection or in the device. The limit is low only while this or another
// gateway has latency-sensitive requests. See journal/fairness.md.
class BulkLimiter {
  struct NodeBudget;

 public:
  // A share of one node's budget, or a position in its FIFO queue. Released on destruction.
  class Permit {
   public:
    // `on_grant` runs later, and only if the permit is not granted at once.
    Permit(BulkLimiter& limiter, NodeId node_id, size_t size, Callback<> on_grant);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    bool is_granted() const { return generation_ != 0; }

   private:
    friend class BulkLimiter;

    NodeBudget& budget_;
    size_t size_;
    Callback<> on_grant_;
    uint64_t generation_ = 0;
    std::list<Permit*>::iterator queue_position_;
  };

  explicit BulkLimiter(NodePool& pool) : pool_(pool) {}

  bool is_contended() const { return pool_.get_contention().is_contended(pool_.get_time()); }
  // The most data that one piece of a large request should have now.
  size_t get_piece_bytes() const;
  // How many pieces of one group should hold or await a permit now.
  uint32_t get_group_piece_limit() const { return is_contended() ? 2 : 16; }

 private:
  struct NodeBudget {
    explicit NodeBudget(BulkLimiter& limiter);

    size_t used_bytes = 0;
    uint64_t generation = 1;  // Only permits of this generation count in `used_bytes`.
    Instant last_grant_time;
    std::list<Permit*> queue;
    Deadline deadline;
  };

  bool try_grant(Permit& permit);
  void grant_queued_permits(NodeBudget& budget);

  NodePool& pool_;
  std::map<NodeId, NodeBudget> budgets_;
};

}  // namespace steadydisk
