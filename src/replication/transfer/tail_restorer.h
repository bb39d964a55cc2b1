#pragma once

#include <optional>
#include <vector>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Returns a restarted member's suspended entries to its log without the help of a primary, so
// that the log reaches the member's vote floor.
class TailRestorer {
 public:
  explicit TailRestorer(MemberContext& context) : context_(context), transfer_(context) {}

  // Gives the data of `mutation`, which is valid, to the unreadable entries that stored this
  // request. A gateway resends its unanswered writes to every member.
  void restore_from_request(AttachmentEpoch attachment, const Mutation& mutation);
  // Restores each unreadable entry whose blocks all have an intact copy on some member.
  void restore_from_partial_copies();
  // The spare cannot read the data of `offer.entry`. It counts as suspended while the log ends at
  // its predecessor.
  void add_unreadable_entry(SpareOffer offer) { spare_offer_ = std::move(offer); }
  // Replaces each unreadable entry through `vote_floor` with a doubtful write. It stops if the
  // store is full, and a later call continues. It calls MemberContext::on_change, but never inside
  // this call. Unless `are_silent_members_lost`, it also stops at an entry whose substitute
  // could not be undone, for lack of its previous data and of the indexes of that.
  void substitute_entries(LogPosition vote_floor, Doubt doubt, std::vector<Member> answering_voters,
                          bool are_silent_members_lost);
  void handle_fetch_reply(FetchReply& reply) { transfer_.handle_reply(reply); }

 private:
  bool has_suspended_entries() const { return !context_.log.get_suspended_entries().empty(); }
  bool may_record_previous_indexes() const;
  // The unreadable entry that follows the log, or null.
  const LogEntry* find_unreadable_entry() const;
  void substitute_next_entry();
  void start_substitution(const LogEntry& entry);
  void fill_blocks(const LogEntry& entry, size_t source_index, VersionCursor cursor);
  // Step `step_index` requests one of `corrupt_versions` from one answering voter.
  void repair_blocks(const LogEntry& entry, bool are_gaps_filled,
                     const std::vector<BlockVersion>& corrupt_versions, size_t step_index);
  void read_previous_data(const LogEntry& entry, bool are_gaps_filled);
  void read_reverted_blocks(const LogEntry& entry, LogIndex snapshot_index);
  LogEntry make_substitute(LogEntry entry, std::optional<Buffer> previous_data,
                           std::vector<LogIndex> previous_indexes) const;
  void finish_entry(LogEntry entry);

  MemberContext& context_;
  LogPosition vote_floor_;
  Doubt doubt_;  // Names the other members that may have stored the entries.
  std::vector<Member> answering_voters_;
  std::optional<SpareOffer> spare_offer_;
  VersionTransfer transfer_;
  bool are_silent_members_lost_ = false;
  bool is_reading_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk
