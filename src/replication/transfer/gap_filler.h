#pragma once

#include <vector>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Fetches the versions in a member's gaps. It exists only while there are gaps. Backfill of a new
// member and catch-up of a returning one are both this operation.
class GapFiller {
 public:
  explicit GapFiller(MemberContext& context);
  ~GapFiller();

  void handle_probe_reply(const ProbeReply& reply);
  void handle_fetch_reply(FetchReply& reply) { transfer_.handle_reply(reply); }
  // Closes the scanned gaps if the member has applied far enough. Call when it may have.
  void close_scanned_gaps();

 private:
  struct Source {
    Member member;
    IntervalSet indexes;  // The part of the gaps that it holds.
    bool is_complete;
    bool is_slow;
  };

  void send_probes();
  void probe_sources();
  void choose_source();
  bool has_single_copy() const;
  void review_priority();
  void fetch_next_step();
  void leave_queue();
  void record_step(const VersionTransfer::Outcome& outcome);
  void save_progress();
  void retry_later();

  MemberContext& context_;
  VersionTransfer transfer_;
  FillProgress progress_;
  size_t unsaved_step_count_ = 0;
  uint64_t nonce_ = 0;  // Zero unless probes are outstanding.
  size_t expected_reply_count_ = 0;
  std::vector<Source> sources_;
  Member source_;
  bool has_other_source_ = false;
  bool is_critical_ = false;
  Duration retry_delay_;
  Timer timer_;
  Timer priority_timer_;  // Pending while the member is in the FillQueue.
};

}  // namespace steadydisk
