#pragma once

#include <array>

#include "store/paging/buffer_sweep.h"
#include "store/paging/page_scrubber.h"
#include "store/paging/paged_map_options.h"

namespace steadydisk {

// Owns the cache of the map pages, and runs all background work on them in scheduler steps. No
// progress is stored: after a restart it visits every page, which also fills the cache.
class Pager {
 public:
  // The state and the cache share `memory_bytes`.
  Pager(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler,
        const StoreState& state, Journal& journal, Checkpointer& checkpointer,
        const DataArea& data_area, PageArea& area, const ExtentPins& pins,
        const PagedMapOptions& options, uint64_t memory_bytes);

  PageCache& get_cache() { return cache_; }
  const PageCache& get_cache() const { return cache_; }
  PageWriter& get_writer() { return writer_; }
  const PageWriter& get_writer() const { return writer_; }
  const PageScrubber& get_scrubber() const { return scrubber_; }
  // False while a step is queued, in progress or waiting for a retry.
  bool is_idle() const;
  bool is_scanning() const { return !scans_.empty(); }

  // Call after each change, before the Reclaimer consumes its requests.
  void schedule_steps();
  // Call before the replica is deleted.
  void record_deletion(MemberId member_id);
  // The pages under a trim hold the slots that it frees.
  void record_trim(MemberId member_id, BlockRange blocks);
  void start_scrub();

 private:
  using Permit = PageWriter::Permit;
  // Each has at most one step queued.
  enum Lane : uint8_t { kOverdue, kMaintenance, kScrub, kLaneCount };

  BufferSweep::Urgency update_urgency();
  bool has_reclaim_work() const {
    return !(deletions_.empty() && trims_.empty() && scans_.empty());
  }
  void submit_step(Lane lane, WorkClass work_class);
  void run_step(Lane lane, Permit permit);
  // These return true if they have started a step, which takes `permit`.
  bool flush_next_buffer(Permit& permit);
  bool reclaim_next_page(Permit& permit);
  void finish_step();

  StoreDevice& device_;
  BackgroundScheduler& scheduler_;
  const StoreState& state_;
  const DataArea& data_area_;
  const Geometry geometry_;
  const uint64_t memory_bytes_;
  const uint64_t max_cache_bytes_;
  PageCache cache_;
  PageWriter writer_;
  BufferSweep buffer_sweep_;
  PageScrubber scrubber_;

  // In order of priority.
  PageQueue deletions_;
  PageQueue trims_;
  PageQueue scans_;    // For the versions of deleted snapshots.
  PageQueue retries_;  // After a conflict.
  std::array<bool, kLaneCount> is_queued_{};
  size_t active_step_count_ = 0;
  bool is_buffer_turn_ = false;
  Timer next_step_timer_;  // While it is pending, no step is submitted.
  Timer pause_timer_;
  Timer retry_timer_;
};

}  // namespace steadydisk
