#pragma once

#include <optional>

#include "replication/consensus/copy_delay.h"
#include "replication/member/member_context.h"

namespace steadydisk {

// The primary's view of one other voter. It pipelines entries, and never makes the primary wait:
// a backup that refuses or stays silent is paused and probed until it answers.
class AppendStream {
 public:
  // Assumes that the backup holds the entries below `next_index`, until it says otherwise.
  AppendStream(MemberContext& context, Term term, Member backup, LogIndex next_index);

  const Member& get_backup() const { return backup_; }
  // The backup durably holds the log through this index.
  LogIndex get_match_index() const { return match_index_; }
  // True if the backup responds, but has yet to durably apply the SnapshotUpdate at `index`.
  bool awaits_update(LogIndex index) const {
    return !is_lagging_ && !is_paused_ && applied_index_ < index;
  }
  // True once the backup has left entries unacknowledged for a second, or for longer if its host
  // answers every message late.
  bool is_lagging() const { return is_lagging_; }
  bool is_delayed() const { return delay_.is_delayed(); }

  // Call when the commit index or `release_index` may have advanced.
  void handle_commit(LogIndex release_index);
  // Sends what the window and the connection allow.
  void send_entries();
  // Tells the backup the commit and release indexes within `max_delay`.
  void announce_commit(Duration max_delay);
  void handle_reply(const AppendReply& reply);
  // Forgets the backup's acknowledgements, which it may have lost in a restart. Does nothing if the
  // restart probe's `nonce` is a repetition.
  void reset_after_restart(uint64_t nonce);

  // False once the backup has acknowledged everything.
  bool needs_tick() const { return !is_idle_ || is_paused_ || delay_.is_measuring(); }
  // Retries.
  void handle_tick();

 private:
  AppendRequest make_request();
  void send_message(const Message& message);
  void send_probe();
  void rewind_to(LogIndex index);
  void record_progress();
  void record_probe_reply();
  Duration get_host_allowance(Instant now) const;

  MemberContext* context_;
  Term term_;
  Member backup_;
  uint32_t stream_id_ = 0;
  std::optional<uint64_t> restart_nonce_;
  LogIndex next_index_;
  LogIndex match_index_ = 0;
  LogIndex applied_index_ = 0;  // The backup has durably applied the SnapshotUpdates through it.
  LogIndex window_start_index_;
  LogIndex refused_index_ = 0;  // The log's last index at the backup's last refusal.
  LogIndex release_index_ = 0;
  // The indexes in the last notice. Zero after any other request, which may be lost.
  LogIndex announced_commit_index_ = 0;
  LogIndex announced_release_index_ = 0;
  // Written or trimmed since the last request whose predecessors were all committed.
  int64_t unannounced_block_count_ = 0;
  bool is_paused_ = false;
  bool is_lagging_ = false;
  bool is_idle_ = true;  // Every entry is acknowledged.
  Instant progress_time_;
  Instant probe_time_;
  Duration probe_interval_{};
  std::optional<Instant> unanswered_probe_time_;  // Of the first probe since the last reply.
  Duration host_allowance_{};                     // Extends the timeouts of lag and of delay.
  Instant host_allowance_time_;
  CopyDelay delay_;
};

}  // namespace steadydisk
