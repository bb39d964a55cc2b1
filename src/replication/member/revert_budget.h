#pragma once

#include "replication/member/node_context.h"

namespace steadydisk {

// What a member's reverts may add beyond find_revert_limit(), so that a small one finishes. It
// outlives the member's terms, since the manager keeps handing a paused revert to other voters.
class RevertBudget {
 public:
  explicit RevertBudget(NodeContext& node) : node_(node) {}
  RevertBudget(const RevertBudget&) = delete;
  RevertBudget& operator=(const RevertBudget&) = delete;
  ~RevertBudget() { node_.revert_excess_bytes -= used_bytes_; }

  // Releases what an ended or replaced revert has used.
  void track_revert(const GroupHead& head);
  // `group_count` is that of the volume.
  bool has_space(uint64_t size_bytes, uint32_t group_count) const;
  void add_used_bytes(uint64_t size_bytes);

 private:
  NodeContext& node_;
  AttachmentEpoch attachment_;
  uint64_t used_bytes_ = 0;
};

}  // namespace steadydisk
