#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

class DamagedBlockTest : public GatewayTest {
 protected:
  // No member has an intact copy of block 0 of the first group, until it is written.
  void await_repair_of_first_block() {
    refuse_requests<ReadRequest>(Reason::kIncomplete, [this](NodeId, const ReadRequest& request) {
      return request.header.group_id == 1000 && request.kind == ReadRequest::Kind::kData &&
             request.blocks.first == 0 && !group.blocks.contains(0);
    });
  }
  template <typename Value>
  bool succeeds_within(const Future<Value>& future, Duration timeout) {
    return world.run_until([&] { return future->has_value(); }, timeout) &&
           future->value().has_value();
  }
};

TEST_F(DamagedBlockTest, ReadSucceedsIfEachMemberHasAnotherCorruptBlock) {
  ASSERT_TRUE(write_bytes(0, 3 * kBlockSize, 'a'));
  ASSERT_TRUE(write_bytes(kBlockSize, kBlockSize, 'b'));
  refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId id, const ReadRequest& request) {
    return request.kind == ReadRequest::Kind::kData && request.blocks.overlaps({id - 1, 1});
  });
  EXPECT_EQ(read_sectors(kBlockSize - 512, kBlockSize + 1024), "abbbbbbbba");
}

TEST_F(DamagedBlockTest, WaitingReadsLeaveTheWindowToOtherBlocks) {
  await_repair_of_first_block();
  for (int count = 0; count < 32; ++count) {
    start_read(*volume, 0, 64 << 10);
  }
  EXPECT_TRUE(succeeds_within(start_read(*volume, kExtentSize, 1 << 20), 5s));
}

TEST_F(DamagedBlockTest, OverwriteOvertakesWaitingPartialWrites) {
  await_repair_of_first_block();
  const std::array partial_writes{start_write(*volume, 0, 512, 'a'),
                                  start_write(*volume, 1024, 512, 'b')};
  world.run_for(1s);
  ASSERT_TRUE(succeeds_within(start_write(*volume, 0, kBlockSize, 'c'), 5s));
  for (const auto& write : partial_writes) {
    EXPECT_TRUE(succeeds_within(write, 5s));
  }
  EXPECT_EQ(read_sectors(0, 2048), "cccc");
}

TEST_F(DamagedBlockTest, OvertakenWritesChangeOnlyTheBytesThatNoLaterWriteCovers) {
  ASSERT_TRUE(write_bytes(kBlockSize, 2 * kBlockSize, 'o'));
  await_repair_of_first_block();
  Future<void> zeroing;
  volume->write_zeroes(kBlockSize - 1024, kBlockSize + 1536, make_callback(zeroing));
  const auto write = start_write(*volume, kBlockSize - 512, 2560, 'a');
  world.run_for(1s);
  ASSERT_TRUE(write_bytes(kBlockSize + 512, 512, 'b'));
  ASSERT_TRUE(write_zeroes(kBlockSize + 1024, 512));
  ASSERT_TRUE(write_bytes(2 * kBlockSize - 512, 512, 'c'));
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'd'));
  ASSERT_TRUE(wait_for(zeroing));
  ASSERT_TRUE(wait_for(write));
  EXPECT_EQ(read_sectors(kBlockSize - 1024, kBlockSize + 2048).value(), "ddab.a...c.o");
}

TEST_F(DamagedBlockTest, ConcurrentPartialWritesToALostBlockFail) {
  refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId, const ReadRequest& request) {
    return request.kind == ReadRequest::Kind::kData;
  });
  for (const auto& write :
       {start_write(*volume, 0, 512, 'a'), start_write(*volume, 512, 512, 'b')}) {
    ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 30s));
    EXPECT_FALSE(write->value().has_value());
  }
}

TEST_F(DamagedBlockTest, OverwriteRepairsALastBlockThatIsPartlyOutsideTheVolume) {
  add_volume(2, kBlockSize + 1024);
  publish_assignments();
  volume = open_volume("v2");
  refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId, const ReadRequest& request) {
    return request.kind == ReadRequest::Kind::kData;
  });
  EXPECT_FALSE(succeeds_within(start_write(*volume, kBlockSize + 512, 512, 'a'), 30s));
  EXPECT_FALSE(succeeds_within(start_write(*volume, kBlockSize, 512, 'a'), 30s));
  EXPECT_TRUE(succeeds_within(start_write(*volume, kBlockSize, 1024, 'a'), 30s));
}

TEST_F(DamagedBlockTest, WaitingRequestsContinueThroughARenewal) {
  // The first grant determines the export's token, so it must precede the client.
  assignments.mutable_volumes(0)->set_first_grant(1);
  publish_assignments();
  volume = open_volume("v1");
  await_repair_of_first_block();
  const auto read = start_read(*volume, 0, kBlockSize);
  const auto write = start_write(*volume, 0, 512, 'a');
  // The repair ends while the second group delays the fence.
  nodes.filter_reply = [](NodeId, Message& reply) {
    const auto* commit = std::get_if<CommitReply>(&reply);
    return commit == nullptr || commit->group_id != 1001;
  };
  assignments.mutable_volumes(0)->set_grant(2);
  publish_assignments();
  world.run_for(1s);
  ASSERT_EQ(group.fence.attachment.grant, 2);
  nodes.find_refusal = nullptr;
  EXPECT_TRUE(succeeds_within(read, 5s));
  world.run_for(1s);
  EXPECT_FALSE(write->has_value());
  nodes.filter_reply = nullptr;
  EXPECT_TRUE(succeeds_within(write, 10s));
  EXPECT_EQ(read_sectors(0, 1024), "a.");
}

TEST_F(DamagedBlockTest, WaitingReadContinuesThroughAPromotion) {
  assignments.mutable_volumes(0)->set_grant(2);
  assignments.mutable_volumes(0)->set_is_standby(true);
  publish_assignments();
  volume = open_volume("v1");
  await_repair_of_first_block();
  const auto read = start_read(*volume, 0, kBlockSize);
  world.run_for(1s);
  // The manager's fence follows the opening's read of the first group, but not of the second.
  nodes.filter_reply = [](NodeId, Message& reply) {
    const auto* commit = std::get_if<CommitReply>(&reply);
    return commit == nullptr || commit->group_id != 1001;
  };
  const auto write = start_write(*volume, kBlockSize, kBlockSize, 'a');
  world.run_for(100ms);
  group.fence = {.attachment = {.grant = 2}};
  nodes.find_refusal = nullptr;
  world.run_for(1s);
  nodes.filter_reply = nullptr;
  EXPECT_TRUE(succeeds_within(write, 10s));
  EXPECT_TRUE(succeeds_within(read, 10s));
}

using ZeroingTest = GatewayTest;

TEST_F(ZeroingTest, SmallUnalignedRangeChangesInOneEntryAndFreesItsWholeBlocks) {
  ASSERT_TRUE(write_bytes(0, 3 * kBlockSize, 'a'));
  group.mutations.clear();
  ASSERT_TRUE(write_zeroes(512, 2 * kBlockSize));
  EXPECT_EQ(group.mutations.front().blocks.count, 3);
  EXPECT_FALSE(group.blocks.contains(1));
  EXPECT_EQ(read_sectors(0, 2 * kBlockSize + 1024), "a................a");
}

}  // namespace
}  // namespace steadydisk
