#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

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
  bool resend_first_write() {
    watermark = old_watermark_;
    return commit_operation(2, first_write_);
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
  ASSERT_TRUE(resend_first_write());
  EXPECT_TRUE(has_two_intact_copies());
}

// The restart erases the index of each applied sequence number.
TEST_F(CorruptResendTest, ResendAfterARestartIsAcknowledgedOnlyWithTwoIntactCopies) {
  get_member(2).lose_power();
  restart_members({2}, 1s);
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  const bool is_acknowledged = resend_first_write();
  run_expected_failure([&] { EXPECT_TRUE(!is_acknowledged || has_two_intact_copies()); });
}

TEST_F(CorruptResendTest, ResendAfterASnapshotIsAcknowledgedOnlyWithTwoIntactCopies) {
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}) && write_block(1, 6, 4));
  world.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(elect_member_2_with_a_corrupt_copy());
  const bool is_acknowledged = resend_first_write();
  run_expected_failure([&] { EXPECT_TRUE(!is_acknowledged || has_two_intact_copies()); });
}

}  // namespace
}  // namespace steadydisk
