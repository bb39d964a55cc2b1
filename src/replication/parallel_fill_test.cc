#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 3 has skipped 32 MiB, and has begun to fill its gap from members 1 and 2.
class ParallelFillTest : public GroupFixture {
 protected:
  static constexpr BlockNumber kBlockCount = 8 * kBlocksPerExtent;

  void SetUp() override {
    GroupFixture::SetUp();
    isolated_ids = {3};
    for (BlockNumber block = 0; block < kBlockCount; block += kMaxTransferBlocks) {
      ASSERT_TRUE(commit_operation(1, make_next_write({block, kMaxTransferBlocks}, 1)));
    }
    world.run_for(1s);
    isolated_ids.clear();
    is_dropped = [this](NodeId source, NodeId, const Message& message) {
      if (std::holds_alternative<FetchRequest>(message)) {
        max_in_flight_count = std::max(max_in_flight_count, ++in_flight_count_);
      } else if (const auto* reply = std::get_if<FetchReply>(&message)) {
        --in_flight_count_;
        sent_block_counts[source] += reply->batch.versions.size();
        return drops_replies;
      }
      return false;
    };
    ASSERT_TRUE(world.run_until([&] { return count_sent_blocks() > kBlockCount / 2; }));
  }

  size_t count_sent_blocks() { return sent_block_counts[1] + sent_block_counts[2]; }
  void expect_complete_with_no_block_merged_twice() {
    ASSERT_TRUE(wait_until_complete(3));
    EXPECT_EQ(get_member(3).get_context().statistics.rebuild_received_bytes,
              kBlockCount * kBlockSize);
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      ASSERT_TRUE(has_data(3, block, 1)) << "block=" << block;
    }
  }

  bool drops_replies = false;
  int max_in_flight_count = 0;
  std::map<NodeId, size_t> sent_block_counts;

 private:
  int in_flight_count_ = 0;
};

TEST_F(ParallelFillTest, KeepsSeveralStepsInFlightFromBothSources) {
  expect_complete_with_no_block_merged_twice();
  EXPECT_GE(max_in_flight_count, 4);
  EXPECT_GT(std::min(sent_block_counts[1], sent_block_counts[2]), kBlockCount / 4);
}

TEST_F(ParallelFillTest, AvoidsASourceForWhichOtherFillsWait) {
  FetchWindow& window = get_member(3).get_context().fetch_windows[2];
  std::list<FetchWindow::Slot> other_slots;
  for (int count = 0; count < 64; ++count) {
    other_slots.emplace_back(window, /*is_critical=*/false, [] {});
  }
  EXPECT_TRUE(world.run_until([&] { return get_status(3).is_complete; }, 1s));
  expect_complete_with_no_block_merged_twice();
}

TEST_F(ParallelFillTest, LeavesASilentSourceBeforeItsStepsTimeOut) {
  isolated_ids = {2};
  EXPECT_TRUE(world.run_until([&] { return get_status(3).is_complete; }, 2s));
  expect_complete_with_no_block_merged_twice();
}

TEST_F(ParallelFillTest, KeepsEveryRangeAcrossTimeoutsOfBothSources) {
  drops_replies = true;
  world.run_for(10s);
  drops_replies = false;
  expect_complete_with_no_block_merged_twice();
}

TEST_F(ParallelFillTest, KeepsEveryRangeWhileTheMemberIsRetired) {
  drops_replies = true;
  isolated_ids = {4};
  ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
  world.run_for(1s);
  ASSERT_TRUE(commit_operation(1, Membership{.generation = 3, .voters = {{1, 1}, {2, 2}, {3, 3}}}));
  drops_replies = false;
  expect_complete_with_no_block_merged_twice();
}

}  // namespace
}  // namespace steadydisk
