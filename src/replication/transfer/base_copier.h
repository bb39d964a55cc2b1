#pragma once

#include <optional>
#include <vector>

#include "replication/transfer/parallel_scan.h"

namespace steadydisk {

// Where a clone's group copies from: a snapshot of the origin volume's group with the same index.
struct OriginLocation {
  GroupId group_id = 0;
  SnapshotEpoch snapshot_epoch = 0;
  std::vector<Member> members;
};

// The block from which on the member may lack base versions, without a gap that says so.
// kBlocksPerGroup if there is none.
BlockNumber get_base_end(const MemberContext& context);

// The blocks of `blocks` that the member can answer only from the origin.
IntervalSet list_uncopied_blocks(const MemberContext& context, BlockRange blocks,
                                 LogIndex as_of_index);

// Makes the member's gaps agree with the group's BaseState. While the origin exists, base versions
// come from it, so a rebuild does not wait for the copy. Afterwards they come from other members.
void reconcile_base_gap(MemberContext& context);

// Copies the origin's snapshot into one member of a clone, as paced background work. Each member
// copies for itself and outside the log, so the copy needs no primary and delays no entry.
class BaseCopier {
 public:
  static bool is_needed(const MemberContext& context);

  explicit BaseCopier(MemberContext& context);
  ~BaseCopier();

  // True at first, and again after a timeout or after every known member of the origin has failed.
  bool needs_origin() const { return needs_origin_; }
  bool is_failing() const { return failure_count_ >= kReplicaCount; }
  void set_origin(OriginLocation origin);
  void handle_fetch_reply(FetchReply& reply);

 private:
  void enter_queue();
  void resume_scan();
  void record_step();
  void save_cursor();
  void handle_idle_scan();
  void record_failure();
  void retry_after(Duration delay);

  MemberContext& context_;
  std::optional<OriginLocation> origin_;
  bool needs_origin_ = true;
  std::optional<ParallelScan> scan_;  // From the first origin on.
  size_t source_index_ = 0;
  Instant progress_time_;         // Of the last step, or the scan's resumption.
  bool is_out_of_space_ = false;  // Since the scan's resumption.
  // Since the last successful step.
  uint32_t failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  size_t unsaved_step_count_ = 0;
  Timer timer_;
  Timer save_timer_;
};

}  // namespace steadydisk
