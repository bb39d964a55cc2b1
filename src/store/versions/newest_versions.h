#pragma once

#include <array>
#include <memory>
#include <vector>

#include "store/versions/pooled_array.h"
#include "store/versions/stored_version.h"

namespace steadydisk {

// The newest version of each block of one extent. A run is a data version, or adjacent tombstones
// of one index. A sparse extent is a sorted array of 16 bytes a run. A dense one is a flat array of
// 12 bytes a block, and the upper halves of its indexes take 4 more once an index needs them.
class NewestVersions {
 public:
  StoredVersion get_version(uint32_t offset) const {
    if (!dense_) {
      return find_run(offset, offset + 1).version;
    }
    const Entry& entry = dense_->entries[offset];
    const LogIndex high_index = high_indexes_ ? high_indexes_->values[offset] : 0;
    return {high_index << 32 | entry.low_index, entry.slot, entry.checksum};
  }
  // The first run in [first, end), cut to that range. If there is none, an empty run at `end`.
  VersionRun find_run(uint32_t first, uint32_t end) const;
  // Visits the runs in [first, end), cut to that range, until `visitor` returns false. Returns
  // false if it did.
  template <typename Visitor>
  bool visit_runs(uint32_t first, uint32_t end, Visitor visitor) const {
    if (!dense_) {
      return std::ranges::all_of(list_sparse_runs(first, end), [&](const KeyedVersion& entry) {
        return visitor(entry.get_run().get_intersection(first, end));
      });
    }
    for (VersionRun run = find_run(first, end); !run.empty(); run = find_run(run.end, end)) {
      if (!visitor(run)) {
        return false;
      }
    }
    return true;
  }
  uint32_t get_run_count() const { return run_count_; }
  uint32_t get_slot_count() const { return slot_count_; }
  size_t get_memory_bytes() const {
    return runs_.get_memory_bytes() + (dense_ ? sizeof(DenseEntries) : 0) +
           (high_indexes_ ? sizeof(HighIndexes) : 0);
  }
  // Appends the slots of [first, end), and returns the number of entries examined.
  size_t collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const;

  // A version with an index of 0 erases the blocks' versions.
  void set_run(const VersionRun& run);

  // Sets `image.newest` and `image.is_newest_dense`.
  void encode_image(uint32_t first, uint32_t end, ExtentImage& image) const;
  // Replaces [first, end), and raises `highest_index` to its indexes. False if `image` is
  // malformed.
  [[nodiscard]] bool load_image(uint32_t first, uint32_t end, const ExtentImage& image,
                                LogIndex& highest_index);
  void compact_memory() {
    compact_object(high_indexes_);
    runs_.compact_memory();
  }

 private:
  struct Entry {
    uint32_t low_index;
    Slot slot;
    Checksum checksum;
  };
  struct DenseEntries : PooledObject<DenseEntries> {
    std::array<Entry, kBlocksPerExtent> entries;
  };
  struct HighIndexes : PooledObject<HighIndexes> {
    std::array<uint32_t, kBlocksPerExtent> values;
  };

  void store_run(const VersionRun& run);
  // The first of `runs_` that ends after `offset`.
  const KeyedVersion* find_sparse_run(uint32_t offset) const;
  std::span<const KeyedVersion> list_sparse_runs(uint32_t first, uint32_t end) const;
  void set_sparse_run(VersionRun run);
  bool is_run_start(uint32_t offset) const;
  void set_dense_version(uint32_t offset, StoredVersion version);
  void convert_to_dense();
  void choose_representation();
  bool load_dense_image(uint32_t first, uint32_t end, const std::vector<uint64_t>& words,
                        LogIndex& highest_index);
  bool load_sparse_image(uint32_t first, uint32_t end, const std::vector<uint64_t>& words,
                         LogIndex& highest_index);

  std::unique_ptr<DenseEntries> dense_;
  std::unique_ptr<HighIndexes> high_indexes_;  // Only with `dense_`.
  PooledArray<KeyedVersion> runs_;             // Only without `dense_`.
  uint32_t run_count_ = 0;
  uint32_t slot_count_ = 0;
};

}  // namespace steadydisk
