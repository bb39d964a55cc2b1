#pragma once

#include <map>

#include "store/persistence/journal.h"

namespace steadydisk {

// Frees the versions of deleted snapshots and deleted replicas, and the data area's deferred slots,
// in scheduler steps. Its progress is not stored: after a restart it examines every retained
// version again.
class Reclaimer {
 public:
  Reclaimer(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler, StoreState& state,
            Journal& journal, DataArea& data_area);

  // Starts on any work that changes have left in the state.
  void schedule_step();

  bool has_pending_scan(MemberId member_id) const;
  // Exact for deleted replicas and for those without a snapshot. For other scans, it assumes that
  // the rest frees the same share of its retained slots as the examined part.
  uint64_t count_backlog_slots() const;

 private:
  struct Scan {
    BlockNumber next_block = 0;
    bool must_repeat = false;         // A request arrived after the scan had begun.
    uint64_t backlog_slot_count = 0;  // The estimate at the last request or step.
    // The retained slots that it has examined since the last request.
    uint64_t freed_slot_count = 0;
    uint64_t kept_slot_count = 0;
  };

  bool has_work() const;
  void update_backlog(MemberId member_id, Scan& scan);
  // Each returns the number of versions that it examined.
  size_t free_deleted_range();
  size_t continue_scan();
  void run_step(BackgroundScheduler::Permit& permit);

  EventLoop& loop_;
  StoreDevice& device_;
  BackgroundScheduler& scheduler_;
  StoreState& state_;
  Journal& journal_;
  DataArea& data_area_;
  std::map<MemberId, Scan> scans_;
  uint64_t scan_backlog_slot_count_ = 0;  // The sum over `scans_`.
  MemberId last_member_id_ = 0;           // Scans take turns.
  bool is_step_queued_ = false;           // Also while next_step_timer_ is pending.
  Timer next_step_timer_;                 // One iteration of the loop runs one step at most.
};

}  // namespace steadydisk
