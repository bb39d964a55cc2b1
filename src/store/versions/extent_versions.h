#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "group/group_state.h"
#include "store/versions/newest_versions.h"
#include "store/versions/retained_versions.h"

namespace steadydisk {

inline constexpr size_t kRetainedVersionsPerImage = 1024;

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
  // The end of the range from `first` that has about `retained_count` retained versions.
  uint32_t find_step_end(uint32_t first, size_t retained_count = kRetainedVersionsPerImage) const;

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
  LogIndex get_last_whole_trim() const { return whole_trims_.empty() ? 0 : whole_trims_.back(); }
  // `successor_index` is that of the block's next version, not counting whole trims, or 0.
  bool is_needed_before(LogIndex index, LogIndex successor_index, const GroupState& state) const;
  bool is_retained_needed(RetainedVersions::Iterator entry, const GroupState& state) const;
  // The index of the version at `entry` if it is one of `offset`, and else that of the newest.
  LogIndex get_index_or_newest(RetainedVersions::Iterator entry, uint32_t offset) const;
  void set_newest(uint32_t offset, StoredVersion version);
  void replace_newest(uint32_t offset, StoredVersion version, LogIndex successor_index,
                      RetentionContext context);
  void add_retained(uint32_t offset, StoredVersion version);
  RetainedVersions::Iterator erase_retained(RetainedVersions::Iterator entry);
  RetainedVersions::Iterator reclaim_retained(RetainedVersions::Iterator entry,
                                              RetentionContext context);
  void reclaim_whole_trims(const GroupState& state);

  NewestVersions newest_;
  std::vector<LogIndex> whole_trims_;  // Ascending.
  RetainedVersions retained_;
  LogIndex highest_index_ = 0;
  uint64_t retained_slot_count_ = 0;
};

}  // namespace steadydisk
