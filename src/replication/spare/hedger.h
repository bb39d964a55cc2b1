#pragma once

#include <optional>

#include "replication/member/member_context.h"

namespace steadydisk {

// The part of a primary that secures late writes. An index is secured once the spare and a voter in
// another rack hold the log through it durably, and a backup has received it. It will then commit,
// so its mutations can be answered. model/README.md gives the rules.
class Hedger {
 public:
  // `first_index` is the term's barrier. `on_local_sync` receives the device's latency in
  // microseconds, from the event loop, when the primary's own copy may have secured an index.
  Hedger(MemberContext& context, Term term, LogIndex first_index, Callback<uint32_t> on_local_sync);

  // Zero if no uncommitted index is secured.
  LogIndex get_secured_index() const;
  bool has_uncommitted_hedge() const { return hedged_index_ > context_.log.get_commit_index(); }

  // Call after each append, commit and reply. `deadline` is when the oldest unanswered mutation
  // becomes late, if there is one.
  void update_hedging(std::optional<Instant> deadline);
  void handle_reply(const HedgeReply& reply);
  // Call when a backup has restarted, since it may have lost what it had received.
  void discard_backup_replies();

 private:
  const Member& get_spare() const { return context_.log.get_head().membership.get_active_spare(); }
  bool does_membership_permit_hedge() const;
  bool may_hedge() const;
  void hedge_log();
  bool send_to_spare(LogIndex previous_index, std::optional<LogEntry> entry);

  MemberContext& context_;
  const Term term_;
  const LogIndex first_index_;
  Callback<uint32_t> on_local_sync_;
  std::optional<Instant> deadline_;
  Timer timer_;
  uint32_t round_ = 1;
  Member hedged_spare_;
  LogIndex hedged_index_ = 0;  // Zero once it has committed, and the spare has been told.
  LogIndex sent_index_ = 0;    // The spare has been sent the uncommitted entries through it.

  // The highest index of each kind of reply. Those for an earlier spare are below the commit
  // index.
  LogIndex spare_durable_index_ = 0;
  LogIndex local_durable_index_ = 0;
  LogIndex backup_durable_index_ = 0;
  LogIndex backup_received_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
