#include "gateway/group/group_router.h"

#include <functional>

#include "base/rare_path.h"

namespace steadydisk {

void GroupRouter::set_placement(std::vector<Member> placement) {
  placement_ = std::move(placement);
  for (const std::unique_ptr<RemoteGroup>& remote_group : remote_groups_) {
    if (remote_group) {
      remote_group->send_update();
    }
  }
}

// The group stays on its last loop until the next one has opened its connections.
RemoteGroup* GroupRouter::select_loop() {
  const size_t loop_count = loops_.get_policy().get_used_loop_count();
  if (loop_count == 0) {
    return nullptr;
  }
  const size_t index = loop_selector_ % loop_count;
  remote_groups_.resize(std::max(remote_groups_.size(), loop_count));
  std::unique_ptr<RemoteGroup>& remote_group = remote_groups_[index];
  if (!remote_group) {
    remote_group =
        std::make_unique<RemoteGroup>(client_, placement_, loops_.get_link(index),
                                      std::bind_front(&GroupRouter::handle_remote_commit, this));
  }
  if (remote_group->is_ready()) {
    ready_group_ = remote_group.get();
  }
  return ready_group_ != nullptr && ready_group_->is_available() ? ready_group_ : nullptr;
}

LoopLink::Read* GroupRouter::try_start_read(BlockRange blocks, SnapshotEpoch snapshot_epoch,
                                            bool is_deferrable, ReadDestination destination) {
  loops_.get_policy().record_operation(size_t{blocks.count} * kBlockSize);
  RemoteGroup* const remote_group = select_loop();
  return remote_group == nullptr ? nullptr
                                 : &remote_group->start_read(blocks, snapshot_epoch, is_deferrable,
                                                             std::move(destination));
}

void GroupRouter::commit_mutation(Mutation mutation, MutationCallback on_done, bool is_deferrable) {
  loops_.get_policy().record_operation(mutation.data.size());
  held_mutations_.push_back({std::move(mutation), std::move(on_done), is_deferrable});
  send_held_mutations();
}

// Results must arrive in sequence order, and only the stream that has replaced a mutation with an
// empty one knows what the reply means. So two streams never have mutations at once.
void GroupRouter::send_held_mutations() {
  if (held_mutations_.empty()) {
    return;
  }
  RemoteGroup* const remote_group = select_loop();
  if (!sent_mutations_.empty() && remote_group != mutation_group_) {
    count_rare_path<"gateway.stream_drained_to_move">();
    return;
  }
  mutation_group_ = remote_group;
  while (!held_mutations_.empty()) {
    sent_mutations_.splice(sent_mutations_.end(), held_mutations_, held_mutations_.begin());
    PendingMutation& pending = sent_mutations_.back();
    if (remote_group != nullptr) {
      pending.remote_commit =
          &remote_group->start_commit(std::move(pending.mutation), pending.is_deferrable);
      continue;
    }
    client_.submit_mutation(
        std::move(pending.mutation),
        [this](const CommitReply& reply, const Result<>& result) {
          finish_mutation(client_.describe_commit(reply, result));
        },
        pending.is_deferrable);
  }
}

void GroupRouter::handle_remote_commit(const RemoteCommit& commit) {
  if (sent_mutations_.empty() || sent_mutations_.front().remote_commit != &commit) {
    return;  // It has been cancelled.
  }
  if (commit.outcome != RemoteCommit::Outcome::kCommitted) {
    STEADYDISK_CHECK(commit.outcome == RemoteCommit::Outcome::kFenced);
    count_rare_path<"gateway.remote_commit_fenced">();
    client_.handle_fenced(commit.newer_attachment);
    return;
  }
  mutation_group_->import_result(commit);
  finish_mutation(
      {commit.result, commit.reply_snapshot_epoch, commit.primary.node_id, commit.trace});
}

void GroupRouter::finish_mutation(const MutationOutcome& outcome) {
  MutationCallback on_done = std::move(sent_mutations_.front().on_done);
  sent_mutations_.pop_front();
  on_done(outcome);
  send_held_mutations();
}

void GroupRouter::replace_data(const Buffer& original, const Buffer& copy) {
  for (PendingMutation& pending : held_mutations_) {
    if (Buffer& data = pending.mutation.data;
        data.data() == original.data() && data.size() == original.size()) {
      data = copy;
    }
  }
}

// The cancelled mutations name the old attachment, and the client sequences no other before its
// next fence has committed. So it need not wait for the request loop.
void GroupRouter::cancel_operations() {
  for (const std::unique_ptr<RemoteGroup>& remote_group : remote_groups_) {
    if (remote_group) {
      remote_group->cancel_operations();
    }
  }
  sent_mutations_.clear();
  held_mutations_.clear();
}

}  // namespace steadydisk
