#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "gateway/export/group_set.h"

namespace steadydisk {

// One attempt to become the writer of a volume's groups. It first reads the committed attachment of
// every group, and then commits a higher one in each, on the condition that no other has
// intervened. So the restart count needs no state file, a delayed fence of a dead process cannot
// displace its successor, and of two concurrent attempts at most one holds any group when both have
// committed.
class FenceRound {
 public:
  struct Options {
    Fence fence;  // Its restart count is a minimum.
    size_t group_count = 0;
    // In a renewal, the first groups have the session's previous fence. That is their condition.
    size_t owned_group_count = 0;
  };

  // No request of `clients` may be in flight, and their owner calls record_commit(). `on_refusal`
  // reports a higher grant, like GroupClient::Owner::handle_newer_attachment(). Cancel the clients'
  // operations before destroying an unfinished round, which `on_refusal` may do.
  FenceRound(const GroupSet::Clients& clients, Options options,
             Callback<AttachmentEpoch> on_refusal);

  // Returns true once the fence has committed in every group.
  bool record_commit();
  uint64_t get_restart_count() const { return options_.fence.attachment.restart_count; }
  // The lowest index of a group that has not answered.
  size_t get_awaited_index() const;

 private:
  void start_reads();
  void read_attachment(size_t index, Term previous_term);
  void start_fences();

  const GroupSet::Clients& clients_;
  Options options_;
  Callback<AttachmentEpoch> on_refusal_;
  absl::btree_set<size_t> reading_indexes_;
  size_t next_read_index_;
  size_t next_fence_index_ = 0;
  size_t committed_count_ = 0;
  size_t committed_prefix_count_ = 0;
};

}  // namespace steadydisk
