#include "store/media_error_device.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

class UnreadableJournalTest : public StoreFixture {
 protected:
  void SetUp() override {
    commit_operation(make_write({0, 8}, 1));
    commit_operation(Barrier{});
    world.run_for(1s);
    journal_end = store->get_journal_sequence();
    wrap_device = [this](std::unique_ptr<Device> device) {
      return std::make_unique<MediaErrorDevice>(std::move(device), unreadable_blocks);
    };
  }
  void make_unreadable(uint64_t position) {
    const uint64_t block = geometry.journal.get_block(position);
    unreadable_blocks.insert({block, block + 1});
  }

  IntervalSet unreadable_blocks;
  uint64_t journal_end = 0;
};

TEST_F(UnreadableJournalTest, UnusedBlocksAreSkippedAndThenRewritten) {
  make_unreadable(journal_end + 1);
  make_unreadable(journal_end + 20);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 8}, 1));
  EXPECT_EQ(get_damaged_position(), LogPosition{});
  store->scrub_metadata();
  EXPECT_TRUE(world.run_until([&] { return unreadable_blocks.empty(); }, 10s));
}

// A power loss leaves one in each unfinished record, and a stalled device has many of those.
TEST_F(UnreadableJournalTest, ManyScatteredBlocksAreNoFailureOfTheDevice) {
  for (uint64_t offset = 2; offset < 54; ++offset) {
    if (offset % 3 != 0) {
      make_unreadable(journal_end + offset);
    }
  }
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 8}, 1));
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

TEST_F(UnreadableJournalTest, ManyConsecutiveBlocksAreAFailureOfTheDevice) {
  for (uint64_t offset = 2; offset < 36; ++offset) {
    make_unreadable(journal_end + offset);
  }
  EXPECT_EQ(restart_store().error().code, ErrorCode::kIoError);
}

TEST_F(UnreadableJournalTest, BlockAtTheEndMayHaveHeldAnAcknowledgedRecord) {
  make_unreadable(journal_end);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 8}, 1));
  EXPECT_EQ(get_damaged_position(), kUnknownPosition);
}

TEST_F(UnreadableJournalTest, DurableRecordIsNeverSkipped) {
  make_unreadable(journal_end - 2);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kCorruption);
  make_unreadable(journal_end - 1);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kIoError);
  unreadable_blocks = {};
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_applied_index(), 2);
}

}  // namespace
}  // namespace steadydisk
