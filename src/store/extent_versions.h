#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <vector>

#include "base/checksum.h"
#include "group/group_state.h"

namespace steadydisk {

// The number of a device block that holds data. Block 0 holds a superblock, so it means none.
using Slot = uint32_t;
using SlotList = absl::InlinedVector<Slot, 4>;
inline constexpr Slot kNoSlot = 0;

inline constexpr int kLogIndexBits = 54;
inline constexpr LogIndex kMaxLogIndex = (LogIndex{1} << kLogIndexBits) - 1;

// One version of one block. Without a slot it is a tombstone, or no version if `index` is 0.
struct StoredVersion {
  LogIndex index = 0;
  Slot slot = kNoSlot;
  Checksum checksum = 0;

  STEADYDISK_FIELDS(index, slot, checksum)
  bool has_data() const { return slot != kNoSlot; }
};
static_assert(sizeof(StoredVersion) == 16);

// Counters that add up over extents and replicas.
struct VersionUsage {
  uint64_t slot_count = 0;
  uint64_t retained_slot_count = 0;
  uint64_t image_bytes = 0;  // An upper bound on the size in a checkpoint.

  void replace_part(const VersionUsage& old_part, const VersionUsage& new_part) {
    slot_count += new_part.slot_count - old_part.slot_count;
    retained_slot_count += new_part.retained_slot_count - old_part.retained_slot_count;
    image_bytes += new_part.image_bytes - old_part.image_bytes;
  }
  bool operator==(const VersionUsage&) const = default;
};

// All versions of a range of one extent, as a checkpoint stores them. A version is two words:
// offset << kLogIndexBits | index, then slot << 32 | checksum. In `newest`, a tombstone stands for
// a run of blocks, whose length replaces the checksum.
struct ExtentImage {
  std::vector<LogIndex> whole_trims;  // Only in the range that starts the extent.
  std::vector<uint64_t> newest;
  std::vector<uint64_t> retained;

  STEADYDISK_FIELDS(whole_trims, newest, retained)
};

// What a change of versions needs: the live snapshots, and a list for the slots that it releases.
struct RetentionContext {
  const GroupState& state;
  std::vector<Slot>& released_slots;
};

// The versions of one extent. An offset is a block's number within the extent.
//
// A trim of the whole extent is one index that counts as a tombstone of every block. An entry of
// the array is always newer than every whole trim and every retained version of its block.
class ExtentVersions {
 public:
  // Returns false to end the iteration.
  using Visitor = absl::FunctionRef<bool(uint32_t offset, const StoredVersion& version)>;

  StoredVersion resolve_block(uint32_t offset, LogIndex as_of_index) const;
  bool contains_version(uint32_t offset, LogIndex index) const;
  // True if a version at `index`, held or not, is the block's newest or a snapshot retains it.
  bool is_version_needed(uint32_t offset, LogIndex index, const GroupState& state) const;
  bool is_whole_trim_needed(LogIndex index, const GroupState& state) const;
  // Visits by offset, then by index, from (`first`, `first_index`) on. It omits whole trims.
  // Returns false if `visitor` did.
  bool visit_versions(uint32_t first, LogIndex first_index, uint32_t end, Visitor visitor) const;
  // Appends the slots of [first, end), and returns the number of entries examined.
  size_t collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const;

  const std::vector<LogIndex>& get_whole_trims() const { return whole_trims_; }
  LogIndex get_highest_index() const { return highest_index_; }
  size_t count_retained_versions() const {
    return retained_.size() + std::max<size_t>(whole_trims_.size(), 1) - 1;
  }
  // True if reclaim_versions() would drop a version.
  bool has_unneeded_version(uint32_t first, uint32_t end, const GroupState& state) const;
  VersionUsage get_usage() const;
  // The end of the range from `first` whose retained versions one step can process.
  uint32_t find_step_end(uint32_t first) const;

  // Releases the slot of `version` if it is not needed, or is already held and not `is_repair`.
  void insert_version(uint32_t offset, StoredVersion version, bool is_repair,
                      RetentionContext context);
  // Retained versions that an out-of-order trim supersedes stay until reclaim_versions().
  void insert_whole_trim(LogIndex index, RetentionContext context);
  // Drops the versions in [first, end) that are not needed.
  void reclaim_versions(uint32_t first, uint32_t end, RetentionContext context);

  ExtentImage make_image(uint32_t first, uint32_t end) const;
  // Replaces the versions in [first, end) without releasing slots. False if `image` is malformed.
  [[nodiscard]] bool load_image(uint32_t first, uint32_t end, const ExtentImage& image);

 private:
  struct Location {
    Slot slot;
    Checksum checksum;
  };
  using RetainedMap = absl::btree_map<uint64_t, Location>;  // By offset, then by index.

  StoredVersion get_newest(uint32_t offset) const {
    return newest_ ? (*newest_)[offset] : StoredVersion{};
  }
  LogIndex get_last_whole_trim() const { return whole_trims_.empty() ? 0 : whole_trims_.back(); }
  uint32_t find_populated_offset(uint32_t first) const;
  bool is_run_start(uint32_t offset) const;
  void set_newest(uint32_t offset, StoredVersion version);
  void free_array_if_empty();
  bool load_newest(uint32_t first, uint32_t end, const std::vector<uint64_t>& words);
  void replace_newest(uint32_t offset, StoredVersion version, LogIndex successor_index,
                      RetentionContext context);
  void add_retained(uint32_t offset, StoredVersion version);
  RetainedMap::iterator erase_retained(RetainedMap::iterator entry);
  RetainedMap::iterator reclaim_retained(RetainedMap::iterator entry, RetentionContext context);
  void reclaim_whole_trims(const GroupState& state);

  std::unique_ptr<std::array<StoredVersion, kBlocksPerExtent>> newest_;
  // One bit for each 1/64 of the array that may hold a version, so that thin extents scan fast.
  uint64_t populated_mask_ = 0;
  std::vector<LogIndex> whole_trims_;  // Ascending.
  RetainedMap retained_;
  LogIndex highest_index_ = 0;
  uint32_t newest_run_count_ = 0;  // Data versions and runs of equal tombstones.
  uint32_t newest_slot_count_ = 0;
  uint64_t retained_slot_count_ = 0;
};

}  // namespace steadydisk
