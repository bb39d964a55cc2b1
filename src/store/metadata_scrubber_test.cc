#include "store/store_fixture.h"

namespace steadydisk {
namespace {

class MetadataScrubberTest : public StoreFixture {
 protected:
  // Returns the number of damaged blocks that this scrub has found.
  uint64_t scrub_metadata() {
    const uint64_t old_count = store->get_statistics().damaged_metadata_block_count;
    store->scrub_metadata();
    world.run_for(10s);
    return store->get_statistics().damaged_metadata_block_count - old_count;
  }
  void expect_repair() {
    EXPECT_GT(scrub_metadata(), 0);
    EXPECT_EQ(scrub_metadata(), 0);
    const Result<> result = restart_store();
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_EQ(get_damaged_position(), LogPosition{});
  }
  Superblock read_superblock() { return *decode_superblock(disk.get_image().at(0).get_bytes()); }
};

TEST_F(MetadataScrubberTest, FindsNothingWhileJournalAndLogWrap) {
  disk.get_options().extra_read_delay = 30ms;
  for (uint64_t seed = 1; seed <= 20000; ++seed) {
    store->scrub_metadata();
    commit_operation(make_write({static_cast<BlockNumber>(seed % 900), 1}, seed));
  }
  EXPECT_GT(read_superblock().log_start, geometry.checkpoint_log.block_count);
  EXPECT_EQ(scrub_metadata(), 0);
  EXPECT_EQ(store->get_statistics().damaged_metadata_block_count, 0);
}

TEST_F(MetadataScrubberTest, RewritesUnusedJournalBlock) {
  destroy_journal_block(store->get_journal_sequence());
  expect_repair();
}

TEST_F(MetadataScrubberTest, CheckpointsPastDamagedRecord) {
  commit_operation(make_write({0, 2}, 1));
  destroy_journal_block(store->get_journal_sequence() - 1);
  commit_operation(make_write({2, 2}, 2));
  expect_repair();
  EXPECT_TRUE(has_data({0, 2}, 1));
}

TEST_F(MetadataScrubberTest, CheckpointsPastLostRecord) {
  const SimulatedDisk::Image old_image = disk.get_image();
  commit_operation(make_write({0, 2}, 1));
  restore_block(old_image, geometry.journal.get_block(store->get_journal_sequence() - 1));
  expect_repair();
  EXPECT_TRUE(has_data({0, 2}, 1));
}

TEST_F(MetadataScrubberTest, ReplacesEveryDamagedCheckpointPage) {
  for (uint32_t block = 0; block < 1400; ++block) {
    commit_operation(make_write({block * 3, 1}, 1));
  }
  for (uint64_t page = 0; page < 8; ++page) {
    world.run_for(1s);
    const Superblock superblock = read_superblock();
    const uint64_t position =
        superblock.log_start + (superblock.log_end - 1 - superblock.log_start) * page / 7;
    overwrite_sector(geometry.checkpoint_log.get_block(position), page);
    expect_repair();
    EXPECT_TRUE(has_data({3, 1}, 1));
  }
}

TEST_F(MetadataScrubberTest, RepairsCheckpointLogWithFullMetadataArea) {
  for (BlockNumber block = 0; append_operation(make_trim({block, 1})); block += 2) {
    apply_tail();
  }
  for (int count = 0; count < 5; ++count) {
    world.run_for(1s);
    overwrite_sector(geometry.checkpoint_log.get_block(read_superblock().log_end - 1), 0);
    expect_repair();
  }
}

TEST_F(MetadataScrubberTest, RewritesSuperblockCopy) {
  overwrite_sector(kBlocksPerSuperblockCopy, 0);
  EXPECT_EQ(scrub_metadata(), 1);
  overwrite_sector(0, 0);
  EXPECT_TRUE(restart_store());
}

}  // namespace
}  // namespace steadydisk
