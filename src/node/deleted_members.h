#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>

#include "group/types.h"

namespace steadydisk {

// The members that a delayed command must not create again. It has the last kMaxCount deletions,
// and the highest evicted id in each block of ids. The ids of a block come from one leadership and
// ascend with time, so the lower ones were assigned before those kMaxCount deletions, and count as
// deleted. After a catalog restore, a later leadership can use a lower block.
class DeletedMembers {
 public:
  static constexpr size_t kMaxCount = 65536;

  bool contains_member(MemberId member_id) const {
    const auto evicted = highest_evicted_ids_.find(member_id / kIdsPerBlock);
    return member_ids_.contains(member_id) ||
           (evicted != highest_evicted_ids_.end() && member_id <= evicted->second);
  }
  size_t size() const { return member_ids_.size(); }
  MemberId get_highest_id() const { return highest_id_; }

  void add_member(MemberId member_id) {
    if (contains_member(member_id)) {
      return;
    }
    highest_id_ = std::max(highest_id_, member_id);
    member_ids_.insert(member_id);
    deletion_order_.push_back(member_id);
    if (member_ids_.size() > kMaxCount) {
      const MemberId id = deletion_order_.front();
      deletion_order_.pop_front();
      member_ids_.erase(id);
      MemberId& highest_id = highest_evicted_ids_[id / kIdsPerBlock];
      highest_id = std::max(highest_id, id);
    }
  }

 private:
  // A leadership starts at one of 2^40 random ids, so two share a block with a probability of
  // 2^-20.
  static constexpr MemberId kIdsPerBlock = MemberId{1} << 20;

  absl::btree_set<MemberId> member_ids_;
  std::deque<MemberId> deletion_order_;                      // Of `member_ids_`, oldest first.
  absl::btree_map<uint64_t, MemberId> highest_evicted_ids_;  // By block.
  MemberId highest_id_ = 0;
};

}  // namespace steadydisk
