#pragma once

#include <list>

#include "store/replica_map.h"

namespace steadydisk {

// Turns the calls of one replica into changes and data transfers.
class DeviceReplica final : public StoredReplica {
 public:
  DeviceReplica(StoreCore& core, const ReplicaState& state)
      : core_(core), state_(state), map_(core, state) {}

  GroupId get_group_id() const override { return state_.get_group_id(); }
  MemberId get_member_id() const override { return state_.get_member_id(); }
  void list_state(PrefetchList& list) const override {
    list.add_object(*this);
    list.add_object(state_);
  }
  uint64_t get_used_bytes() const override {
    return (state_.get_usage().slot_count + map_.get_page_usage().slot_count) * kBlockSize;
  }
  uint64_t get_retained_bytes() const override {
    return (state_.get_usage().retained_slot_count + map_.get_page_usage().retained_slot_count) *
           kBlockSize;
  }
  const ReplicaMetadata& get_metadata() const override { return state_.get_metadata(); }
  void set_metadata(ReplicaMetadata metadata) override;
  const GroupState& get_applied_state() const override { return state_.get_applied_state(); }
  const std::deque<LogEntry>& get_log_tail() const override { return state_.get_tail(); }

  Result<> append_entry(LogEntry entry) override {
    return store_entry(std::move(entry), /*is_replacement=*/false);
  }
  Result<> replace_entry(LogEntry entry) override {
    return store_entry(std::move(entry), /*is_replacement=*/true);
  }
  void read_entry_data(LogIndex index, BlockRange blocks, Callback<Buffer> on_done) override;
  void truncate_log(LogIndex first_index) override;
  LogEntry apply_next_entry() override;
  void install_state(GroupState state, ReplicaMetadata metadata) override;
  void drop_term(LogIndex start_index) override;

  std::vector<PartialCopy> list_partial_copies() const override;
  size_t get_partial_copy_block_count() const override {
    return state_.get_partial_copy_slot_count();
  }
  Result<> save_partial_copy(PartialCopy copy) override;
  void release_partial_copies(LogPosition position) override;

  bool is_map_loaded(BlockRange blocks) const override { return map_.is_loaded(blocks); }
  std::shared_ptr<void> pin_map(BlockRange blocks, Callback<Result<>> on_loaded) override {
    return map_.pin_extents({get_extent_numbers(blocks)}, 0, IoClass::kForeground,
                            std::move(on_loaded));
  }
  std::vector<uint32_t> list_damaged_extents() const override {
    return map_.list_damaged_extents();
  }
  void discard_damaged_page(uint32_t extent_number) override {
    map_.discard_damaged_page(extent_number);
  }

  bool can_trim_free_space(BlockRange blocks) const override {
    return map_.can_trim_free_space(blocks);
  }
  bool is_trim_retaining(BlockRange blocks) const override {
    return map_.is_trim_retaining(blocks);
  }
  BlockRange widen_trim(BlockRange blocks, Interval extent_numbers) const override {
    return map_.widen_trim(blocks, extent_numbers);
  }
  BlockVersion get_newest_version(BlockNumber block) const override {
    const StoredVersion version =
        map_.resolve_block(block, get_applied_state().head.position.index);
    return {{block, 1}, version.index, !version.has_data(), version.checksum};
  }
  LogIndex get_oldest_version_index(BlockRange blocks, LogIndex as_of_index) const override;
  IntervalSet list_allocated_blocks(BlockRange blocks, LogIndex as_of_index) const override;
  void read_blocks(BlockRange blocks, LogIndex as_of_index, Callback<BlockData> on_done) override {
    map_.read_blocks(blocks, as_of_index, IoClass::kForeground, std::move(on_done));
  }
  void read_blocks_in_background(BlockRange blocks, LogIndex as_of_index,
                                 Callback<BlockData> on_done) override {
    map_.read_blocks(blocks, as_of_index, IoClass::kBackground, std::move(on_done));
  }
  BlockChanges list_changes(const ChangeQuery& query) const override;
  size_t read_versions(const VersionQuery& query, Callback<VersionData> on_done) override {
    return read_scan_step(query, std::nullopt, std::move(on_done));
  }
  size_t read_snapshot_versions(const VersionQuery& query, LogIndex snapshot_index,
                                Callback<VersionData> on_done) override {
    return read_scan_step(query, snapshot_index, std::move(on_done));
  }
  void merge_versions(VersionBatch batch, bool is_repair, Callback<Result<>> on_done) override;

 private:
  Result<> check_mutation_space(const Mutation& mutation, bool is_replacement) const;
  Result<> store_entry(LogEntry entry, bool is_replacement);
  size_t read_scan_step(const VersionQuery& query, std::optional<LogIndex> as_of_index,
                        Callback<VersionData> on_done);
  void write_merge(const VersionBatch& batch, bool is_repair, Callback<Result<>> on_done);
  Result<> check_merge(const VersionBatch& batch, bool is_repair) const;
  bool is_data_needed(const BlockVersion& version, bool is_repair) const;
  void record_trim(BlockRange blocks);
  void commit_merge(const std::vector<change::MergedVersion>& versions, bool is_repair);

  StoreCore& core_;
  const ReplicaState& state_;
  ReplicaMap map_;
  std::list<std::shared_ptr<void>> merge_pins_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
