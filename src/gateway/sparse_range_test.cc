#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

class SparseRangeTest : public GatewayTest {
 protected:
  static constexpr uint64_t kSize = 2 * kSegmentSize;
  static constexpr uint64_t kMiddleOffset = kSegmentSize / 2 + 5 * kSmallStripeSize;

  SparseRangeTest() {
    add_volume(2, kSize, {kSmallStripeSize});
    publish_assignments();
    volume = open_volume("v2");
  }

  size_t count_mutations() const {
    size_t count = 0;
    for (const auto& [id, fake_group] : nodes.groups) {
      count += fake_group.mutations.size();
    }
    return count;
  }
  Future<void> start_zeroing() {
    Future<void> future;
    volume->write_zeroes(0, kSize, make_callback(future));
    return future;
  }
  void refuse_change_queries() {
    refuse_requests<ReadRequest>(Reason::kIncomplete, [](NodeId, const ReadRequest& request) {
      return request.is_change_query();
    });
  }
};

TEST_F(SparseRangeTest, AllocationQueryCoversALongHoleAndTheDataBehindIt) {
  ASSERT_TRUE(write_bytes(kMiddleOffset, kBlockSize, 'a'));
  Future<Volume::Allocation> future;
  volume->query_allocation(0, kSize, make_callback(future));
  const Volume::Allocation allocation = wait_for(future).value();
  EXPECT_EQ(allocation.end_offset, kSegmentSize);
  EXPECT_EQ(allocation.data_bytes, (IntervalSet{{kMiddleOffset, kMiddleOffset + kBlockSize}}));
}

TEST_F(SparseRangeTest, ZeroingTrimsEveryWrittenBlockAndFewHoles) {
  const std::vector<uint64_t> offsets = {0,
                                         kMiddleOffset,
                                         kSegmentSize - kBlockSize,
                                         kSegmentSize,
                                         kSize - kExtentRowSize - kBlockSize,
                                         kSize - kBlockSize};
  for (const uint64_t offset : offsets) {
    ASSERT_TRUE(write_bytes(offset, kBlockSize, 'a'));
  }
  ASSERT_TRUE(write_zeroes(512, kSize - 1024));
  for (const uint64_t offset : offsets) {
    EXPECT_EQ(read_sectors(offset, kBlockSize), offset == 0                    ? "a......."
                                                : offset == kSize - kBlockSize ? ".......a"
                                                                               : "........");
  }
  EXPECT_LT(count_mutations(), kSize / kExtentSize / 8);
}

TEST_F(SparseRangeTest, ZeroingOfAHoleTrimsOnlyItsLastRow) {
  ASSERT_TRUE(write_zeroes(0, 32 * kExtentRowSize));
  EXPECT_EQ(count_mutations(), kGroupsPerStripe);
}

TEST_F(SparseRangeTest, ZeroingReplacesAnEarlierWriteThatHasNotCommitted) {
  // In the second segment, so that the stalled group holds up no trim before the query.
  constexpr uint64_t kOffset = kSegmentSize + kMiddleOffset;
  refuse_requests<CommitRequest>(Reason::kBusy, [](NodeId, const CommitRequest& request) {
    const auto* mutation = std::get_if<Mutation>(&request.operation);
    return mutation != nullptr && !mutation->data.empty();
  });
  const Future<void> write = start_write(*volume, kOffset, kBlockSize, 'a');
  const Future<void> zeroing = start_zeroing();
  world.run_for(2s);
  nodes.find_refusal = nullptr;
  ASSERT_TRUE(wait_for(write));
  ASSERT_TRUE(wait_for(zeroing));
  EXPECT_EQ(read_sectors(kOffset, kSectorSize), ".");
}

TEST_F(SparseRangeTest, LaterWriteSurvivesTheZeroing) {
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  const Future<void> zeroing = start_zeroing();
  const Future<void> first_write = start_write(*volume, 0, kBlockSize, 'b');
  ASSERT_TRUE(write_bytes(kMiddleOffset, kBlockSize, 'b'));
  ASSERT_TRUE(wait_for(first_write));
  ASSERT_TRUE(wait_for(zeroing));
  EXPECT_EQ(read_sectors(0, kSectorSize), "b");
  EXPECT_EQ(read_sectors(kMiddleOffset, kSectorSize), "b");
}

TEST_F(SparseRangeTest, ZeroingEndsAlthoughNoMemberAnswersItsQuery) {
  ASSERT_TRUE(write_bytes(kMiddleOffset, kBlockSize, 'a'));
  refuse_change_queries();
  ASSERT_TRUE(wait_for(start_zeroing()));
  EXPECT_EQ(read_sectors(kMiddleOffset, kSectorSize), ".");
}

TEST_F(SparseRangeTest, UnansweredQueryDelaysNoRenewal) {
  refuse_requests<ReadRequest>(
      Reason::kBusy, [](NodeId, const ReadRequest& request) { return request.is_change_query(); });
  Future<void> zeroing;
  volume->write_zeroes(0, 32 * kExtentRowSize, make_callback(zeroing));
  ASSERT_TRUE(wait_for(zeroing));
  assignments.mutable_volumes(1)->set_first_grant(1);
  assignments.mutable_volumes(1)->set_grant(2);
  publish_assignments();
  world.run_for(1s);
  EXPECT_EQ(nodes.groups[2000].fence.attachment.grant, 2);
}

}  // namespace
}  // namespace steadydisk
