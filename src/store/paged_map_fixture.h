#pragma once

#include <gtest/gtest.h>

#include <set>

#include "store/store_test_harness.h"

namespace steadydisk {

// A store with one replica, whose entries commit at once.
class ReplicaHarness : public StoreTestHarness {
 public:
  ReplicaHarness(uint64_t seed, uint64_t size_bytes, FormatVersion version,
                 std::optional<PagedMapOptions> options)
      : StoreTestHarness(seed, size_bytes) {
    paged_map_options = options;
    process.get_runtime().versions.raise_cluster_version(version);
    STEADYDISK_CHECK(open_store() && store->create_replica(1, 1, {}));
    sync_store();
  }

  StoredReplica& get_replica() { return *store->list_replicas().front(); }
  const GroupState& get_state() { return get_replica().get_applied_state(); }
  LogIndex get_applied_index() { return get_state().head.position.index; }
  PagingStatistics get_paging() { return store->get_statistics().paging; }
  uint64_t count_used_slots() { return store->get_statistics().used_bytes / kBlockSize; }

  void commit_operation(Operation operation) {
    const Result<> result =
        get_replica().append_entry({{1, get_applied_index() + 1}, std::move(operation)});
    STEADYDISK_CHECK(result, "{}", result.error().message);
    sync_store();
    get_replica().apply_next_entry();
  }
  // Applies the entries whose apply_next_entry() a crash has undone.
  void recover_store(bool is_power_loss = true) {
    crash_store(is_power_loss);
    const Result<> result = open_store();
    STEADYDISK_CHECK(result, "{}", result.error().message);
    while (!get_replica().get_log_tail().empty()) {
      get_replica().apply_next_entry();
    }
  }
  // Returns once the background work has ended and its records are durable.
  void drain_work() {
    do {
      world.run_for(1s);
    } while (get_paging().has_background_work && failures.empty());
    world.run_for(1s);
  }
  // With their checksums.
  std::set<std::pair<VersionCursor, Checksum>> scan_data_versions() {
    std::set<std::pair<VersionCursor, Checksum>> versions;
    for (VersionQuery query{.indexes = {{1, kMaxLogIndex}}}; query.start.block < query.end_block;) {
      const VersionData data = read_versions(get_replica(), query);
      STEADYDISK_CHECK(data.batch.is_valid() && data.corrupt_versions.empty() &&
                       data.batch.next > query.start);
      for (const BlockVersion& version : data.batch.versions) {
        if (!version.is_tombstone) {
          versions.insert({{version.blocks.first, version.index}, version.checksum});
        }
      }
      query.start = data.batch.next;
    }
    return versions;
  }
  // A hole reads as zeros.
  Buffer read_data(BlockRange blocks, LogIndex as_of_index) {
    const BlockData result = read_blocks(get_replica(), blocks, as_of_index);
    EXPECT_TRUE(result.corrupt_versions.empty()) << "first_block=" << blocks.first;
    EXPECT_EQ(result.checksums, compute_block_checksums(result.data));
    return result.data.empty() ? Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize)
                               : result.data;
  }
};

// Applies the same entries to a paged store and to one without pages, which is the reference.
class PagedStorePair {
 public:
  PagedStorePair(uint64_t seed, PagedMapOptions options, FormatVersion version = kPagedMapVersion,
                 uint64_t size_bytes = 64 << 20)
      : paged(seed, size_bytes, version, options),
        reference(seed, size_bytes, version, std::nullopt) {}

  void commit_operation(const Operation& operation) {
    paged.commit_operation(operation);
    reference.commit_operation(operation);
  }
  void write_blocks(BlockRange blocks) {
    Mutation write = make_write(blocks, ++last_seed);
    write.snapshot_epoch = reference.get_state().head.snapshot_epoch;
    commit_operation(write);
  }
  void trim_blocks(BlockRange blocks) {
    Mutation trim = make_trim(blocks);
    trim.snapshot_epoch = reference.get_state().head.snapshot_epoch;
    commit_operation(trim);
  }
  void fill_blocks(BlockRange blocks) {
    for (BlockNumber first = blocks.first; first < blocks.get_end(); first += kMaxTransferBlocks) {
      write_blocks({first, std::min(kMaxTransferBlocks, blocks.get_end() - first)});
    }
  }
  // Takes a snapshot, and keeps the newest `kept_count`.
  void take_snapshot(uint64_t kept_count) {
    const SnapshotEpoch end = reference.get_state().head.snapshot_epoch + 2;
    commit_operation(SnapshotUpdate{end - 1, {{end - std::min(kept_count, end - 1), end}}});
  }

  std::vector<LogIndex> list_readable_indexes() {
    std::vector<LogIndex> indexes{reference.get_applied_index()};
    for (const SnapshotCut& cut : reference.get_state().snapshots) {
      indexes.push_back(cut.index);
    }
    return indexes;
  }
  void expect_equal_data(BlockRange blocks, LogIndex as_of_index) {
    EXPECT_TRUE(std::ranges::equal(paged.read_data(blocks, as_of_index).get_bytes(),
                                   reference.read_data(blocks, as_of_index).get_bytes()))
        << "first_block=" << blocks.first << " as_of_index=" << as_of_index;
  }
  // Of every block of the first `extent_count` extents, in every snapshot.
  void expect_equal_contents(uint32_t extent_count) {
    for (const LogIndex index : list_readable_indexes()) {
      for (BlockNumber first = 0;
           first < extent_count * kBlocksPerExtent && !testing::Test::HasFailure();
           first += kMaxTransferBlocks) {
        expect_equal_data({first, kMaxTransferBlocks}, index);
      }
    }
    EXPECT_TRUE(paged.scan_data_versions() == reference.scan_data_versions());
    const Result<> consistency = paged.store->check_consistency();
    EXPECT_TRUE(consistency) << consistency.error().message;
    EXPECT_TRUE(paged.failures.empty());
  }
  // It needs a buffer_slot_count of 0.
  void expect_equal_space() {
    paged.drain_work();
    reference.drain_work();
    EXPECT_EQ(paged.count_used_slots(), reference.count_used_slots());
    EXPECT_EQ(paged.get_replica().get_used_bytes(), reference.get_replica().get_used_bytes());
    EXPECT_EQ(paged.get_replica().get_retained_bytes(),
              reference.get_replica().get_retained_bytes());
  }

  ReplicaHarness paged;
  ReplicaHarness reference;
  uint64_t last_seed = 0;
};

}  // namespace steadydisk
