#pragma once

#include <vector>

#include "replication/transfer/parallel_scan.h"

namespace steadydisk {

// Fetches the versions in a member's gaps. It exists only while there are gaps. Backfill of a new
// member and catch-up of a returning one are both this operation.
class GapFiller {
 public:
  explicit GapFiller(MemberContext& context);
  ~GapFiller();

  void handle_probe_reply(const ProbeReply& reply);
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
  // The answering members that hold all indexes of the scan.
  std::vector<Member> list_usable_sources() const;
  void start_scan(FillProgress progress);
  void update_scan();
  bool has_single_copy() const;
  void review_sources();
  void handle_idle_scan();
  void leave_queue();
  void retry_later();

  MemberContext& context_;
  std::optional<ParallelScan> scan_;
  uint64_t nonce_ = 0;  // Zero unless probes are outstanding.
  size_t expected_reply_count_ = 0;
  std::vector<Source> answers_;  // To the outstanding probes.
  std::vector<Source> sources_;  // The answers to the previous probes.
  bool is_critical_ = false;
  bool is_suspended_ = true;
  bool is_admitted_ = false;
  VersionCursor retry_cursor_;  // Of the scan at the last retry.
  Duration retry_delay_;
  Timer timer_;
  Timer review_timer_;  // Pending while the member is in the FillQueue.
};

}  // namespace steadydisk
