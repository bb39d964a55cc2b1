#include <gmock/gmock.h>

#include "group/replica_cost.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

class SpaceAccountTest : public StoreFixture {
 protected:
  SpaceAccountTest() : StoreFixture(128 << 20) {
    process.get_runtime().versions.raise_cluster_version(kSparseFormatVersion);
    world.run_for(1s);
  }

  void take_snapshot() {
    const SnapshotEpoch epoch = get_replica().get_applied_state().head.snapshot_epoch + 1;
    commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
  }
  void write_one_block_in_each_extent() {
    for (uint32_t extent = 0; extent < kExtentsPerGroup; ++extent) {
      ASSERT_TRUE(append_operation(make_write({extent * kBlocksPerExtent + 7, 1}, 1)));
    }
    apply_tail();
  }
};

TEST_F(SpaceAccountTest, ThinExtentsCostLittleAlsoWithASnapshotAndAfterARestart) {
  write_one_block_in_each_extent();
  EXPECT_LT(store->get_statistics().memory_bytes, kExtentsPerGroup * 170);
  EXPECT_LT(store->get_statistics().metadata_bytes, kExtentsPerGroup * 26);
  take_snapshot();
  write_one_block_in_each_extent();
  world.run_for(1s);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_used_slots(), 2 * kExtentsPerGroup);
  EXPECT_LT(store->get_statistics().memory_bytes, kExtentsPerGroup * 220);
}

TEST_F(SpaceAccountTest, TrimReturnsTheMemoryOfADenseExtent) {
  const uint64_t initial_bytes = store->get_statistics().memory_bytes;
  for (BlockNumber block = 0; block < kBlocksPerExtent; block += kMaxTransferBlocks) {
    commit_operation(make_write({block, kMaxTransferBlocks}, 1));
  }
  EXPECT_NEAR(store->get_statistics().memory_bytes - initial_bytes, 12 * kBlocksPerExtent, 200);
  commit_operation(make_trim({1, kBlocksPerExtent - 1}));
  EXPECT_LT(store->get_statistics().memory_bytes - initial_bytes, 256);
}

TEST_F(SpaceAccountTest, RetainedTrimsAreStoredAndTransferredAsRanges) {
  constexpr uint64_t kSnapshotCount = 400;
  constexpr BlockRange kFreeBlocks{64, kBlocksPerExtent - 64};
  for (uint64_t count = 0; count < kSnapshotCount; ++count) {
    commit_operation(make_trim(kFreeBlocks));
    take_snapshot();
  }
  world.run_for(1s);
  ASSERT_TRUE(restart_store());
  const StoreStatistics source = store->get_statistics();
  EXPECT_LT(source.metadata_bytes, kSnapshotCount * 170);

  StoredReplica* target = *store->create_replica(1, 2, get_replica().get_applied_state());
  size_t version_count = 0;
  for (VersionQuery query{.indexes = {{1, kMaxLogIndex}}}; query.start.block < query.end_block;) {
    const VersionBatch batch = read_versions(get_replica(), query).batch;
    ASSERT_TRUE(merge_versions(*target, batch, false));
    version_count += batch.versions.size();
    query.start = batch.next;
  }
  EXPECT_LT(version_count, kSnapshotCount * 8);
  EXPECT_LE(store->get_statistics().metadata_bytes, 2 * source.metadata_bytes);
  for (const SnapshotCut& cut : target->get_applied_state().snapshots) {
    ASSERT_EQ(target->get_oldest_version_index(kFreeBlocks, cut.index), cut.index);
  }

  store->delete_replica(2);
  commit_operation(SnapshotUpdate{kSnapshotCount, {}});
  world.run_for(1s);
  EXPECT_LT(store->get_statistics().metadata_bytes, 500);
  EXPECT_LT(store->get_statistics().memory_bytes, kReplicaMemoryBytes + 1000);
}

TEST_F(SpaceAccountTest, NewReplicaCostsWhatPlacementExpects) {
  const uint64_t metadata_bytes = store->get_statistics().metadata_bytes;
  const Result<StoredReplica*> created = store->create_replica(
      2, 2, GroupState::make_initial({.generation = 1, .voters = {{1, 1}, {2, 2}, {3, 3}}}, 0));
  ASSERT_TRUE(created);
  process.get_runtime().versions.raise_cluster_version(kNewestVersion);
  ReplicaMetadata metadata;
  metadata.label.wrapped_key.resize(133);  // From Vault.
  (*created)->set_metadata(metadata);
  EXPECT_LE(store->get_statistics().metadata_bytes, metadata_bytes + kReplicaMetadataBytes);
}

TEST_F(SpaceAccountTest, MemoryBudgetRefusesGrowthButNotDeletion) {
  memory_options.budget_bytes = 1 << 20;
  EXPECT_THAT(restart_store().error().message, HasSubstr("needs at least 16 MiB"));
  memory_options.budget_bytes = 15 << 20;
  ASSERT_TRUE(restart_store());

  std::set<SpaceLevel> levels;
  Result<> result;
  for (uint32_t count = 0; result; ++count) {
    result = append_operation(
        make_trim({count % kExtentsPerGroup * kBlocksPerExtent + count / kExtentsPerGroup, 1}));
    levels.insert(store->get_space_level());
    if (count % 64 == 0) {
      apply_tail();
    }
  }
  apply_tail();
  EXPECT_EQ(levels.size(), 4);
  EXPECT_EQ(store->get_scarcest_resource(), SpaceResource::kMemory);
  EXPECT_THAT(result.error().message, HasSubstr("memory_budget"));
  EXPECT_THAT(append_operation(make_write({0, 1}, 1)).error().message, HasSubstr("memory_budget"));
  EXPECT_THAT(store->create_replica(2, 2, {}).error().message, HasSubstr("memory_budget"));

  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kExhausted);
  EXPECT_FALSE(append_operation(make_trim({kBlocksPerExtent - 1, 1})));
  EXPECT_TRUE(append_operation(make_trim({0, kBlocksPerExtent})));  // It merges tombstones.
  store->delete_replica(1);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kExhausted);  // Until the maps are freed.
  world.run_for(1s);
  EXPECT_EQ(store->get_statistics().memory_bytes, 0);
}

TEST_F(SpaceAccountTest, ResidentMemoryBeyondTheOtherSharesRefusesWrites) {
  const uint64_t budget_bytes = store->get_statistics().memory_budget_bytes;
  store->record_resident_bytes(budget_bytes - (8 << 20));
  EXPECT_THAT(append_operation(make_write({0, 1}, 1)).error().message, HasSubstr("memory_budget"));
  store->record_resident_bytes(budget_bytes / 2);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kAvailable);
}

TEST_F(SpaceAccountTest, PartlyUsedSpansCountUntilTheyAreEmpty) {
  StoredReplica& other = **store->create_replica(2, 2, {});
  for (uint32_t extent = 0; extent < kExtentsPerGroup; ++extent) {
    const Mutation trim = make_trim({extent * kBlocksPerExtent, 1});
    ASSERT_TRUE(other.append_entry({{1, extent + 1}, trim}));
    commit_operation(trim);
    other.apply_next_entry();
  }
  const auto sample_memory_bytes = [&] {
    world.run_for(1s);
    store->record_resident_bytes(0);
    return store->get_statistics().memory_bytes;
  };
  const uint64_t peak_bytes = sample_memory_bytes();
  store->delete_replica(2);
  EXPECT_GT(sample_memory_bytes(), peak_bytes * 3 / 4);
  store->delete_replica(1);
  EXPECT_EQ(sample_memory_bytes(), 0);
}

TEST(MemoryBudgetTest, BudgetAboveTheHostsLimitIsRefused) {
  EXPECT_THAT(
      plan_memory_budget({.budget_bytes = 1 << 30, .host_bytes = 1 << 29}, Geometry(1 << 16))
          .error()
          .message,
      HasSubstr("1024 MiB, but its host or cgroup allows 512 MiB"));
}

TEST(MemoryBudgetTest, DefaultHoldsAFullStoreAndFitsTheHost) {
  const Geometry geometry(uint64_t{1} << 30);
  EXPECT_GT(plan_memory_budget({}, geometry)->map_bytes * 3 / 4, geometry.slot_count * 24);
  EXPECT_EQ(plan_memory_budget({.host_bytes = uint64_t{16} << 30}, geometry)->total_bytes,
            uint64_t{16} << 30);
}

}  // namespace
}  // namespace steadydisk
