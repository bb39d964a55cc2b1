#include "gateway/range_lock.h"

#include <algorithm>

namespace steadydisk {

RangeLock::RangeLock(Table& table, BlockRange blocks, Callback<> on_grant)
    : table_(table), blocks_(blocks), on_grant_(std::move(on_grant)) {
  for (const RangeLock* earlier : table_) {
    blocker_count_ += earlier->blocks_.overlaps(blocks) ? 1 : 0;
  }
  table_.push_back(this);
}

RangeLock::~RangeLock() {
  for (auto later = table_.erase(std::ranges::find(table_, this)); later != table_.end(); ++later) {
    if ((*later)->blocks_.overlaps(blocks_) && --(*later)->blocker_count_ == 0) {
      (*later)->on_grant_();
    }
  }
}

}  // namespace steadydisk
