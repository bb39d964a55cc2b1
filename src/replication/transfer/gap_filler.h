#pragma once

#include <vector>

#include "replication/transfer/parallel_scan.h"

namespace steadydisk {

// Fetches the versions in a member's gaps. It exists only while there are gaps. Backfill of a new
// member and catch-up of a returning one are both this operation.
//
// The member may hold data that a trim in a gap has deleted. So while the store is nearly full, a
// trim scan first merges the gaps' tombstones. The member then holds no more data than a complete
// one.
class GapFiller {
 public:
  explicit GapFiller(MemberContext& context);
  ~GapFiller();

  void handle_probe_reply(const FillReply& reply);
  void handle_fetch_reply(FetchReply& reply);
  // A filler starts suspended, and keeps its progress while it is.
  void set_suspended(bool is_suspended);
  // Closes the scanned gaps if the member has applied far enough. Call when it may have.
  void close_scanned_gaps();

 private:
  struct Source {
    Member member;
    IntervalSet indexes;  // The part of the gaps that it holds.
    bool is_complete;
  };

  void send_probes();
  void probe_sources();
  void start_fill();
  // The answering members that hold all indexes of `scan`.
  std::vector<Member> list_usable_sources(const ParallelScan& scan) const;
  void start_scan(FillProgress progress);
  ParallelScan& get_active_scan() { return trim_scan_ ? *trim_scan_ : *scan_; }
  // The indexes that one source holds, and that no trim scan has covered.
  IntervalSet list_trim_indexes() const;
  void plan_trim_scan();
  bool is_space_scarce() const;
  bool should_wait_for_trims() const;
  void handle_idle_trim_scan();
  void set_trims_pending(bool is_pending);
  void update_scan();
  bool has_single_copy() const;
  bool should_expedite_fill() const;
  void review_sources();
  void handle_idle_scan();
  void leave_queue();
  void retry_later();

  MemberContext& context_;
  const uint64_t initial_used_bytes_;  // Of the store.
  std::optional<ParallelScan> scan_;
  std::optional<ParallelScan> trim_scan_;  // While it exists, scan_ has no step in flight.
  IntervalSet trim_scanned_indexes_;
  bool has_pending_trims_ = false;
  bool has_trim_scan_failed_ = false;
  uint64_t nonce_ = 0;  // Zero unless probes are outstanding.
  size_t expected_reply_count_ = 0;
  std::vector<Source> answers_;  // To the outstanding probes.
  std::vector<Source> sources_;  // The answers to the previous probes.
  bool is_critical_ = false;
  bool is_suspended_ = true;
  bool is_admitted_ = false;
  Instant admission_time_ = Instant::max();  // The first.
  VersionCursor retry_cursor_;               // Of the scan at the last retry.
  Duration retry_delay_;
  Timer timer_;
  Timer review_timer_;  // Pending while the member is in the FillQueue.
};

}  // namespace steadydisk
