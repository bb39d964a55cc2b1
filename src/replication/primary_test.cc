#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using PrimaryTest = GroupFixture;

TEST_F(PrimaryTest, CommitsOnlyOnTwoDurableCopies) {
  get_member(2).get_disk().set_hanging(true);
  get_member(3).get_disk().set_hanging(true);
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 1));
  EXPECT_FALSE(wait_for_reply(request_id));
  get_member(3).get_disk().set_hanging(false);
  EXPECT_TRUE(wait_for_commit(request_id));
}

TEST_F(PrimaryTest, CommitsWithoutItsOwnDeviceUntilItsBacklogIsFull) {
  constexpr size_t kWriteCount = BacklogLimit::kBaseBytes / kBlockSize / 32;
  get_member(1).get_disk().set_hanging(true);
  Mutation write;
  uint64_t request_id = 0;
  do {
    write = make_next_write({0, 32}, last_sequence + 1);
    request_id = send_operation(1, write);
  } while (wait_for_commit(request_id) && last_sequence < 2 * kWriteCount);
  EXPECT_EQ(get_reason(wait_for_reply(request_id)), Reason::kBusy);
  EXPECT_GE(last_sequence, kWriteCount / 2);

  EXPECT_TRUE(commit_operation(2, write, get_status(2).term));
  EXPECT_TRUE(has_data(2, 0, last_sequence));
}

TEST_F(PrimaryTest, AppliesAResentWriteOnceAcrossATakeover) {
  const Mutation first_write = make_next_write({0, 1}, 1);
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(write_block(1, 0, 2));
  get_member(1).lose_power();
  EXPECT_TRUE(commit_operation(2, first_write, get_status(2).term));
  EXPECT_TRUE(has_data(2, 0, 2));

  ++last_sequence;
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(2, make_next_write({0, 1}, 3)))),
            Reason::kOutOfOrder);
}

TEST_F(PrimaryTest, RefusesTheFenceOfAWriterWithAnotherLayout) {
  const Fence fence{.attachment = {2, 1}, .session_id = 9, .layout = {kSmallStripeSize}};
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(1, fence))), Reason::kInvalid);
  EXPECT_TRUE(write_block(1, 0, 1));
}

TEST_F(PrimaryTest, EveryMemberRefusesAFencedClientWithoutATakeover) {
  ASSERT_TRUE(commit_operation(1, Fence{{2, 0}, 0}));
  const Term term = get_status(1).term;
  const Mutation write = make_next_write({0, 1}, 1);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_EQ(get_reason(wait_for_reply(send_operation(id, write, term))), Reason::kFenced);
    EXPECT_EQ(get_reason(wait_for_reply(send_operation(id, Fence{{1, 9}, 8}, term))),
              Reason::kFenced);
    EXPECT_EQ(get_reason(read_block(id, 0)), Reason::kFenced);
    EXPECT_EQ(get_status(id).term, term);
  }
}

TEST_F(PrimaryTest, IdleBackupsApplyTheLastCommitAndThenExchangeNoMessages) {
  ASSERT_TRUE(write_block(1, 0, 1));
  drop_messages<AppendRequest>();
  world.run_for(100ms);
  deliver_all_messages();
  world.run_for(1s);
  EXPECT_EQ(get_member(2).get_stored().get_applied_state().head.position, watermark);
  EXPECT_EQ(get_member(3).get_stored().get_applied_state().head.position, watermark);

  peer_message_count = 0;
  world.run_for(60s);
  EXPECT_EQ(peer_message_count, 0);
}

TEST_F(PrimaryTest, MembershipChangeNeedsAMajorityOfTheNewVoters) {
  isolated_ids = {2, 4};
  ASSERT_TRUE(write_block(1, 0, 1));
  const uint64_t request_id = send_operation(1, make_membership_replacing_member_3());
  EXPECT_FALSE(wait_for_reply(request_id));
  isolated_ids = {2};
  EXPECT_TRUE(wait_for_commit(request_id));
}

TEST_F(PrimaryTest, ADeposedPrimaryServesNoWatermarkThatItsLogLacks) {
  ASSERT_TRUE(write_block(1, 0, 1));
  isolated_ids = {1};
  const Mutation write = make_next_write({0, 1}, 2);
  send_operation(1, write);
  send_operation(1, Barrier{});
  send_operation(1, Barrier{});
  ASSERT_TRUE(commit_operation(2, write, get_status(2).term));
  EXPECT_EQ(get_reason(read_block(1, 0)), Reason::kBehind);
  deliver_all_messages();
  world.run_for(1s);
  EXPECT_TRUE(has_data(1, 0, 2));
}

TEST_F(PrimaryTest, AHigherTermDoesNotSatisfyAMissingWatermark) {
  const LogPosition missing_position{watermark.term, watermark.index + 1};
  ASSERT_TRUE(elect_primary(2));
  ASSERT_TRUE(write_block(2, 0, 1));
  watermark = missing_position;
  EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kWatermarkMissing);
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(2, make_next_write({0, 1}, 2)))),
            Reason::kWatermarkMissing);
}

class FullBackupTest : public GroupFixture {
 protected:
  uint64_t get_device_size(NodeId id) const override { return (id == 3 ? 8 : 64) << 20; }
};

TEST_F(FullBackupTest, TrimCommitsBehindWritesThatNeedTheFullBackup) {
  get_member(2).lose_power();
  BlockNumber block = 0;
  const auto make_allocating_write = [&] {
    return make_next_write({std::exchange(block, block + 32), 32}, 1);
  };
  while (get_member(3).get_space_level() < SpaceLevel::kCritical) {
    ASSERT_TRUE(commit_operation(1, make_allocating_write()));
  }
  // The primary learns of the backup's level only after it has admitted one more write.
  EXPECT_TRUE(commit_operation(1, make_allocating_write()));
  get_member(1).set_peer_space_level(get_member(3).get_space_level());
  ASSERT_EQ(get_reason(wait_for_reply(send_operation(1, make_allocating_write()))),
            Reason::kNoSpace);
  EXPECT_TRUE(commit_operation(1, Mutation{.sequence = last_sequence}));

  Mutation trim = make_trim({0, kBlocksPerExtent});
  trim.sequence = ++last_sequence;
  EXPECT_TRUE(commit_operation(1, trim));
  EXPECT_TRUE(
      world.run_until([&] { return get_member(3).get_space_level() == SpaceLevel::kAvailable; }));
}

}  // namespace
}  // namespace steadydisk
