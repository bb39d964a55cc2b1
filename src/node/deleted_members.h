#pragma once

#include <absl/container/btree_set.h>

#include "group/types.h"

namespace steadydisk {

// The members that a delayed command must not create again, in bounded memory. Ids ascend with
// time, so every id up to the highest evicted one counts as deleted: kMaxCount later members have
// been created and deleted on this node since it was assigned.
class DeletedMembers {
 public:
  static constexpr size_t kMaxCount = 65536;

  bool contains_member(MemberId member_id) const {
    return member_id <= highest_evicted_id_ || member_ids_.contains(member_id);
  }
  size_t size() const { return member_ids_.size(); }

  void add_member(MemberId member_id) {
    if (member_id > highest_evicted_id_) {
      member_ids_.insert(member_id);
    }
    if (member_ids_.size() > kMaxCount) {
      highest_evicted_id_ = *member_ids_.begin();
      member_ids_.erase(member_ids_.begin());
    }
  }

 private:
  absl::btree_set<MemberId> member_ids_;
  MemberId highest_evicted_id_ = 0;
};

}  // namespace steadydisk
