#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/callback.h"
#include "base/prefetch.h"
#include "base/result.h"
#include "group/block_changes.h"
#include "group/block_version.h"
#include "group/group_state.h"
#include "group/partial_copy.h"
#include "group/replica_metadata.h"

namespace steadydisk {

struct BlockData {
  // Both are empty if every block reads as zero. Otherwise they cover the whole range.
  ChecksumList checksums;
  Buffer data;
  // Versions that failed their checksum or could not be read. If any, `data` is unverified.
  std::vector<BlockVersion> corrupt_versions;
  // The blocks' map page is unreadable. Each block then has a corrupt version with index 0.
  bool is_map_damaged = false;
};

struct VersionData {
  VersionBatch batch;  // Omits the corrupt versions.
  std::vector<BlockVersion> corrupt_versions;
  // The map page at the query's start is unreadable. The batch is empty, and `next` is that start.
  bool is_map_damaged = false;
};

// One member's log tail, block versions and metadata. BlockStore owns it.
//
// A change is visible to the getters at once, and durable when a later BlockStore::sync()
// completes. A crash preserves a prefix of the store's changes, in call order.
// Callbacks never run inside the call, nor after the replica is deleted or the store has failed.
class StoredReplica {
 public:
  virtual ~StoredReplica() = default;

  virtual GroupId get_group_id() const = 0;
  virtual MemberId get_member_id() const = 0;
  // Adds the memory that most calls use.
  virtual void list_state(PrefetchList& list) const = 0;
  virtual uint64_t get_used_bytes() const = 0;
  // The part of the used bytes that is not a newest version.
  virtual uint64_t get_retained_bytes() const = 0;

  virtual const ReplicaMetadata& get_metadata() const = 0;
  virtual void set_metadata(ReplicaMetadata metadata) = 0;

  virtual const GroupState& get_applied_state() const = 0;
  // The entries above the applied position, with their data. After a restart a write may lack
  // its data: see LogEntry::is_readable().
  virtual const std::deque<LogEntry>& get_log_tail() const = 0;

  // `entry` must directly follow the tail. Fails only with kNoSpace, and nothing changes then: a
  // write if it would leave fewer than kMaxTransferBlocks slots free, and a write or a trim that
  // can add metadata if the reserve of the metadata area is used up.
  virtual Result<> append_entry(LogEntry entry) = 0;
  // Replaces the tail's entry with the same position, and keeps its successors. It may use the
  // slots that append_entry() leaves, and releases as many, so a kNoSpace is temporary.
  virtual Result<> replace_entry(LogEntry entry) = 0;
  // Reads `blocks` of the tail's write at `index` from the device. The result is empty if any of
  // them is unreadable.
  virtual void read_entry_data(LogIndex index, BlockRange blocks, Callback<Buffer> on_done) = 0;
  // Removes the tail's entries from `first_index` on.
  virtual void truncate_log(LogIndex first_index) = 0;
  // Applies the tail's first entry, which must be committed and locally durable, and returns it.
  // This starts no device operation: it is recorded with the next journal write, which a timer
  // forces on an idle store. Replaced versions are freed once that record is durable. An unreadable
  // write yields corrupt versions, so a voter must have listed its blocks as unrepaired.
  virtual LogEntry apply_next_entry() = 0;
  // Atomically replaces the applied state and the metadata. If the position of `state` is the
  // applied one or in the tail, the entries above it stay. All others are dropped. Block versions
  // stay, except the replaced ones that `state` does not retain.
  virtual void install_state(GroupState state, ReplicaMetadata metadata) = 0;
  // Calls GroupState::drop_term() on the applied state. A restart may undo it.
  virtual void drop_term(LogIndex start_index) = 0;

  virtual std::vector<PartialCopy> list_partial_copies() const = 0;
  virtual size_t get_partial_copy_block_count() const = 0;
  // Replaces any copy with the same position and holder. Needs cluster version 4. Fails only with
  // kNoSpace, if it would leave fewer than kMaxTransferBlocks slots free or the metadata area is
  // full.
  virtual Result<> save_partial_copy(PartialCopy copy) = 0;
  // Does nothing if there is no copy at `position`.
  virtual void release_partial_copies(LogPosition position) = 0;

  // With StoreOptions::paged_map, versions can be in map pages on the device, one for each extent.
  // A method that *needs the map* of some blocks ends the process unless is_map_loaded() is true
  // for them. That stays true until the caller returns to the event loop or changes the store.
  virtual bool is_map_loaded(BlockRange blocks) const = 0;
  // Loads the map of `blocks`, which span few extents, and keeps it loaded until the result is
  // destroyed. That also cancels `on_loaded`, which fails if a page is unreadable. A pinned extent
  // frees no slot of its page.
  [[nodiscard]] virtual std::shared_ptr<void> pin_map(BlockRange blocks,
                                                      Callback<Result<>> on_loaded) = 0;
  // The numbers of the extents whose pages were unreadable at the last attempt.
  virtual std::vector<uint32_t> list_damaged_extents() const = 0;
  // Forgets the versions of the page, unless it has become readable. The caller has first merged,
  // as repairs, every version of the extent from members that hold them.
  virtual void discard_damaged_page(uint32_t extent_number) = 0;

  // The next three methods judge a trim of `blocks` by the applied versions. Unless they lie in one
  // extent whose map is loaded, a map page counts as data that any snapshot retains.

  // True if they include data, or two runs of tombstones that the trim would merge.
  virtual bool can_trim_free_space(BlockRange blocks) const = 0;
  // True if the trim may add metadata, because a snapshot holds a version that it replaces.
  virtual bool is_trim_retaining(BlockRange blocks) const = 0;
  // Whole extents among `extent_numbers` that include `blocks`, hold no other data, and have
  // tombstones that one trim would merge. If there are none, `blocks`, which lie in one extent.
  virtual BlockRange widen_trim(BlockRange blocks, Interval extent_numbers) const = 0;

  // The newest applied version. A block with none has a tombstone with index 0. Needs the map.
  virtual BlockVersion get_newest_version(BlockNumber block) const = 0;

  // In the next three methods, `as_of_index` is the applied index or a live snapshot's index, and
  // each block resolves to its newest version at or below it. `blocks` lies in one extent.

  // The lowest index among the resolved versions. A block with no version counts as 0. Needs the
  // map.
  virtual LogIndex get_oldest_version_index(BlockRange blocks, LogIndex as_of_index) const = 0;
  // The blocks that resolve to data, not to a tombstone or to nothing. Needs the map.
  virtual IntervalSet list_allocated_blocks(BlockRange blocks, LogIndex as_of_index) const = 0;
  // Resolves up to kMaxTransferBlocks during the call, then reads and verifies them as foreground
  // work.
  virtual void read_blocks(BlockRange blocks, LogIndex as_of_index,
                           Callback<BlockData> on_done) = 0;

  // The remaining methods are background steps: the caller holds a scheduler permit.

  // Like read_blocks(), but the scheduler does not count it as foreground load.
  virtual void read_blocks_in_background(BlockRange blocks, LogIndex as_of_index,
                                         Callback<BlockData> on_done) = 0;
  // Answers from memory, for a prefix of the blocks that bounds its CPU time. Needs the map of the
  // first block.
  virtual BlockChanges list_changes(const ChangeQuery& query) const = 0;

  // Resolves one step of a scan during the call, then reads and verifies the data. It skips
  // extents by their highest index, and bounds its CPU time, so a batch may be empty. Returns the
  // step's cost for Permit::set_cost(). A trim of a whole extent is returned whole, by every step
  // that touches the extent, even for blocks that have since been written. Other trims may also
  // repeat, and reach beyond the step.
  virtual size_t read_versions(const VersionQuery& query, Callback<VersionData> on_done) = 0;
  // The same, but only for the data versions to which the live snapshot at `snapshot_index`
  // resolves. It returns no tombstones.
  virtual size_t read_snapshot_versions(const VersionQuery& query, LogIndex snapshot_index,
                                        Callback<VersionData> on_done) = 0;
  // Adds committed versions, none above the applied index, in any order and any number of times.
  // It keeps for each block the newest version and those that live snapshots retain. A version
  // that is already held is rewritten only if `is_repair` is set. When `on_done` reports success,
  // the versions are visible and precede every later change; sync() makes them durable. Fails with
  // kNoSpace from SpaceLevel::kCritical on, unless `is_repair` is set and slots remain. A merge of
  // up to kMaxTransferBlocks versions is atomic. Only a repair succeeds over an unreadable map
  // page.
  virtual void merge_versions(VersionBatch batch, bool is_repair, Callback<Result<>> on_done) = 0;
};

}  // namespace steadydisk
