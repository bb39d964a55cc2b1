#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/version.h"
#include "group/group_state.h"
#include "store/versions/newest_versions.h"
#include "store/versions/retained_trims.h"

namespace steadydisk {

inline constexpr size_t kRetainedVersionsPerImage = 1024;
// The first store format that has RetainedTrims and thin images.
inline constexpr FormatVersion kSparseFormatVersion = 2;

// Counters that add up over extents and replicas.
struct VersionUsage {
  uint64_t slot_count = 0;
  uint64_t retained_slot_count = 0;
  // Upper bounds on the size in a checkpoint, before and from kSparseFormatVersion.
  uint64_t image_bytes = 0;
  uint64_t sparse_image_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t history_bytes = 0;  // The part of each image that get_max_history_bytes() bounds.

  void replace_part(const VersionUsage& old_part, const VersionUsage& new_part) {
    slot_count += new_part.slot_count - old_part.slot_count;
    retained_slot_count += new_part.retained_slot_count - old_part.retained_slot_count;
    image_bytes += new_part.image_bytes - old_part.image_bytes;
    sparse_image_bytes += new_part.sparse_image_bytes - old_part.sparse_image_bytes;
    memory_bytes += new_part.memory_bytes - old_part.memory_bytes;
    history_bytes += new_part.history_bytes - old_part.history_bytes;
  }
  // For a record that has the same size in memory and in each format.
  static VersionUsage make_for_record(size_t size_bytes, size_t slot_count = 0) {
    return {slot_count, 0, size_bytes, size_bytes, size_bytes};
  }
  bool operator==(const VersionUsage&) const = default;
};

using ReleaseObserver = absl::FunctionRef<void(Slot, Checksum)>;

// What a change of versions needs: the live snapshots, and a list for the slots that it releases.
struct RetentionContext {
  const GroupState& state;
  std::vector<Slot>& released_slots;
  FormatVersion format_version = kOldestVersion;  // Of the store.
  // If set, it is called for each version whose slot is released.
  const ReleaseObserver* on_release = nullptr;
};

// The versions of one extent. An offset is a block's number within the extent.
//
// A trim of the whole extent is one index that counts as a tombstone of every block. An entry of
// `newest_` is always newer than every whole trim and every retained version of its block.
class ExtentVersions {
 public:
  // Returns false to end the iteration.
  using Visitor = absl::FunctionRef<bool(const VersionRun& run)>;

  StoredVersion resolve_block(uint32_t offset, LogIndex as_of_index) const;
  // Without whole trims: a block that only those cover has no version here.
  StoredVersion get_newest_version(uint32_t offset) const { return newest_.get_version(offset); }
  bool contains_version(uint32_t offset, LogIndex index) const;
  // True if a version at `index`, held or not, is the block's newest or a snapshot retains it.
  bool is_version_needed(uint32_t offset, LogIndex index, const GroupState& state) const;
  bool is_whole_trim_needed(LogIndex index, const GroupState& state) const;
  // See StoredReplica::can_trim_free_space().
  bool can_trim_free_space(uint32_t first, uint32_t end) const;
  // True if a snapshot holds a version that a trim of [first, end) would replace.
  bool is_trim_retaining(uint32_t first, uint32_t end, const GroupState& state) const;
  // True if no data would remain after a trim of [first, end), not even for a snapshot.
  bool is_emptied_by_trim(uint32_t first, uint32_t end, const GroupState& state) const;
  bool has_data() const { return newest_.get_slot_count() + retained_slot_count_ > 0; }
  bool has_only_whole_trims() const {
    return newest_.get_run_count() == 0 && !whole_trims_.empty() && retained_.size() == 0 &&
           !retained_trims_;
  }
  // Visits by first offset, then by index, from (`first`, `first_index`) on. It omits whole trims
  // and retained trims. Returns false if `visitor` did.
  bool visit_versions(uint32_t first, LogIndex first_index, uint32_t end, Visitor visitor) const;
  // Appends the slots of [first, end), and returns the number of entries examined.
  size_t collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const;

  std::span<const LogIndex> get_whole_trims() const { return whole_trims_; }
  // Null if there are none.
  const RetainedTrims* get_retained_trims() const { return retained_trims_.get(); }
  LogIndex get_highest_index() const { return highest_index_; }
  size_t count_retained_versions() const {
    return retained_.size() + count_retained_trims() + std::max<size_t>(whole_trims_.size(), 1) - 1;
  }
  size_t count_retained_slots(uint32_t first, uint32_t end) const;
  // True if reclaim_versions() would drop a version.
  bool has_unneeded_version(uint32_t first, uint32_t end, const GroupState& state) const;
  // True if a thin image can hold the extent.
  bool is_thin() const;
  // Without the memory of this object itself.
  VersionUsage get_usage() const;
  // The end of the range from `first` that has about `retained_count` retained versions.
  uint32_t find_step_end(uint32_t first, size_t retained_count = kRetainedVersionsPerImage) const;

  // Releases the slot of `version` if it is not needed, or is already held and not `is_repair`.
  void insert_version(uint32_t offset, StoredVersion version, bool is_repair,
                      const RetentionContext& context);
  // Retained versions that an out-of-order trim supersedes stay until reclaim_versions(). Returns
  // true if there may be any.
  bool insert_trim(uint32_t first, uint32_t end, LogIndex index, const RetentionContext& context);
  // Drops the versions in [first, end) that are not needed.
  void reclaim_versions(uint32_t first, uint32_t end, const RetentionContext& context);
  // Drops the versions in [first, end) without releasing slots.
  void erase_versions(uint32_t first, uint32_t end);
  // Of the versions in [first, end). See compact_object().
  void compact_memory(uint32_t first, uint32_t end);

  ExtentImage make_image(uint32_t first, uint32_t end) const;
  // Replaces the versions in [first, end) without releasing slots. Retained trims stay, since they
  // may reach beyond the range. False if `image` is malformed.
  [[nodiscard]] bool load_image(uint32_t first, uint32_t end, const ExtentImage& image);
  // Adds the trims of RetainedTrims::make_image(). False if `words` are malformed.
  [[nodiscard]] bool load_retained_trims(std::span<const uint64_t> words);

 private:
  LogIndex get_last_whole_trim() const { return whole_trims_.empty() ? 0 : whole_trims_.back(); }
  size_t count_retained_trims() const { return retained_trims_ ? retained_trims_->size() : 0; }
  // What the retained trims add to an image beside one entry each.
  size_t count_trim_overhead_bytes() const;
  // The index of the block's first version above `index`, or kNoSuccessor. `next_entry` is the
  // first of `retained_` after that key.
  LogIndex find_successor_index(uint32_t offset, LogIndex index,
                                RetainedVersions::Iterator next_entry) const;
  LogIndex find_successor_index(uint32_t offset, LogIndex index) const;
  bool is_retained_needed(RetainedVersions::Iterator entry, const GroupState& state) const;
  void insert_whole_trim(LogIndex index, const RetentionContext& context);
  // The first blocks in [first, end) whose newest version is at `index`, or else all above it, with
  // their highest index. If there are none, an empty run at `end`.
  VersionRun find_newer_blocks(uint32_t first, uint32_t end, LogIndex index) const;
  // Every block of `run` has a newer version at or below `max_successor_index`. Returns as
  // insert_trim() does.
  bool insert_replaced_trim(const VersionRun& run, LogIndex max_successor_index,
                            const RetentionContext& context);
  // `run` is newer than every version of its blocks.
  void replace_newest(const VersionRun& run, const RetentionContext& context);
  // Retains `run` if a snapshot needs it, and otherwise releases its slot.
  void retire_run(const VersionRun& run, LogIndex successor_index, const RetentionContext& context);
  RetainedTrims& create_retained_trims();
  void reclaim_retained_trims(uint32_t first, uint32_t end, const GroupState& state);
  void add_retained(uint32_t offset, StoredVersion version);
  RetainedVersions::Iterator erase_retained(RetainedVersions::Iterator entry);
  RetainedVersions::Iterator reclaim_retained(RetainedVersions::Iterator entry,
                                              const RetentionContext& context);
  void reclaim_predecessors(uint32_t offset, LogIndex index, const RetentionContext& context);
  void reclaim_whole_trims(const GroupState& state);

  NewestVersions newest_;
  PooledArray<LogIndex> whole_trims_;  // Ascending.
  RetainedVersions retained_;
  std::unique_ptr<RetainedTrims> retained_trims_;
  LogIndex highest_index_ = 0;
  uint64_t retained_slot_count_ = 0;
};

}  // namespace steadydisk
