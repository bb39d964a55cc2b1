#pragma once

#include <cstdint>

#include "group/group_state.h"

namespace steadydisk {

// What a member's reverts may add beyond find_revert_limit(), so that a small one finishes. It
// outlives the member's terms, since the manager keeps handing a paused revert to other voters.
class RevertBudget {
 public:
  // Releases what an ended or replaced revert has used.
  void track_revert(const GroupHead& head);
  // `capacity_bytes` is that of the store, and `group_count` that of the volume.
  bool has_space(uint64_t size_bytes, uint64_t capacity_bytes, uint32_t group_count) const;
  void add_used_bytes(uint64_t size_bytes) { used_bytes_ += size_bytes; }

 private:
  AttachmentEpoch attachment_;
  uint64_t used_bytes_ = 0;
};

}  // namespace steadydisk
