#pragma once

#include <functional>
#include <list>
#include <vector>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Fetches all versions with the given indexes, with one step in flight in each of several block
// ranges. The last range extends to the end of the group, and the others are split off it as its
// steps find data, so an empty part of the group costs no more than in a sequential scan.
class ParallelScan {
 public:
  struct Options {
    bool is_trim_only = false;  // As in VersionTransfer::Step. Such a scan saves no progress.
    std::function<bool()> is_paused = [] { return false; };  // While true, no step starts.
    // Runs after each successful step, and must not destroy the scan.
    std::function<void()> on_step = [] {};
    // As in VersionTransfer::Step. Such a scan accepts no placeholders, and saves no progress.
    GroupId origin_group_id = 0;
    SnapshotEpoch origin_epoch = 0;
  };

  // `on_idle` runs, from the event loop, when the scan is finished or paused, or its last source
  // has failed. It may destroy the scan.
  ParallelScan(MemberContext& context, FillProgress progress, Options options, Callback<> on_idle);

  // Its cursor is that of the first range. It is saved in the member's metadata at intervals, and
  // at the end.
  const FillProgress& get_progress() const { return progress_; }
  bool is_finished() const { return ranges_.empty(); }
  // Starts or continues the scan. Each of `sources` holds all the indexes. A step that waits for
  // any other member is sent again.
  void set_sources(std::vector<Member> sources, WorkClass work_class,
                   Duration timeout = VersionTransfer::kDefaultTimeout);
  // Cancels the steps in flight, until the next set_sources().
  void suspend_steps();
  void handle_reply(FetchReply& reply);

 private:
  struct Range {
    Range(MemberContext& context, VersionCursor start) : transfer(context), cursor(start) {}

    VersionTransfer transfer;
    VersionCursor cursor;
    BlockNumber end_block = kBlocksPerGroup;
    std::optional<Member> source;  // Of the step in flight.
    bool has_step_failed = false;
  };
  using RangeIterator = std::list<Range>::iterator;

  bool is_base_copy() const { return options_.origin_group_id != 0; }
  void start_steps();
  void start_step(RangeIterator range);
  void record_step(RangeIterator range, const VersionTransfer::Outcome& outcome);

  MemberContext& context_;
  FillProgress progress_;
  Options options_;
  Callback<> on_idle_;
  std::list<Range> ranges_;  // Ascending. The blocks between them are scanned.
  std::vector<Member> sources_;
  WorkClass work_class_ = WorkClass::kRebuild;
  Duration timeout_{};
  size_t unsaved_step_count_ = 0;
  Timer idle_timer_;
};

}  // namespace steadydisk
