#pragma once

#include <optional>

#include "store/paging/page_queue.h"
#include "store/paging/page_writer.h"

namespace steadydisk {

// Reads every map page from the device, and rewrites a damaged one if it is loaded.
//
// It also frees *orphaned* slots, those of discarded pages, by mark and sweep. That needs no stored
// progress, since the bitmap has more slots than the descriptors until it has finished.
class PageScrubber {
 public:
  PageScrubber(StoreDevice& device, const StoreState& state, Journal& journal, PageArea& area,
               PageCache& cache, PageWriter& writer)
      : device_(device),
        directory_(state.get_pages()),
        journal_(journal),
        area_(area),
        cache_(cache),
        writer_(writer) {}

  // Does nothing while a scrub is in progress.
  void start_scrub();
  // Starts a sweep if slots are orphaned, and every page has been readable.
  void check_orphaned_slots();
  bool is_sweeping() const { return marked_slots_.has_value(); }
  bool has_step() const { return !queue_.empty() || (is_sweeping() && read_count_ == 0); }
  // `on_done` may run inside the call.
  void run_step(PageWriter::Permit permit, Callback<> on_done);
  // For the rewrites that have met a conflict.
  bool has_retries() const { return !retries_.empty(); }
  void queue_retries() { queue_.take_extents(retries_); }
  uint64_t get_rewritten_page_count() const { return rewritten_page_count_; }

 private:
  void queue_all_pages();
  void verify_page(const PagedMap& map, uint32_t extent_number, Callback<> on_done);
  void mark_slots(const CachedPage& page);
  void sweep_chunk(Callback<> on_done);
  void finish_sweep();

  StoreDevice& device_;
  const PageDirectory& directory_;
  Journal& journal_;
  PageArea& area_;
  PageCache& cache_;
  PageWriter& writer_;
  PageQueue queue_;
  PageQueue retries_;
  size_t read_count_ = 0;
  std::optional<SlotBitmap> marked_slots_;
  size_t next_chunk_number_ = 0;
  uint64_t rewritten_page_count_ = 0;
};

}  // namespace steadydisk
