#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 3 holds 8 MiB at high blocks.
class TrimScanUnderWritesTest : public GroupFixture {
 protected:
  static constexpr BlockNumber kUpperBlock = 100 * kBlocksPerExtent;

  uint64_t get_device_size(NodeId id) const override { return (id == 3 ? 48 : 128) << 20; }

  void SetUp() override {
    GroupFixture::SetUp();
    write_blocks(kUpperBlock, 2 * kBlocksPerExtent);
  }

  const BlockStore& get_store() { return get_member(3).get_context().store; }
  void write_blocks(BlockNumber first, uint32_t count) {
    for (BlockNumber block = first; block < first + count; block += kMaxTransferBlocks) {
      ASSERT_TRUE(commit_operation(1, make_next_write({block, kMaxTransferBlocks}, 1)));
    }
    world.run_for(2s);
  }
};

// It has also filled its small store from a gap.
class TrimScanTest : public TrimScanUnderWritesTest {
 protected:
  void SetUp() override {
    TrimScanUnderWritesTest::SetUp();
    const StoreStatistics statistics = get_store().get_statistics();
    lower_block_count = (statistics.capacity_bytes - statistics.reserve_bytes - kExtentSize) /
                        kBlockSize / kMaxTransferBlocks * kMaxTransferBlocks;
    isolated_ids = {3};
    write_blocks(0, lower_block_count);
    isolated_ids.clear();
    world.run_for(5s);
    ASSERT_EQ(get_store().get_space_level(), SpaceLevel::kCritical);
  }

  uint32_t lower_block_count = 0;
};

TEST_F(TrimScanTest, FullMemberMergesTheTrimsOfALaterGap) {
  isolated_ids = {3};
  for (BlockNumber block = 0; block < 2 * kBlocksPerExtent; block += kMaxTransferBlocks) {
    Mutation trim = make_trim({kUpperBlock + block, kMaxTransferBlocks});
    trim.sequence = ++last_sequence;
    ASSERT_TRUE(commit_operation(1, std::move(trim)));
  }
  world.run_for(3s);
  isolated_ids.clear();

  ASSERT_TRUE(wait_until_complete(3));
  for (BlockNumber block = 0; block < lower_block_count; ++block) {
    ASSERT_TRUE(has_data(3, block, 1)) << "block=" << block;
  }
}

TEST_F(TrimScanTest, ScanOmitsExtentsInWhichTheMemberHoldsNothing) {
  const uint64_t& received_bytes = get_member(3).get_context().statistics.rebuild_received_bytes;
  const uint64_t initial_bytes = received_bytes;
  const uint64_t used_bytes = get_store().get_statistics().used_bytes;
  isolated_ids = {3};
  write_blocks(kUpperBlock / 2, 4 * kBlocksPerExtent);
  Mutation trim = make_trim({kUpperBlock + kBlocksPerExtent, kMaxTransferBlocks});
  trim.sequence = ++last_sequence;
  ASSERT_TRUE(commit_operation(1, std::move(trim)));
  world.run_for(3s);
  isolated_ids.clear();

  ASSERT_TRUE(
      world.run_until([&] { return get_store().get_statistics().used_bytes < used_bytes; }, 20s));
  EXPECT_LT(received_bytes - initial_bytes, kExtentSize);
}

TEST_F(TrimScanTest, FullMemberScansEachGapForTrimsOnce) {
  const uint64_t& received_bytes = get_member(3).get_context().statistics.rebuild_received_bytes;
  const uint64_t initial_bytes = received_bytes;
  world.run_for(10s);
  EXPECT_EQ(received_bytes, initial_bytes);
}

TEST_F(TrimScanUnderWritesTest, ScanOmitsExtentsWithOnlyWritesThatFollowTheGap) {
  constexpr uint32_t kExtentCount = 4;
  isolated_ids = {3};
  write_blocks(0, kExtentCount * kBlocksPerExtent);
  Mutation trim = make_trim({kUpperBlock, kBlocksPerExtent});
  trim.sequence = ++last_sequence;
  ASSERT_TRUE(commit_operation(1, std::move(trim)));
  world.run_for(3s);
  drop_messages<FetchRequest>();
  isolated_ids.clear();
  world.run_for(2s);
  for (uint32_t number = 0; number < kExtentCount; ++number) {
    ASSERT_TRUE(write_block(1, number * kBlocksPerExtent, 2));
  }
  // These writes fill the store to within 4 MiB of its limit.
  const StoreStatistics statistics = get_store().get_statistics();
  write_blocks(
      kUpperBlock / 2,
      (statistics.write_limit_bytes - statistics.used_bytes - kExtentSize / 2) / kBlockSize);
  const uint64_t used_bytes = get_store().get_statistics().used_bytes;
  deliver_all_messages();

  ASSERT_TRUE(
      world.run_until([&] { return get_store().get_statistics().used_bytes < used_bytes; }, 20s));
  EXPECT_LT(get_member(3).get_context().statistics.rebuild_received_bytes, kExtentSize);
}

}  // namespace
}  // namespace steadydisk
