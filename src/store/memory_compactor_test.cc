#include "store/store_fixture.h"

namespace steadydisk {
namespace {

class MemoryCompactorTest : public StoreFixture {
 protected:
  MemoryCompactorTest() : StoreFixture(128 << 20) {}

  uint64_t sample_memory_bytes() {
    for (int count = 0; count < 30; ++count) {
      store->record_resident_bytes(0);
      world.run_for(100ms);
    }
    return store->get_statistics().memory_bytes;
  }
};

TEST_F(MemoryCompactorTest, DeletingOneOfTwoInterleavedReplicasFreesHalfOfTheMemory) {
  constexpr uint32_t kExtentCount = 2000;
  process.get_runtime().versions.raise_cluster_version(kSparseFormatVersion);
  memory_options.budget_bytes = 48 << 20;
  world.run_for(1s);
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(store->create_replica(2, 2, {}));
  const auto commit_on_both = [&](const Operation& operation) {
    for (StoredReplica* replica : store->list_replicas()) {
      const LogIndex index = replica->get_applied_state().head.position.index + 1;
      ASSERT_TRUE(replica->append_entry({{1, index}, operation}));
      replica->apply_next_entry();
    }
    sync_store();
  };
  // Each extent gets a newest version, a retained version and a retained trim.
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
      commit_on_both(make_write({extent * kBlocksPerExtent, 1}, seed));
      commit_on_both(make_trim({extent * kBlocksPerExtent + 8, 8}));
    }
    commit_on_both(SnapshotUpdate{seed, {{1, seed + 1}}});
  }
  const uint64_t peak_bytes = sample_memory_bytes();
  store->delete_replica(2);
  EXPECT_LT(sample_memory_bytes(), peak_bytes * 55 / 100);

  const LogIndex snapshot_index = *get_replica().get_applied_state().find_snapshot(1);
  for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
    ASSERT_TRUE(has_data({extent * kBlocksPerExtent, 1}, 2));
    ASSERT_TRUE(has_data({extent * kBlocksPerExtent, 1}, 1, snapshot_index));
  }
}

}  // namespace
}  // namespace steadydisk
