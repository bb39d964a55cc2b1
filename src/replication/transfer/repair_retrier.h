#pragma once

#include <set>
#include <vector>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Retries the repair of a member's UnrepairedBlocks, and exists only while is_needed(). A pass
// probes the other members, scans the blocks, and requests each corrupt version from every member
// that has answered. model/README.md gives the rule for a lost version.
class RepairRetrier {
 public:
  explicit RepairRetrier(MemberContext& context);

  // True while there are unrepaired blocks, or previous versions that a pass has yet to release.
  static bool is_needed(const MemberContext& context);

  void handle_probe_reply(const FillReply& reply);
  void handle_fetch_reply(FetchReply& reply) { transfer_.handle_reply(reply); }
  // The manager reports that `member_id` no longer exists. Its next answer cancels that.
  void record_lost_member(MemberId member_id);

 private:
  struct Source {
    enum class State : uint8_t { kSilent, kAnswering, kDiverged };

    Member member;
    State state = State::kSilent;
    bool is_spare = false;
  };

  // What the sources have answered about one version.
  struct Answers {
    std::set<MemberId> former_holder_ids;  // As in FetchReply.
    bool may_have_intact_copy = false;
    // A source no longer retains this previous version, and so neither supplies nor denies it.
    bool is_released = false;
    bool may_lack_doubt = false;  // A source's record of the write's doubt is unknown.
    bool may_undo_write = false;  // As in FetchReply, or a source is reported as lost.
    bool is_lost = false;         // A source has that verdict, which covers the silent members.
  };

  std::vector<Source> list_sources() const;
  void start_pass();
  void scan_next_step();
  void read_versions(VersionQuery query, Callback<VersionData> on_done);
  void start_next_version();
  void fetch_from_next_source();
  void record_fetch(const std::optional<VersionTransfer::Outcome>& outcome);
  void verify_own_copy();
  void judge_version(const BlockVersion& version);
  bool have_silent_voters_answered(const Doubt& doubt) const;
  void restore_block(const BlockVersion& version, Buffer block);
  void restore_previous_data(const BlockVersion& version);
  void restore_previous_version(const BlockVersion& version, LogIndex previous_index);
  void merge_block(const BlockVersion& version, Buffer block,
                   const std::shared_ptr<BackgroundScheduler::Permit>& permit);
  void finish_restoration(const BlockVersion& version, bool is_restored);
  void record_unrepaired_version(const BlockVersion& version, bool is_lost);
  void finish_pass();

  MemberContext& context_;
  VersionTransfer transfer_;
  std::set<MemberId> lost_member_ids_;
  Duration pass_delay_;
  Timer timer_;

  // Of the current pass.
  uint64_t nonce_ = 0;  // Zero once the scan has begun.
  Instant start_time_;
  LogIndex probed_index_ = 0;  // The probes made the sources apply what they hold up to here.
  uint64_t membership_version_ = 0;
  std::vector<Source> sources_;
  IntervalSet blocks_;
  VersionCursor cursor_;
  // Of the doubtful writes that retain previous versions, and have had no corrupt version so far.
  std::set<LogIndex> resolved_indexes_;
  std::vector<BlockVersion> corrupt_versions_;  // Descending. The last is being repaired.

  // Of the current version.
  size_t source_index_ = 0;
  Answers answers_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
