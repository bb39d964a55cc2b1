#pragma once

#include <map>

#include "replication/member/member_context.h"

namespace steadydisk {

// Bounds a member's term history. Only that history tells a returning member which entries of its
// tail are committed, and it discards the others. So a term is dropped only once this member and
// another have durably applied all of its indexes, without a gap or a pending repair.
class HistoryTrimmer {
 public:
  explicit HistoryTrimmer(MemberContext& context)
      : context_(context), timer_(context.node.runtime.loop) {}

  // Call when the applied state may have changed.
  void schedule_probes();
  // The reply to another member's trimmer. Send it after a sync.
  HeldIndexReply report_held_indexes(MemberId receiver_id);
  void handle_reply(const HeldIndexReply& reply);

 private:
  bool has_excess_terms() const;
  void send_probes();
  // The highest index through which every other member's log is known to match this one.
  LogIndex get_matched_index() const;
  void drop_terms();

  MemberContext& context_;
  IntervalSet own_indexes_;   // Durably applied here.
  IntervalSet peer_indexes_;  // Durably applied by a member that has answered the last probes.
  std::map<MemberId, LogIndex> matched_indexes_;
  Term probed_term_ = 0;  // The applied term at the last probes.
  uint32_t retry_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
