#include "io/fill_pattern.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

class WriteOrderTest : public StoreFixture {
 protected:
  static constexpr uint32_t kWriteBlocks = 12;

  // Frees every other slot, so that the next write has enough parts for a shared flush.
  void fragment_free_slots() {
    commit_operation(make_write({100, 2 * kWriteBlocks + 1}, 1));
    for (BlockNumber block = 101; block < 100 + 2 * kWriteBlocks; block += 2) {
      commit_operation(make_trim({block, 1}));
    }
    world.run_for(1s);
  }
  // Cuts the power at 200 instants of two overlapping batches.
  void expect_no_unreadable_entry_after_power_losses(uint32_t blocks_per_entry) {
    size_t recovered_count = 0;
    for (int step = 0; step < 200; ++step) {
      for (BlockNumber first = 0; first < 2 * kWriteBlocks; first += blocks_per_entry) {
        ASSERT_TRUE(append_operation(make_write({first, blocks_per_entry}, 2 + step)));
        if (first + blocks_per_entry == kWriteBlocks) {
          world.run_for(1us);
        }
      }
      world.run_for(step * 3us);
      ASSERT_TRUE(restart_store());
      ASSERT_EQ(get_damaged_position(), LogPosition{}) << "step=" << step;
      recovered_count += get_replica().get_log_tail().size();
      get_replica().truncate_log(get_applied_index() + 1);
      world.run_for(1s);
    }
    EXPECT_GT(recovered_count, 0);
  }
};

TEST_F(WriteOrderTest, PowerLossLeavesNoRecordWithoutItsData) {
  expect_no_unreadable_entry_after_power_losses(kWriteBlocks);
}

TEST_F(WriteOrderTest, PowerLossDuringASharedFlushLeavesNoRecordWithoutItsData) {
  fragment_free_slots();
  expect_no_unreadable_entry_after_power_losses(1);
}

TEST_F(WriteOrderTest, SlotWithItsPreviousContentsIsDamage) {
  ASSERT_TRUE(append_operation(make_write({0, kWriteBlocks}, 1)));
  sync_store();
  const uint64_t slot = find_slot(0, 1);
  restore_block({{slot, Buffer::copy_from(kFillPatternBlock)}}, slot);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_replica().get_log_tail().size(), 1);
  EXPECT_NE(get_damaged_position(), LogPosition{});
}

}  // namespace
}  // namespace steadydisk
