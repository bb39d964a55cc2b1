#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Members 1 and 2 hold the only copies of an acknowledged write of seed 2 to blocks 0 to 2.
class PartialCopiesTest : public UnreadableCopiesTest {
 protected:
  // Member 1 has recorded the commit if `idle_duration` is long enough.
  void commit_blocks_and_lose_power(Duration idle_duration = {}) {
    commit_write_and_lose_power(idle_duration, {0, 3});
  }
  void corrupt_block(NodeId id, BlockNumber block, uint64_t seed = 2) {
    ASSERT_EQ(corrupt_test_data(get_member(id).get_disk(), block, seed), 1);
  }
  void expect_intact_blocks(const std::vector<BlockNumber>& blocks, uint64_t seed = 2) {
    for (NodeId id = 1; id <= 3; ++id) {
      for (const BlockNumber block : blocks) {
        EXPECT_TRUE(has_data(id, block, seed)) << "member_id=" << id << " block=" << block;
      }
    }
  }
};

TEST_F(PartialCopiesTest, EntryIsRestoredWithoutASubstitute) {
  commit_blocks_and_lose_power();
  corrupt_block(1, 0);
  corrupt_block(2, 1);
  restart_members({1, 2, 3}, 1s);
  lose_all_power();
  restart_members({2, 3}, 1s);
  ASSERT_TRUE(elect_primary(2));
  restart_members({1});
  expect_intact_blocks({0, 1, 2});
}

TEST_F(PartialCopiesTest, OnlyTheBlockThatIsCorruptInBothCopiesIsLost) {
  commit_blocks_and_lose_power();
  corrupt_block(1, 0);
  corrupt_block(2, 0);
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kCorrupt);
  expect_intact_blocks({1, 2});
}

TEST_F(PartialCopiesTest, IntactSuccessorOnALateHolderIsNotLostWithItsSuspendedEntries) {
  isolated_ids = {3};
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  ASSERT_TRUE(write_block(1, 1, 3) && wait_for_commit(request_id));
  lose_all_power();
  corrupt_block(1, 0);
  corrupt_block(2, 1, 3);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  restart_members({1});
  expect_intact_blocks({0});
  expect_intact_blocks({1}, 3);
}

TEST_F(PartialCopiesTest, IntactBlocksOfASubstitutedEntrySurviveASecondPowerLoss) {
  commit_blocks_and_lose_power();
  corrupt_block(1, 0);
  corrupt_block(2, 1);
  restart_members({2, 3});
  get_member(2).lose_power();
  get_member(3).lose_power();
  restart_members({2, 3}, 1s);
  ASSERT_NE(elect_any_primary({2, 3}), 0);
  restart_members({1});
  ASSERT_FALSE(has_data(2, 0, 1));
  expect_no_recovery_records();
  expect_from_version_4([&] { expect_intact_blocks({0, 1, 2}); });
}

using SavedPartialCopiesTest = AtClusterVersion<4, PartialCopiesTest>;

TEST_F(SavedPartialCopiesTest, CopiesAreReleasedOnceTheBlocksAreOverwritten) {
  commit_blocks_and_lose_power();
  corrupt_block(2, 1);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  for (const NodeId id : {2U, 3U}) {
    EXPECT_EQ(get_member(id).get_stored().get_partial_copy_block_count(), 3) << "member_id=" << id;
  }
  ASSERT_TRUE(commit_operation(2, make_next_write({0, 3}, 4)));
  world.run_for(10s);
  expect_no_recovery_records({2, 3});
}

using UnfinalizedPartialCopiesTest = AtClusterVersion<2, PartialCopiesTest>;

TEST_F(UnfinalizedPartialCopiesTest, CopiesInMemoryAreSavedOnceTheClusterVersionRises) {
  commit_blocks_and_lose_power();
  corrupt_block(1, 0);
  corrupt_block(2, 1);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  EXPECT_EQ(get_member(2).get_stored().get_partial_copy_block_count(), 0);
  for (const NodeId id : list_member_ids()) {
    get_member(id).raise_cluster_version(4);
  }
  world.run_for(5s);
  get_member(2).lose_power();
  get_member(3).lose_power();
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  expect_intact_blocks({0, 1, 2});
}

// The parameters are how long member 1 outlives the commit, and the member that returns late, or 0.
class DifferentCorruptBlocksTest
    : public PartialCopiesTest,
      public testing::WithParamInterface<std::tuple<Duration, NodeId>> {};

TEST_P(DifferentCorruptBlocksTest, EachBlockIsRecovered) {
  const auto [idle_duration, late_id] = GetParam();
  commit_blocks_and_lose_power(idle_duration);
  corrupt_block(1, 0);
  corrupt_block(2, 1);
  std::vector<NodeId> ids = list_member_ids();
  std::erase(ids, late_id);
  restart_members(ids);
  ASSERT_NE(elect_any_primary(ids), 0);
  if (late_id != 0) {
    restart_members({late_id});
  }
  expect_intact_blocks({0, 1, 2});
}

INSTANTIATE_TEST_SUITE_P(Outages, DifferentCorruptBlocksTest,
                         testing::Combine(testing::Values(0s, 1s), testing::Values(0, 1, 2, 3)));

}  // namespace
}  // namespace steadydisk
