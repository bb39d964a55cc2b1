#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Only members 1 and 2 have applied two writes, whose replies the gateway has not received.
class CorruptResendTest : public UnreadableCopiesTest {
 protected:
  void SetUp() override {
    UnreadableCopiesTest::SetUp();
    old_watermark_ = watermark;
    first_write_ = make_next_write({0, 1}, 2);
    isolated_ids = {3};
    ASSERT_TRUE(commit_operation(1, first_write_) && write_block(1, 5, 3));
    world.run_for(1s);
  }

  void elect_member_2_with_a_corrupt_copy() {
    ASSERT_TRUE(has_data(2, 0, 2));
    corrupt_write(2, 2);
    get_member(1).lose_power();
    deliver_all_messages();
    ASSERT_TRUE(elect_primary(2));
    world.run_for(1s);
  }
  uint64_t resend_first_write() {
    watermark = old_watermark_;
    return send_operation(2, first_write_);
  }
  void expect_resend_stored_after_a_barrier() {
    ASSERT_EQ(get_reason(wait_for_reply(resend_first_write())), Reason::kCorrupt);
    ASSERT_TRUE(commit_operation(2, Barrier{}) && commit_operation(2, first_write_));
    EXPECT_TRUE(has_two_intact_copies());
  }
  bool has_two_intact_copies() {
    world.run_for(1s);
    return has_data(2, 0, 2) && has_data(3, 0, 2);
  }

 private:
  LogPosition old_watermark_;
  Mutation first_write_;
};

TEST_F(CorruptResendTest, ResendIsStoredAgain) {
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  ASSERT_TRUE(wait_for_commit(resend_first_write()));
  EXPECT_TRUE(has_two_intact_copies());
}

// The restart erases the index of each applied sequence number.
TEST_F(CorruptResendTest, ResendAfterARestartIsAcknowledgedOnlyWithTwoIntactCopies) {
  get_member(2).lose_power();
  restart_members({2}, 1s);
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  expect_resend_stored_after_a_barrier();
}

TEST_F(CorruptResendTest, ResendAfterASnapshotIsAcknowledgedOnlyWithTwoIntactCopies) {
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}) && write_block(1, 6, 4));
  world.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  expect_resend_stored_after_a_barrier();
}

// A gateway of release 0.2.0 sends no barrier.
TEST_F(CorruptResendTest, RefusedResendSucceedsOnceTheOtherHolderReturns) {
  get_member(2).lose_power();
  restart_members({2}, 1s);
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  ASSERT_EQ(get_reason(wait_for_reply(resend_first_write())), Reason::kCorrupt);
  restart_members({1});
  ASSERT_TRUE(wait_for_commit(resend_first_write()));
  EXPECT_TRUE(has_two_intact_copies());
}

}  // namespace
}  // namespace steadydisk
