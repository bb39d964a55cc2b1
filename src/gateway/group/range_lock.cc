#include "gateway/group/range_lock.h"

#include <algorithm>
#include <utility>

namespace steadydisk {

RangeLock::RangeLock(Table& table, BlockRange blocks, Callback<> on_grant)
    : table_(table), blocks_(blocks), on_grant_(std::move(on_grant)) {
  blocker_count_ = count_earlier_locks(blocks);
  table_.locks_.push_back(this);
}

uint32_t RangeLock::count_earlier_locks(BlockRange blocks) const {
  uint32_t count = 0;
  for (const RangeLock* earlier : table_.locks_) {
    if (earlier == this) {
      break;
    }
    count += earlier->blocks_.overlaps(blocks) ? 1 : 0;
  }
  return count;
}

RangeLock::~RangeLock() {
  std::vector<RangeLock*>& locks = table_.locks_;
  for (auto later = locks.erase(std::ranges::find(locks, this)); later != locks.end(); ++later) {
    if ((*later)->blocks_.overlaps(blocks_) && --(*later)->blocker_count_ == 0) {
      table_.has_pending_grant_ = (*later)->is_grant_pending_ = true;
    }
  }
}

void RangeLock::Table::notify_granted_locks() {
  if (!std::exchange(has_pending_grant_, false)) {
    return;
  }
  for (RangeLock* lock : locks_) {
    if (std::exchange(lock->is_grant_pending_, false)) {
      lock->on_grant_();
    }
  }
}

}  // namespace steadydisk
