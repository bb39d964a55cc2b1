#include "client/group_command.h"

#include "client/commit_stream.h"

namespace steadydisk {
namespace {

// Longer than a takeover attempt, and than a burst of commands queues at a node.
constexpr Duration kCommitTimeout = 1s;
constexpr uint32_t kMaxHandoffAttempts = 6;

}  // namespace

class GroupCommand::State final : private CommitStream::Observer {
 public:
  State(NodePool& pool, GroupId group_id, std::vector<Member> members, bool is_handoff,
        Operation operation, Callback<Result<CommitReply>> on_done)
      : stream_(pool, group_id, std::move(members), kCommitTimeout, *this),
        is_handoff_(is_handoff),
        on_done_(std::move(on_done)) {
    if (is_handoff) {
      stream_.get_locator().ignore_other_members();
    }
    stream_.submit(std::move(operation));
  }

  PrimaryLocator& get_locator() { return stream_.get_locator(); }

 private:
  void handle_commit(const CommitReply& reply, size_t /*operation_count*/) override {
    finish(reply);
  }

  void handle_fenced(AttachmentEpoch attachment) override {
    finish(make_error(ErrorCode::kFenced, "group_id={} is attached with grant={} restart_count={}",
                      stream_.get_group_id(), attachment.grant, attachment.restart_count));
  }

  void handle_retry(const Rejection* /*rejection*/) override {
    if (is_handoff_ && ++failure_count_ == kMaxHandoffAttempts) {
      finish(make_error(ErrorCode::kUnavailable,
                        "member_id={} did not become the primary of group_id={} in {} attempts",
                        get_locator().get_likely_primary().id, stream_.get_group_id(),
                        failure_count_));
    }
  }

  void finish(Result<CommitReply> result) {
    stream_.clear();
    std::exchange(on_done_, nullptr)(std::move(result));
  }

  CommitStream stream_;
  bool is_handoff_;
  uint32_t failure_count_ = 0;
  Callback<Result<CommitReply>> on_done_;
};

GroupCommand::GroupCommand(NodePool& pool, GroupId group_id, std::vector<Member> members,
                           Operation operation, Callback<Result<CommitReply>> on_done)
    : state_(std::make_unique<State>(pool, group_id, std::move(members), false,
                                     std::move(operation), std::move(on_done))) {}

GroupCommand::GroupCommand(NodePool& pool, GroupId group_id, Member new_primary,
                           Callback<Result<CommitReply>> on_done)
    : state_(std::make_unique<State>(pool, group_id, std::vector{new_primary}, true, Barrier{},
                                     std::move(on_done))) {}

GroupCommand::~GroupCommand() = default;

void GroupCommand::set_members(std::vector<Member> members) {
  state_->get_locator().set_placement(std::move(members));
}

}  // namespace steadydisk
