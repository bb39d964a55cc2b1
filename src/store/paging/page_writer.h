#pragma once

#include <deque>
#include <map>
#include <memory>

#include "store/paging/extent_pins.h"
#include "store/paging/page_cache.h"
#include "store/persistence/journal.h"

namespace steadydisk {

// Makes every change of the page directory. A *flush* merges the buffer of an extent, which is its
// versions in the replica's VersionMap, into a new page. It commits only if that buffer is
// unchanged once the page is durable, so no page names a slot that the buffer has released.
class PageWriter {
 public:
  enum class Outcome : uint8_t {
    kDone,
    kConflict,  // The extent is pinned or has changed, or blocks are scarce. Try again later.
    kDamaged,   // The extent's page is unreadable.
  };
  // A flush changes nothing unless its purpose requires that.
  enum class Purpose : uint8_t {
    kBuffer,   // Empties the buffer.
    kReclaim,  // Frees the versions of deleted snapshots and of trimmed blocks.
    kRewrite,  // Replaces the page.
  };
  using Permit = std::unique_ptr<BackgroundScheduler::Permit>;

  // An extent whose image is below `min_page_bytes` has no page.
  PageWriter(StoreDevice& device, const StoreState& state, Journal& journal,
             Checkpointer& checkpointer, PageArea& area, PageCache& cache, const ExtentPins& pins,
             size_t min_page_bytes)
      : device_(device),
        state_(state),
        journal_(journal),
        checkpointer_(checkpointer),
        area_(area),
        cache_(cache),
        pins_(pins),
        min_page_bytes_(min_page_bytes) {}

  // True if a flush would give `buffer`, whose extent has no page, its first one.
  bool can_create_page(const ExtentVersions& buffer) const;

  // The replica exists. `permit` may be null. `on_done` may run inside the call.
  void flush_extent(ExtentKey key, Purpose purpose, Permit permit, Callback<Outcome> on_done);
  // Frees a page of a deleted replica, and its slots. `on_done` may run inside the call.
  void release_page(const PagedMap& map, uint32_t extent_number, Permit permit, Callback<> on_done);
  // Drops the page, and leaves its unknown slots in the bitmap.
  void discard_page(const PagedMap& map, uint32_t extent_number);
  // Frees `slots`, which are in the bitmap and in no page.
  void release_orphaned_slots(std::vector<Slot> slots);

  // The flushes in progress have judged by snapshots, or are for a replica, that no longer exist.
  void abort_flushes(MemberId member_id);
  // While it is set, it receives the slots that are added to the bitmap.
  void set_slot_observer(SlotBitmap* added_slots) { added_slots_ = added_slots; }
  // Call after each checkpoint.
  void free_replaced_pages();

  uint64_t get_flush_count() const { return flush_count_; }
  // Those that no descriptor names and that are not free. None while a flush is in progress.
  std::optional<uint64_t> count_replaced_blocks() const;

 private:
  struct Flush {
    ExtentKey key;
    Purpose purpose = Purpose::kBuffer;
    Permit permit;
    Callback<Outcome> on_done;
    bool is_aborted = false;
    size_t cost_bytes = 0;
    PageHandle old_page;
    std::vector<std::byte> buffer_image;
    ExtentVersions merged;
    std::vector<Slot> released_slots;
  };
  struct ReplacedPage {
    uint64_t journal_position = 0;  // The record that replaced it starts at or before this.
    PageBlocks blocks;
    std::weak_ptr<CachedPage> holders;
  };

  bool is_page_sized(const ExtentVersions& extent) const;
  bool is_flush_needed(const Flush& flush) const;
  RetentionContext make_context(Flush& flush) const;
  const ExtentVersions* find_buffer(ExtentKey key) const;
  void merge_buffer(Flush& flush);
  void write_page(Flush& flush);
  void commit_flush(Flush& flush, std::optional<PageDescriptor> descriptor);
  void finish_flush(Flush& flush, Outcome outcome);
  // Returns the size of the records' variable parts.
  size_t commit_replacement(change::ReplacePage replacement, change::UpdatePagedSlots update,
                            std::vector<Slot> released_slots);
  void wait_for_large_record(size_t record_bytes, Callback<> on_done);

  StoreDevice& device_;
  const StoreState& state_;
  Journal& journal_;
  Checkpointer& checkpointer_;
  PageArea& area_;
  PageCache& cache_;
  const ExtentPins& pins_;
  const size_t min_page_bytes_;

  std::map<ExtentKey, Flush> flushes_;
  std::deque<ReplacedPage> replaced_pages_;
  SlotBitmap* added_slots_ = nullptr;
  uint64_t flush_count_ = 0;
};

}  // namespace steadydisk
