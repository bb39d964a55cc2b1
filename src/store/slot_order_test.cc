#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Each page of the replica has a version for each of kSnapshotCount snapshots, and a newer one.
class SlotOrderTest : public StoreFixture {
 protected:
  static constexpr uint32_t kPageCount = 24;
  static constexpr SnapshotEpoch kSnapshotCount = 2;

  SlotOrderTest() {
    for (SnapshotEpoch epoch = 1; epoch <= kSnapshotCount + 1; ++epoch) {
      for (uint32_t count = 0; count < kPageCount; ++count) {
        commit_operation(make_write({count * 7 % kPageCount * 2, 2}, epoch));
      }
      if (epoch <= kSnapshotCount) {
        commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
      }
    }
    world.run_for(1s);
  }

  StoredReplica& copy_replica(uint32_t max_data_blocks) {
    StoredReplica& target = **store->create_replica(1, 2, get_replica().get_applied_state());
    for (VersionQuery query{.indexes = {{1, kMaxLogIndex}}, .max_data_blocks = max_data_blocks};
         query.start.block < query.end_block;) {
      const VersionBatch batch = read_versions(get_replica(), query).batch;
      STEADYDISK_CHECK(batch.is_valid() && merge_versions(target, batch, false));
      query.start = batch.next;
    }
    return target;
  }
  uint64_t get_read_count() const { return disk.get_statistics().read_count; }
};

TEST_F(SlotOrderTest, ScanReadsEachVersionOfAPageOnce) {
  const uint64_t initial_count = get_read_count();
  copy_replica(kMaxTransferBlocks);
  EXPECT_LE(get_read_count() - initial_count, kPageCount * (kSnapshotCount + 1));
}

TEST_F(SlotOrderTest, EachPageOfACopyIsOneDeviceRead) {
  StoredReplica& target = copy_replica(/*max_data_blocks=*/9);
  std::vector<LogIndex> indexes;
  for (const SnapshotCut& cut : target.get_applied_state().snapshots) {
    indexes.push_back(cut.index);
  }
  indexes.push_back(get_applied_index());
  const uint64_t initial_count = get_read_count();
  for (uint64_t seed = 1; const LogIndex index : indexes) {
    for (BlockNumber block = 0; block < 2 * kPageCount; block += 2) {
      ASSERT_TRUE(std::ranges::equal(read_blocks(target, {block, 2}, index).data.get_bytes(),
                                     make_test_data({block, 2}, seed).get_bytes()));
    }
    ++seed;
  }
  EXPECT_EQ(get_read_count() - initial_count, kPageCount * indexes.size());
}

TEST_F(SlotOrderTest, SnapshotScanReadsOnlyTheSnapshotsData) {
  constexpr BlockNumber kFirstBlock = 6;
  commit_operation(make_trim({0, kFirstBlock}));
  commit_operation(SnapshotUpdate{kSnapshotCount + 1, {{1, kSnapshotCount + 2}}});
  const LogIndex snapshot_index = get_replica().get_applied_state().snapshots.back().index;
  commit_operation(make_trim({0, kBlocksPerExtent}));

  const uint64_t initial_bytes = disk.get_statistics().read_bytes;
  BlockNumber next_block = kFirstBlock;
  for (VersionQuery query{.indexes = {{1, kMaxLogIndex}}}; query.start.block < query.end_block;) {
    const VersionBatch batch =
        wait_for_result<VersionData>([&](auto on_done) {
          get_replica().read_snapshot_versions(query, snapshot_index, on_done);
        }).batch;
    for (const BlockVersion& version : batch.versions) {
      const BlockRange block{next_block++, 1};
      ASSERT_EQ(version.blocks, block);
      ASSERT_EQ(version.checksum,
                compute_checksum(make_test_data(block, kSnapshotCount + 1).get_bytes()));
    }
    EXPECT_TRUE(batch.is_valid());
    query.start = batch.next;
  }
  EXPECT_EQ(next_block, 2 * kPageCount);
  EXPECT_EQ(disk.get_statistics().read_bytes - initial_bytes,
            (next_block - kFirstBlock) * kBlockSize);
}

}  // namespace
}  // namespace steadydisk
