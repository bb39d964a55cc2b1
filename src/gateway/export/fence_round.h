#pragma once

#include <absl/container/btree_set.h>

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
    uint64_t volume_id = 0;
    uint64_t handover_grant = 0;  // A minimum too. See handover_record.h.
    size_t group_count = 0;
    // In a renewal, the first groups have the session's previous fence. That is their condition.
    size_t owned_group_count = 0;
  };

  // No request of `clients` may be in flight. Their `owner` calls record_commit(), and is told of a
  // higher grant. It may then destroy the round, after it has cancelled the clients' operations.
  FenceRound(const GroupSet::Clients& clients, Options options, GroupClient::Owner& owner);

  // Returns true once the fence has committed in every group.
  bool record_commit();
  uint64_t get_restart_count() const { return options_.fence.attachment.restart_count; }
  uint64_t get_handover_grant() const { return options_.handover_grant; }
  // The lowest index of a group that has not answered.
  size_t get_awaited_index() const;

 private:
  void start_reads();
  void read_attachment(size_t index, Term previous_term);
  void start_fences();

  const GroupSet::Clients& clients_;
  Options options_;
  GroupClient::Owner& owner_;
  absl::btree_set<size_t> reading_indexes_;
  size_t next_read_index_ = options_.owned_group_count;
  size_t next_fence_index_ = 0;
  size_t committed_count_ = 0;
};

}  // namespace steadydisk
