#pragma once

#include <optional>
#include <vector>

#include "replication/consensus/backup.h"
#include "replication/consensus/candidate.h"
#include "replication/consensus/primary.h"
#include "replication/member/history_trimmer.h"
#include "replication/member/member_context.h"
#include "replication/read_server.h"
#include "replication/recovery/restart_check.h"
#include "replication/transfer/base_copier.h"
#include "replication/transfer/block_repairer.h"
#include "replication/transfer/gap_filler.h"
#include "replication/transfer/repair_retrier.h"
#include "replication/transfer/reverter.h"
#include "replication/transfer/tail_restorer.h"
#include "replication/transfer/version_source.h"

namespace steadydisk {

// What the manager needs to know of a member. It is true only once the store has synced.
struct ReplicaStatus {
  bool is_complete = false;
  bool can_vote = false;
  bool needs_rollback_record = false;  // As in RestartDecision.
  bool is_primary = false;
  Term term = 0;
  uint64_t membership_version = 0;
  std::vector<MemberId> lagging_member_ids;
  // These are as in proto::ReplicaReport.
  BlockNumber base_cursor = 0;
  bool needs_origin = false;
  uint64_t revert_grant = 0;
  BlockNumber revert_cursor = 0;
  RepairStatus repair;
  bool is_committed_voter = false;
  uint64_t grant = 0;
  std::vector<MemberId> delayed_member_ids;
  bool is_recovering = false;
  bool is_base_copy_failing = false;

  bool operator==(const ReplicaStatus&) const = default;
};

// One member of a replica group. It keeps the member's promises, switches its role, and routes each
// message to the part that handles it. An idle member has no timer and sends nothing.
class Replica {
 public:
  // `restart_mark` is the store's mark at this start, or none for a member that was just created.
  Replica(NodeContext& node, StoredReplica& stored, std::optional<StoreMark> restart_mark);

  GroupId get_group_id() const { return context_.group_id; }
  MemberId get_member_id() const { return context_.self.id; }
  const GroupState& get_applied_state() const { return context_.log.get_applied_state(); }
  const StoredReplica& get_stored_replica() const { return context_.stored; }
  uint64_t get_used_bytes() const { return context_.stored.get_used_bytes(); }
  uint64_t get_retained_bytes() const { return context_.stored.get_retained_bytes(); }
  const ReplicaStatus& get_status() const { return status_; }
  VersionSource& get_version_source() { return version_source_; }

  // A node has too many members for the cache, and a message touches most of one's state.
  void prefetch_state() const;

  // Call one of these after a restart, with the manager's record of the store.
  void compare_with_record(StoreMark recorded_mark);
  void record_former_disk();
  void confirm_rollback_record();
  void record_lost_member(MemberId member_id);
  // Call when NodeContext::unreachable_node_ids has changed.
  void handle_link_change() { update_reservation(); }
  void set_origin(OriginLocation origin);
  // Suspends filling for `delay`, because the member that this one replaces may return. It replaces
  // an earlier delay.
  void defer_fill(Duration delay);
  // Rejects a write for which the node has no buffers. Only a commit releases the buffers of the
  // log's tail, so a member that has one still starts the takeover that `request` asks for.
  void refuse_write(ChannelId channel, const CommitRequest& request);

  // `channel` is the connection that carried the message. A message for a spare is dropped.
  template <typename MessageType>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): some overloads consume it.
  void receive_message(ChannelId channel, MessageType message) {
    if constexpr (requires { handle_message(channel, std::move(message)); }) {
      handle_message(channel, std::move(message));
      update_roles();
    }
  }

 private:
  void handle_message(ChannelId channel, CommitRequest&& request);
  void handle_message(ChannelId channel, const ReadRequest& request);
  void handle_message(ChannelId channel, AppendRequest&& request);
  void handle_message(ChannelId channel, InstallRequest&& request);
  void handle_message(ChannelId channel, const AppendReply& reply);
  void handle_message(ChannelId channel, const RestartQuery& query);
  void handle_message(ChannelId channel, const RestartReply& reply);
  void handle_message(ChannelId channel, const FillQuery& query);
  void handle_message(ChannelId channel, const FillReply& reply);
  void handle_message(ChannelId channel, const HeldIndexQuery& query);
  void handle_message(ChannelId channel, const HeldIndexReply& reply);
  void handle_message(ChannelId channel, const LogPositionQuery& query);
  void handle_message(ChannelId channel, const LogPositionReply& candidate_state);
  void handle_message(ChannelId channel, const PreVoteRequest& request);
  void handle_message(ChannelId channel, const PreVoteReply& reply);
  void handle_message(ChannelId channel, const VoteRequest& request);
  void handle_message(ChannelId channel, const VoteReply& reply);
  void handle_message(ChannelId channel, FetchRequest&& request);
  void handle_message(ChannelId channel, FetchReply&& reply);
  void handle_message(ChannelId channel, const HedgeRequest& request);
  void handle_message(ChannelId channel, const HedgeReply& reply);
  void handle_message(ChannelId channel, const SealReply& reply);
  void handle_message(ChannelId channel, PartialEntry&& partial);
  void handle_message(ChannelId channel, SpareOffer&& offer);

  // Also lets a restart check query a member that its own log does not name.
  void record_contact(const Member& member);
  void learn_peer_history(const Member& peer, std::span<const LogPosition> term_starts,
                          LogIndex applied_index);
  void send_reply_after_sync(ChannelId channel, Message reply);
  bool is_fenced(const CommitRequest& request) const;
  bool exceeds_term_lead(const CommitRequest& request) const;
  void dispatch_request(ChannelId channel, CommitRequest&& request);
  // Starts an attempt to take over if `request` asks for one. Returns why none runs.
  std::optional<Rejection::Reason> ensure_takeover(const CommitRequest& request);
  // Returns false, having refused the request, unless the member follows the sender in `term`.
  bool follow_primary(ChannelId channel, const PeerHeader& header, Term term, uint32_t stream_id);
  // Promises a higher term, which ends the current role.
  void promise_term(Term term, Member primary_hint);
  void end_current_role();

  void start_restart_check(StoreMark mark);
  void handle_unreadable_offer(SpareOffer&& offer);
  bool must_defer_election() const;
  bool may_participate() const;
  LogPosition get_vote_floor() const;

  // Runs after every event, when no role is on the call stack.
  void update_roles();
  void update_reservation();
  void update_restart_check();
  void update_gap_filler();
  void update_base_copier();
  void update_reverter();
  void update_repair_retrier();
  void update_status();
  void update_prefetch_lists();
  void prefetch_backup_links() const;
  void check_invariants() const;

  MemberContext context_;
  Backup backup_;
  BlockRepairer repairer_;
  ReadServer read_server_;
  VersionSource version_source_;
  HistoryTrimmer history_trimmer_{context_};
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Candidate> candidate_;
  std::unique_ptr<RestartCheck> restart_check_;
  std::unique_ptr<TailRestorer> tail_restorer_;  // Only during the restart check.
  std::unique_ptr<GapFiller> gap_filler_;
  std::unique_ptr<BaseCopier> base_copier_;
  std::unique_ptr<Reverter> reverter_;
  std::unique_ptr<RepairRetrier> repair_retrier_;
  Timer fill_delay_timer_{context_.node.runtime.loop};
  // The spare's unreadable entry that was last offered outside a restart check, and since when.
  LogPosition unreadable_offer_position_;
  Instant unreadable_offer_time_;
  Instant restart_probe_deadline_;  // Until then, another voter is in its restart check.
  ReplicaStatus status_;
  PrefetchList own_state_;   // Beyond this object.
  PrefetchList peer_state_;  // What a primary's write uses in the transport.
  Lifetime lifetime_;
};

}  // namespace steadydisk
