#pragma once

#include <map>
#include <optional>

#include "replication/member/member_context.h"

namespace steadydisk {

// Bounds a member's term history. Only that history tells a returning member which entries of its
// tail are committed, and it discards the others. So a term is dropped only once this member and
// another have durably applied all of its indexes, without a gap or a pending repair.
//
// A member whose last term was dropped serves none of its older versions either. So unless those
// have two other copies, the terms in which a silent member's log can end are kept too. That log
// advances only through a primary that has heard from it, and each member reports those terms to
// the others.
class HistoryTrimmer {
 public:
  explicit HistoryTrimmer(MemberContext& context)
      : context_(context), timer_(context.node.runtime.loop) {
    context.must_await_reply = [this](MemberId member_id) { return must_await_reply(member_id); };
  }

  // Call when the applied state may have changed.
  void schedule_probes();
  // The reply to another member's trimmer. Send it after a sync.
  HeldIndexReply report_held_indexes(MemberId receiver_id);
  void handle_reply(const HeldIndexReply& reply);
  // Call when a member has sent a query, a vote or an AppendReply, since its log may then advance
  // again.
  void record_contact(MemberId member_id);
  // Call after an install. Any member may have advanced during the indexes that it has skipped.
  void clear_silence_indexes();

 private:
  struct PeerProgress {
    LogIndex matched_index = 0;
    // The group's applied index when the member first missed a probe that another one answered.
    std::optional<LogIndex> silence_index;
    bool has_answered = false;     // The last probes.
    IntervalSet peer_end_indexes;  // Of its last reply.
  };

  bool has_excess_terms() const;
  void send_probes();
  // The highest index through which every other member's log is known to match this one.
  LogIndex get_matched_index() const;
  // This member and one other have every index below it, according to the last probes.
  LogIndex get_replicated_prefix_end() const;
  // The indexes of the known terms in which the member's commit position can be.
  IntervalSet list_end_indexes(MemberId member_id) const;
  // True if a new term would take the member's log beyond those, while a write may depend on it.
  bool must_await_reply(MemberId member_id) const;
  void drop_terms();

  MemberContext& context_;
  IntervalSet own_indexes_;       // Durably applied here.
  IntervalSet peer_indexes_;      // Durably applied by a member that has answered the last probes.
  LogIndex peer_prefix_end_ = 0;  // One of those members has every index below it.
  std::map<MemberId, PeerProgress> peers_;
  Term probed_term_ = 0;  // The applied term at the last probes.
  uint32_t retry_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
