#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>

#include "client/node_pool.h"

namespace steadydisk {

// Limits the bytes of large writes in flight to each primary, because a small write cannot
// overtake them on the connection or in the device. The limit is low only while the gateway has
// small writes.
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

  void record_small_write();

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
  Instant contention_end_time_;
};

}  // namespace steadydisk
