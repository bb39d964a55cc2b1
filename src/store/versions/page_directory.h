#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <memory>

#include "store/versions/change.h"
#include "store/versions/slot_bitmap.h"

namespace steadydisk {

class CachedPage;

// The page of one extent. Its address is stable until the extent has no page.
struct MapPage {
  PageDescriptor descriptor;
  // Only the PageCache sets these two, and it resets them before the page is replaced.
  mutable CachedPage* cached = nullptr;
  mutable bool is_damaged = false;  // Its last read has failed.
};

// Counters that add up over pages.
struct PageUsage {
  uint64_t page_count = 0;
  uint64_t page_bytes = 0;  // Without the padding.
  uint64_t slot_count = 0;
  uint64_t retained_slot_count = 0;
  uint64_t image_bytes = 0;  // An upper bound on the descriptors' size in a checkpoint.
  uint64_t memory_bytes = 0;

  void replace_part(const PageUsage& old_part, const PageUsage& new_part);
};

// The pages of one replica, by extent number.
class PagedMap {
 public:
  explicit PagedMap(const PagedMapLabel& label);

  const PagedMapLabel& get_label() const { return label_; }
  const PageUsage& get_usage() const { return usage_; }
  // Null if the extent has none.
  const MapPage* find_page(uint32_t number) const {
    const size_t index = number / kPagesPerChunk;
    return (masks_[index] >> number % kPagesPerChunk & 1) != 0
               ? &chunks_[index]->pages[number % kPagesPerChunk]
               : nullptr;
  }
  // The first extent from `number` on that has a page, or kExtentsPerGroup.
  uint32_t find_next_number(uint32_t number) const;
  // The start of the extents without a page that end at `number`.
  uint32_t find_unpaged_start(uint32_t number) const;

  void set_page(uint32_t number, PageDescriptor descriptor);
  // Does nothing if the extent has no page.
  void erase_page(uint32_t number);
  void mark_deleted() { label_.is_deleted = true; }

 private:
  static constexpr uint32_t kPagesPerChunk = 32;
  static constexpr size_t kChunkCount = kExtentsPerGroup / kPagesPerChunk;

  struct Chunk : PooledObject<Chunk> {
    std::array<MapPage, kPagesPerChunk> pages;
  };

  PagedMapLabel label_;
  PageUsage usage_;
  std::array<uint32_t, kChunkCount> masks_{};  // Of the extents with a page.
  std::array<std::unique_ptr<Chunk>, kChunkCount> chunks_;
};

// The descriptors of all map pages, and the slots that the pages own. Every change only overwrites
// a descriptor, a label or a bit. So a replay that starts anywhere has no wrong value, and has all
// values once it has seen an image of each piece.
class PageDirectory {
 public:
  // A PassCursor names the pieces of the image with ids from this one on, which no replica has.
  static constexpr MemberId kFirstPieceId = MemberId{0xffff} << 48;

  // No map is empty.
  const std::map<MapId, PagedMap>& get_maps() const { return maps_; }
  const PagedMap* find_map(MapId map_id) const;
  // That of the existing replica `member_id`. Null if it has no page.
  const PagedMap* find_live_map(MemberId member_id) const {
    const auto entry = live_maps_.find(member_id);
    return entry != live_maps_.end() ? entry->second : nullptr;
  }
  // The label of find_live_map(), or else of a new map.
  PagedMapLabel make_live_label(MemberId member_id) const;
  // It exceeds the slots of get_usage() by those of discarded pages.
  const SlotBitmap& get_slots() const { return slots_; }
  const PageUsage& get_usage() const { return usage_; }
  uint64_t get_deleted_slot_count() const { return deleted_slot_count_; }
  // These two include the bitmap.
  uint64_t get_image_bytes() const;
  uint64_t get_memory_bytes() const;

  // Each returns false if the change is malformed.
  bool apply_change(change::ReplacePage& change);
  bool apply_change(change::DefinePages& change);
  bool apply_change(const change::UpdatePagedSlots& change);
  bool apply_change(const change::DefinePagedSlots& change);
  void delete_replica(MemberId member_id);
  // Adds the maps of `shard`, and its slots if it has any. False if both have a map with one id.
  [[nodiscard]] bool merge_shard(PageDirectory shard);

  // Encodes the next part of the piece `piece_id`, or else the start of a later piece, and advances
  // both arguments. False if nothing remains.
  bool encode_next_image(MemberId& piece_id, BlockNumber& next_block, Encoder& encoder) const;

 private:
  // Creates the map if necessary, and erases it if it is empty afterwards.
  bool modify_map(const PagedMapLabel& label, absl::FunctionRef<bool(PagedMap&)> function);
  void replace_usage(const PagedMapLabel& label, const PageUsage& old_part,
                     const PageUsage& new_part);

  std::map<MapId, PagedMap> maps_;
  absl::flat_hash_map<MemberId, PagedMap*> live_maps_;
  SlotBitmap slots_;
  PageUsage usage_;
  uint64_t deleted_slot_count_ = 0;
};

}  // namespace steadydisk
