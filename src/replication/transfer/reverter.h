#pragma once

#include <vector>

#include "replication/member/member_context.h"
#include "replication/transfer/block_repairer.h"

namespace steadydisk {

// Restores a snapshot in a primary's group: for each block that has changed since, in ascending
// order, it appends an ordinary write or trim of the snapshot's version. The log thus records the
// progress, and the next primary continues from GroupHead::revert_cursor.
class Reverter {
 public:
  // `submit_request` hands a request to the primary, which may refuse it. It must not destroy this
  // object. The log's head must be reverting. Destroy the object when its fence or term changes.
  Reverter(MemberContext& context, BlockRepairer& repairer, Callback<CommitRequest> submit_request);

  // True while the log has the fence and the term for which the object was created.
  bool is_current() const;
  // Call after every event of the member.
  void resume_after_commit();

 private:
  void submit_step();
  void run_step(std::unique_ptr<BackgroundScheduler::Permit> permit);
  // None while the member cannot read the snapshot or tell what has changed.
  std::optional<LogIndex> find_snapshot_index() const;
  // Fills `mutations_`, without data, from the start of `changed_blocks_`. Returns their cost.
  size_t plan_mutations(LogIndex snapshot_index);
  void read_mutation_data(LogIndex snapshot_index,
                          std::unique_ptr<BackgroundScheduler::Permit> permit);
  void append_mutations();
  void retry_later();

  MemberContext& context_;
  BlockRepairer& repairer_;
  Callback<CommitRequest> submit_request_;
  const AttachmentEpoch attachment_;
  const Term term_;
  BlockNumber scan_cursor_;
  IntervalSet changed_blocks_;  // Those below `scan_cursor_` that have yet to be restored.
  std::vector<Mutation> mutations_;
  size_t pending_read_count_ = 0;
  bool has_read_failed_ = false;
  LogIndex awaited_index_ = 0;  // Nonzero while the last step's entries are being applied.
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
