#pragma once

#include <array>
#include <memory>
#include <vector>

#include "store/versions/memory_pool.h"
#include "store/versions/stored_version.h"

namespace steadydisk {

// The newest version of each block of one extent, in a flat array of 12 bytes a block. The upper
// halves of the indexes take 4 more, from the first index that needs them.
class NewestVersions {
 public:
  StoredVersion get_version(uint32_t offset) const {
    if (!entries_) {
      return {};
    }
    const Entry& entry = (*entries_)[offset];
    const LogIndex high_index = high_indexes_ ? (*high_indexes_)[offset] : 0;
    return {high_index << 32 | entry.low_index, entry.slot, entry.checksum};
  }
  // The first offset from `first` on that has a version, or kBlocksPerExtent.
  uint32_t find_populated_offset(uint32_t first) const;
  // Data versions and runs of equal tombstones.
  uint32_t get_run_count() const { return run_count_; }
  uint32_t get_slot_count() const { return slot_count_; }
  // Appends the slots of [first, end), and returns the number of entries examined.
  size_t collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const;

  void set_version(uint32_t offset, StoredVersion version);

  // Sets `image.newest` and `image.is_newest_dense`.
  void encode_image(uint32_t first, uint32_t end, ExtentImage& image) const;
  // Replaces [first, end), and raises `highest_index` to its indexes. False if `image` is
  // malformed.
  [[nodiscard]] bool load_image(uint32_t first, uint32_t end, const ExtentImage& image,
                                LogIndex& highest_index);

 private:
  struct Entry {
    uint32_t low_index;
    Slot slot;
    Checksum checksum;
  };

  using Entries = std::array<Entry, kBlocksPerExtent>;

  void allocate_entries();
  bool is_run_start(uint32_t offset) const;
  void store_version(uint32_t offset, StoredVersion version);
  void free_arrays_if_empty();
  bool load_dense_image(uint32_t first, uint32_t end, const std::vector<uint64_t>& words,
                        LogIndex& highest_index);
  bool load_sparse_image(uint32_t first, uint32_t end, const std::vector<uint64_t>& words,
                         LogIndex& highest_index);

  PooledPointer<Entries> entries_;
  std::unique_ptr<std::array<uint32_t, kBlocksPerExtent>> high_indexes_;
  // One bit for each 1/64 of the array that may hold a version, so that thin extents scan fast.
  uint64_t populated_mask_ = 0;
  uint32_t run_count_ = 0;
  uint32_t slot_count_ = 0;
};

}  // namespace steadydisk
