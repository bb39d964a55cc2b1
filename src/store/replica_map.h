#pragma once

#include "store/store_core.h"

namespace steadydisk {

// The block versions of one replica: the union of its buffer and its pages. The methods are those
// of StoredReplica, unless they say more.
class ReplicaMap {
 public:
  // It gets a map that is exact for the query's blocks. It returns the step's cost.
  using ScanStep = absl::AnyInvocable<size_t(const VersionMap* versions, const VersionQuery& query,
                                             const GroupState& state)>;

  ReplicaMap(StoreCore& core, const ReplicaState& replica) : core_(core), replica_(replica) {}

  PageUsage get_page_usage() const;
  bool is_loaded(BlockRange blocks) const;
  // `extent_numbers` are pinned, and the pages among them with an index of at least `min_index` are
  // loaded. `on_loaded` never runs inside the call, nor after the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> pin_extents(const IntervalSet& extent_numbers,
                                                  LogIndex min_index, IoClass io_class,
                                                  Callback<Result<>> on_loaded);
  std::vector<uint32_t> list_damaged_extents() const;
  void discard_damaged_page(uint32_t extent_number);

  StoredVersion resolve_block(BlockNumber block, LogIndex as_of_index) const;
  // These two ignore a page that is not loaded.
  bool contains_version(BlockNumber block, LogIndex index) const;
  bool is_version_needed(BlockNumber block, LogIndex index) const;

  bool can_trim_free_space(BlockRange blocks) const;
  bool is_trim_retaining(BlockRange blocks) const;
  BlockRange widen_trim(BlockRange blocks, Interval extent_numbers) const;
  BlockChanges list_changes(ChangeQuery query, BlockNumber base_end) const;

  void read_blocks(BlockRange blocks, LogIndex as_of_index, IoClass io_class,
                   Callback<BlockData> on_done);
  // Calls `step` for a prefix of `query`, with the versions and the state that are current now. It
  // runs inside the call unless a page must be loaded, and gets null if that fails.
  size_t run_scan_step(VersionQuery query, ScanStep step);

 private:
  const PagedMap* find_map() const {
    return core_.pager ? core_.state.get_pages().find_live_map(replica_.get_member_id()) : nullptr;
  }
  const MapPage* find_page(BlockNumber block) const;
  // The first extent of `numbers` with a page, or `numbers.end`.
  uint32_t find_first_paged_number(Interval numbers) const;
  // Null unless `blocks` lie in one extent, whose page is loaded.
  std::shared_ptr<const VersionMap> find_merged_extent(BlockRange blocks) const;
  size_t run_scan_step_after_load(const MapPage& page, VersionQuery query, ScanStep step);

  StoreCore& core_;
  const ReplicaState& replica_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
