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
  using Table = std::vector<RangeLock*>;

  // Unless the lock is granted at once, `on_grant` runs in the destructor of its last blocker. It
  // must not construct or destroy a lock.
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
};

}  // namespace steadydisk
