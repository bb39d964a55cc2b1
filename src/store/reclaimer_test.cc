#include "store/persistence/data_area.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

TEST(DeferredSlotsTest, CountAsFreeAndReachTheAllocatorOnDemand) {
  constexpr uint64_t kSlotCount = 1000;
  SimulatedWorld world;
  SimulatedProcess process(world, "node");
  SimulatedDisk disk(world, 8 << 20);
  const std::unique_ptr<Device> raw_device = disk.open_device(process);
  PacedScheduler scheduler(process);
  StoreDevice device(process, *raw_device, scheduler);
  DataArea area(device, 1, kSlotCount);
  size_t deferral_count = 0;
  area.set_deferral_handler([&] { ++deferral_count; });

  const SlotList slots = area.allocate_slots(kSlotCount);
  area.pin_slot(slots.back());
  area.free_slots({slots.begin(), slots.end()});
  EXPECT_EQ(deferral_count, 1);
  EXPECT_EQ(area.get_allocator().get_free_count(), 0);
  EXPECT_EQ(area.get_free_slot_count(), kSlotCount - 1);

  EXPECT_EQ(area.free_deferred_slots(100), 100);
  EXPECT_EQ(area.get_allocator().get_free_count(), 100);
  EXPECT_EQ(std::ranges::count(area.allocate_slots(kSlotCount - 1), slots.back()), 0);
  EXPECT_FALSE(area.has_deferred_slots());
}

class ReclaimerTest : public StoreFixture {
 protected:
  static constexpr uint32_t kBlockCount = 4 * kBlocksPerExtent;

  ReclaimerTest() : StoreFixture(96 << 20) {}

  // Writes the first `run_length` of every kMaxTransferBlocks blocks.
  void write_blocks(uint32_t run_length, uint64_t seed) {
    for (BlockNumber block = 0; block < kBlockCount; block += kMaxTransferBlocks) {
      commit_operation(make_write({block, run_length}, seed));
    }
  }
  uint64_t get_backlog_slots() {
    return store->get_statistics().reclaim_backlog_bytes / kBlockSize;
  }
};

TEST_F(ReclaimerTest, SlotsOfATrimAreFreedInStepsAndCountAsFreeAtOnce) {
  write_blocks(kMaxTransferBlocks, 1);
  world.run_for(1s);
  const uint64_t first_slot = find_slot(0, 1);
  commit_operation(make_trim({0, kBlocksPerExtent}));
  store->set_node_metadata("makes the trim durable");
  sync_store();
  EXPECT_EQ(count_used_slots(), kBlockCount - kBlocksPerExtent);
  ASSERT_TRUE(store->check_consistency());

  // An allocation would itself free only the extent's last slot.
  world.run_for(1s);
  commit_operation(make_write({0, 1}, 2));
  world.run_for(1s);
  EXPECT_EQ(find_slot(0, 2), first_slot);
}

TEST_F(ReclaimerTest, BacklogEstimatesWhatADeletionFrees) {
  constexpr uint32_t kRunLength = kMaxTransferBlocks / 8;
  write_blocks(kMaxTransferBlocks, 1);
  commit_operation(SnapshotUpdate{1, {{1, 2}}});
  write_blocks(kRunLength, 2);
  commit_operation(SnapshotUpdate{2, {{1, 3}}});
  write_blocks(kMaxTransferBlocks, 3);
  const auto get_retained_slots = [&] { return get_replica().get_retained_bytes() / kBlockSize; };
  ASSERT_EQ(get_retained_slots(), kBlockCount + kBlockCount / 8);

  commit_operation(SnapshotUpdate{2, {{2, 3}}});
  ASSERT_TRUE(world.run_until([&] { return get_backlog_slots() > 0; }));
  ASSERT_TRUE(world.run_until([&] {
    const uint64_t unneeded_count = get_retained_slots() - kBlockCount;
    EXPECT_NEAR(get_backlog_slots(), unneeded_count, kBlockCount / 32.0);
    return unneeded_count == 0;
  }));
  world.run_for(1s);

  // The scan after a restart frees nothing.
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_backlog_slots(), 0);

  commit_operation(SnapshotUpdate{2, {}});
  EXPECT_EQ(get_backlog_slots(), kBlockCount);
}

}  // namespace
}  // namespace steadydisk
