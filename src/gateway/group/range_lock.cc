#include "gateway/group/range_lock.h"

#include <algorithm>

namespace steadydisk {

RangeLock::RangeLock(Table& table, BlockRange blocks, Callback<> on_grant)
    : table_(table), blocks_(blocks), on_grant_(std::move(on_grant)) {
  blocker_count_ = count_earlier_locks(blocks);
  table_.push_back(this);
}

uint32_t RangeLock::count_earlier_locks(BlockRange blocks) const {
  uint32_t count = 0;
  for (auto earlier = table_.begin(); earlier != table_.end() && *earlier != this; ++earlier) {
    count += (*earlier)->blocks_.overlaps(blocks) ? 1 : 0;
  }
  return count;
}

RangeLock::~RangeLock() {
  for (auto later = table_.erase(std::ranges::find(table_, this)); later != table_.end(); ++later) {
    if ((*later)->blocks_.overlaps(blocks_) && --(*later)->blocker_count_ == 0) {
      (*later)->on_grant_();
    }
  }
}

}  // namespace steadydisk
