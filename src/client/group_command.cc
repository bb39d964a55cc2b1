#include "client/group_command.h"

namespace steadydisk {

// Longer than a takeover attempt, and than a burst of commands queues at a node.
constexpr Duration kCommandTimeout = 1s;
constexpr uint32_t kMaxHandoffAttempts = 6;

GroupCommand::GroupCommand(NodePool& pool, GroupId group_id, std::vector<Member> members,
                           Operation operation, Callback<Result<CommitReply>> on_done,
                           bool is_handoff)
    : stream_(pool, group_id, std::move(members), kCommandTimeout, *this),
      start_time_(pool.get_time()),
      is_handoff_(is_handoff),
      on_done_(std::move(on_done)) {
  if (is_handoff) {
    stream_.get_locator().ignore_other_members();
  }
  stream_.submit(std::move(operation),
                 [this](const auto& reply, const auto&) { finish_command(reply); });
}

void GroupCommand::handle_fenced(AttachmentEpoch attachment) {
  finish_command(make_error(ErrorCode::kFenced,
                            "group_id={} is attached with grant={} restart_count={}",
                            stream_.get_group_id(), attachment.grant, attachment.restart_count));
}

bool GroupCommand::permit_retry() {
  if (is_handoff_ && ++failure_count_ == kMaxHandoffAttempts) {
    finish_command(make_error(
        ErrorCode::kUnavailable,
        "member_id={} did not become the primary of group_id={} in {} attempts",
        stream_.get_locator().get_likely_primary().id, stream_.get_group_id(), failure_count_));
    return false;
  }
  return true;
}

void GroupCommand::finish_command(Result<CommitReply> result) {
  stream_.clear();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace steadydisk
