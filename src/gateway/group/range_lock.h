#pragma once

#include <cstdint>
#include <vector>

#include "base/callback.h"
#include "group/types.h"

namespace steadydisk {

// An exclusive lock on blocks of one group, released on destruction. Overlapping locks are granted
// in the order of their construction. The volume's window keeps the table short.
class RangeLock {
 public:
  class Table {
   public:
    // In the order of their construction.
    const std::vector<RangeLock*>& get_locks() const { return locks_; }
    // Call after destroying locks. Runs `on_grant` of each lock that has lost its last blocker.
    void notify_granted_locks();

   private:
    friend class RangeLock;

    std::vector<RangeLock*> locks_;
    bool has_pending_grant_ = false;
  };

  // Unless the lock is granted at once, `on_grant` runs in Table::notify_granted_locks(). It must
  // not construct or destroy a lock.
  RangeLock(Table& table, BlockRange blocks, Callback<> on_grant);
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;
  ~RangeLock();

  bool is_granted() const { return blocker_count_ == 0; }
  // How many earlier locks overlap `blocks`.
  uint32_t count_earlier_locks(BlockRange blocks) const;

 private:
  Table& table_;
  BlockRange blocks_;
  Callback<> on_grant_;
  uint32_t blocker_count_ = 0;
  bool is_grant_pending_ = false;
};

}  // namespace steadydisk
