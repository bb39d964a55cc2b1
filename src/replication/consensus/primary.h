#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/consensus/append_stream.h"
#include "replication/consensus/space_credit.h"
#include "replication/spare/hedger.h"

namespace steadydisk {

// The role of an elected member for one term: it admits operations, replicates them, and answers
// when they commit. A late mutation is answered once the spare has secured it.
class Primary {
 public:
  // Appends the term's first entry. No request is answered before that commits.
  Primary(MemberContext& context, Term term, Duration election_duration);

  // The request has passed validation and the attachment check.
  void handle_request(ChannelId channel, CommitRequest&& request);
  void handle_reply(const AppendReply& reply);
  void handle_hedge_reply(const HedgeReply& reply);
  void handle_backup_restart(MemberId member_id, uint64_t nonce);
  // Call when the local durable index has advanced.
  void handle_local_sync();

  // True once a configuration without this member has committed.
  bool is_removed() const;
  std::vector<MemberId> list_lagging_members() const;
  // See CopyDelay. It can include this member.
  std::vector<MemberId> list_delayed_members() const;
  // Adds the memory that every event uses.
  void list_state(PrefetchList& list) const;
  // Refuses the requests that are still waiting. Call before destruction.
  void reject_waiting_requests();

 private:
  struct Waiter {
    uint64_t threshold;  // A log index, or a generation in membership_waiters_.
    ChannelId channel;
    uint64_t request_id;
    bool is_mutation;
    Instant start_time;
    size_t appended_bytes;  // The data that this request added to the log.
    uint32_t election_us;   // Zero unless it arrived before the term's first commit.
    bool is_answered = false;
    // Its data is being compared. Replies are cumulative, so no later waiter is answered meanwhile.
    bool is_comparing = false;
    bool is_snapshot_update = false;
    Duration secured_latency = Duration::zero();  // Zero unless it was answered before its commit.
  };
  struct CommittedUpdate {
    Waiter waiter;
    Instant deadline;
  };

  // These return why the operation is refused. Otherwise it is in the log.
  // A duplicate whose data must be compared is moved to `resend`.
  std::optional<Rejection::Reason> admit_mutation(AttachmentEpoch attachment, Mutation&& mutation,
                                                  std::optional<Mutation>& resend);
  std::optional<Rejection::Reason> append_mutation(Mutation&& mutation);
  std::optional<Rejection::Reason> admit_control_operation(Operation&& operation);
  Rejection::Reason get_busy_reason(const Mutation& mutation) const;
  // Appends `resend` again if the stored blocks equal its data, or are its own corrupt copy.
  // Refuses it for other corrupt blocks. `waiter` is in `waiters_`.
  void compare_resend(Waiter& waiter, Mutation resend, LogPosition watermark);
  void rewrite_resend(Waiter& waiter, Mutation resend);
  void refuse_resend(Waiter& waiter, Rejection::Reason reason);
  bool has_space_credit(size_t size) const;
  SpaceLevel find_highest_space_level() const;
  bool exceeds_revert_limit(const Mutation& mutation) const;
  bool has_revert_budget(uint64_t size_bytes) const;

  Result<> append_operation(Operation operation);
  void update_streams();
  AppendStream* find_stream(MemberId member_id);
  bool is_replicated(LogIndex index);
  void advance_commit_index();
  void answer_waiters();
  void answer_secured_waiters();
  void answer_committed_updates();
  void answer_mutation(Waiter& waiter);
  void send_commit_reply(const Waiter& waiter);
  void advance_membership();
  void release_cached_entries();
  void update_tick_timer();
  void handle_tick();

  MemberContext& context_;
  const Term term_;
  const LogIndex first_index_;
  const uint32_t election_us_;
  // The latest acknowledgement, local or remote. It completed the quorum of the next reply.
  NodeId last_node_id_ = 0;
  uint32_t last_device_us_ = 0;
  SpaceCredit space_credit_;
  size_t inherited_bytes_ = 0;  // Uncommitted data of earlier terms.
  LogIndex last_control_index_ = 0;
  LogIndex last_empty_index_ = 0;  // Of this term's last empty mutation.
  std::vector<AppendStream> streams_;
  std::deque<Waiter> waiters_;
  size_t secured_waiter_count_ = 0;  // This many at the front have no unanswered mutation.
  size_t control_waiter_count_ = 0;
  std::vector<CommittedUpdate> committed_updates_;  // By deadline.
  std::vector<Waiter> membership_waiters_;
  std::optional<Membership> requested_membership_;
  CopyDelay local_delay_;
  Timer tick_timer_;
  Timer update_timer_;
  Hedger hedger_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
