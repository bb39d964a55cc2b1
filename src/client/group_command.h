#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "client/node_pool.h"

namespace steadydisk {

// Commits one Barrier, Fence, SnapshotUpdate or Membership in a group. It finds the primary,
// requests a takeover if there is none or it is silent, and retries without limit.
//
// Destroying the command cancels it, though the operation may still commit. `on_done` runs at most
// once and never inside a constructor, and may destroy the command. `pool` must outlive it.
class GroupCommand {
 public:
  // `members` lists the candidates, the likely or preferred primary first. The only error is
  // kFenced, for a Fence that the group's attachment supersedes.
  GroupCommand(NodePool& pool, GroupId group_id, std::vector<Member> members, Operation operation,
               Callback<Result<CommitReply>> on_done);
  // Makes `new_primary` the group's primary. Fails with kUnavailable after a few attempts.
  GroupCommand(NodePool& pool, GroupId group_id, Member new_primary,
               Callback<Result<CommitReply>> on_done);
  ~GroupCommand();

  // Replaces the candidates after a change of placement.
  void set_members(std::vector<Member> members);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace steadydisk
