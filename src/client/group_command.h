#pragma once

#include <vector>

#include "base/result.h"
#include "client/commit_stream.h"

namespace steadydisk {

// Commits one Barrier, Fence, SnapshotUpdate or Membership in a group. It finds the primary,
// requests a takeover if there is none or it is silent, and retries without limit.
//
// Destroying the command cancels it, though the operation may still commit. `on_done` runs at most
// once and never inside a constructor, and may destroy the command. `pool` must outlive it.
class GroupCommand final : private CommitStream::Observer {
 public:
  // `members` lists the candidates, the likely or preferred primary first. The only error is
  // kFenced, for a Fence that the group's attachment supersedes.
  GroupCommand(NodePool& pool, GroupId group_id, std::vector<Member> members, Operation operation,
               Callback<Result<CommitReply>> on_done, bool is_handoff = false);
  // Makes `new_primary` the group's primary. Fails with kUnavailable after a few attempts.
  GroupCommand(NodePool& pool, GroupId group_id, Member new_primary,
               Callback<Result<CommitReply>> on_done)
      : GroupCommand(pool, group_id, {new_primary}, Barrier{}, std::move(on_done), true) {}

  // Replaces the candidates after a change of placement.
  void set_members(std::vector<Member> members) {
    stream_.get_locator().set_placement(std::move(members));
  }
  Instant get_start_time() const { return start_time_; }

 private:
  void handle_fenced(AttachmentEpoch attachment) override;
  bool permit_retry() override;
  void finish_command(Result<CommitReply> result);

  CommitStream stream_;
  Instant start_time_;
  bool is_handoff_;
  uint32_t failure_count_ = 0;
  Callback<Result<CommitReply>> on_done_;
};

}  // namespace steadydisk
