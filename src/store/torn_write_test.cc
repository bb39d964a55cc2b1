#include "io/fill_pattern.h"
#include "store/store_fixture.h"
#include "store/test_corruption.h"

namespace steadydisk {
namespace {

// Recovers stores of an older release, which wrote each record in parallel with its data.
class TornWriteTest : public StoreFixture {
 protected:
  static constexpr uint32_t kWriteBlocks = 8;

  void append_write(uint64_t seed) {
    ASSERT_TRUE(append_operation(make_write({0, kWriteBlocks}, seed)));
  }
  // Gives the slot of block 0 of the write of `seed` the contents that it has in `old_image`.
  void undo_slot_write(uint64_t seed) {
    const uint64_t slot = find_slot(0, seed);
    old_image.try_emplace(slot, Buffer::copy_from(kFillPatternBlock));
    restore_block(old_image, slot);
  }
  void release_first_slots() {
    // A large image keeps the checkpoint log from releasing these changes at once.
    for (BlockNumber first = 32; first < 1024; first += 32) {
      commit_operation(make_write({first, 32}, 1));
    }
    commit_operation(make_write({0, kWriteBlocks}, 2));
    world.run_for(1s);
  }
  void expect_recovery(size_t tail_size, bool is_damaged) {
    crash_store();
    convert_to_older_release(disk);
    ASSERT_TRUE(open_store());
    EXPECT_EQ(get_replica().get_log_tail().size(), tail_size);
    EXPECT_EQ(get_damaged_position() != LogPosition{}, is_damaged);
  }

  SimulatedDisk::Image old_image = disk.get_image();
};

TEST_F(TornWriteTest, UnusedSlotIsProof) {
  append_write(1);
  sync_store();
  undo_slot_write(1);
  expect_recovery(0, /*is_damaged=*/false);
}

TEST_F(TornWriteTest, ZerosInAnUnusedSlotAreDamage) {
  append_write(1);
  sync_store();
  old_image[find_slot(0, 1)] = Buffer::allocate_zeroed(kBlockSize);
  undo_slot_write(1);
  expect_recovery(1, /*is_damaged=*/true);
}

TEST_F(TornWriteTest, UnprovenTearIsReportedUntilItsEntryIsRemoved) {
  append_write(1);
  sync_store();
  overwrite_sector(find_slot(0, 1), 3);
  expect_recovery(1, /*is_damaged=*/true);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(store->may_be_torn(/*member_id=*/1, /*index=*/1));

  get_replica().truncate_log(1);
  sync_store();
  ASSERT_TRUE(restart_store());
  append_write(2);
  sync_store();
  overwrite_sector(find_slot(0, 2), 3);
  ASSERT_TRUE(restart_store());
  EXPECT_FALSE(store->may_be_torn(/*member_id=*/1, /*index=*/1));
}

TEST_F(TornWriteTest, CheckpointedEntryMayBeTornOnlyIfAnEarlierRecoveryFoundItUnreadable) {
  append_write(1);
  sync_store();
  ASSERT_TRUE(restart_store());
  overwrite_sector(find_slot(0, 1), 3);
  expect_recovery(1, /*is_damaged=*/true);
  EXPECT_FALSE(store->may_be_torn(/*member_id=*/1, /*index=*/1));
  expect_recovery(1, /*is_damaged=*/true);
  EXPECT_TRUE(store->may_be_torn(/*member_id=*/1, /*index=*/1));
}

TEST_F(TornWriteTest, ZerosAreDamageEvenIfTheSlotHeldZeros) {
  Mutation zeros = make_write({0, kWriteBlocks}, 1);
  zeros.data = Buffer::allocate_zeroed(zeros.data.size());
  zeros.checksums = compute_block_checksums(zeros.data);
  commit_operation(zeros);
  release_first_slots();
  old_image = disk.get_image();
  append_write(3);
  sync_store();
  ASSERT_EQ(compute_checksum(old_image.at(find_slot(0, 3)).get_bytes()), zeros.checksums[0]);
  undo_slot_write(3);
  expect_recovery(1, /*is_damaged=*/true);
}

// The write of seed 3 reuses the slots of the write of seed 1. The parameter is whether a
// checkpoint lies between them.
class ReusedSlotTest : public TornWriteTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    commit_operation(make_write({0, kWriteBlocks}, 1));
    slot = find_slot(0, 1);
    release_first_slots();
    if (GetParam()) {
      ASSERT_TRUE(restart_store());
    }
    old_image = disk.get_image();
    append_write(3);
    sync_store();
    ASSERT_EQ(find_slot(0, 3), slot);
  }

  uint64_t slot = 0;
};

TEST_P(ReusedSlotTest, PreviousContentsAreProof) {
  undo_slot_write(3);
  expect_recovery(0, /*is_damaged=*/false);
}

TEST_P(ReusedSlotTest, ZerosAreDamage) {
  old_image[slot] = Buffer::allocate_zeroed(kBlockSize);
  undo_slot_write(3);
  expect_recovery(1, /*is_damaged=*/true);
}

INSTANTIATE_TEST_SUITE_P(Checkpoint, ReusedSlotTest, testing::Bool());

TEST_F(TornWriteTest, UnwrittenSlotIsProofForALaterBatchInFlight) {
  disk.get_options().latency = {1ms, 1ms};
  append_write(1);
  world.run_for(100us);
  StoredReplica* other = store->create_replica(2, 2, {}).value();
  ASSERT_TRUE(other->append_entry({{1, 1}, make_write({0, kWriteBlocks}, 2)}));
  sync_store();
  undo_slot_write(1);
  overwrite_sector(find_slot(0, 2), 3);
  expect_recovery(0, /*is_damaged=*/false);
  other = store->list_replicas().back();
  EXPECT_TRUE(other->get_log_tail().empty() && !other->get_metadata().restart);
}

TEST_F(TornWriteTest, UnwrittenSlotIsNoProofForAnEarlierBatch) {
  disk.get_options().latency = {1ms, 1ms};
  append_write(1);
  world.run_for(100us);
  append_write(2);
  sync_store();
  overwrite_sector(find_slot(0, 1), 3);
  undo_slot_write(2);
  expect_recovery(1, /*is_damaged=*/true);
}

TEST_F(TornWriteTest, LostWriteThatALaterRecordShowsToBeDurableIsDamage) {
  append_write(1);
  sync_store();
  append_write(2);
  sync_store();
  undo_slot_write(1);
  expect_recovery(2, /*is_damaged=*/true);
}

TEST_F(TornWriteTest, TornReplacementKeepsItsEntry) {
  process.get_runtime().versions.raise_cluster_version(2);
  append_write(1);
  world.run_for(1s);
  ASSERT_TRUE(get_replica().replace_entry({{1, 1}, make_write({0, kWriteBlocks}, 2)}));
  sync_store();
  undo_slot_write(2);
  expect_recovery(1, /*is_damaged=*/true);
}

}  // namespace
}  // namespace steadydisk
