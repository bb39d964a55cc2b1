#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

using CopiedMemberTest = UnreadableCopiesTest;

// The original of member 1, which no manager hears, commits a write with member 2 after the copy.
TEST_F(CopiedMemberTest, CopyDoesNotDropAWriteThatTheOriginalHasCommitted) {
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    return destination == 3 || (append != nullptr && !append->entry);
  };
  ASSERT_TRUE(write_block(1, 0, 2));
  get_member(1).lose_power(/*has_manager=*/false);
  damage_copy(1, Fault::kRollback);
  deliver_all_messages();
  watermark = {};  // The gateway has restarted.
  get_member(1).restart_without_manager();
  get_member(1).get_context().is_store_copy = true;
  get_member(1).deliver_manager_record();
  world.run_for(2s);
  ASSERT_TRUE(get_status(1).can_vote);  // Both other voters have answered.

  isolated_ids = {2};
  const bool has_primary = elect_primary(3);
  EXPECT_FALSE(has_primary && has_data(3, 0, 1));
}

// The parameter is NodeContext::is_store_copy.
class CopyAndLostVoterTest : public UnreadableCopiesTest,
                             public testing::WithParamInterface<bool> {};

TEST_P(CopyAndLostVoterTest, MemberWithAnUnreadableEntryVotesOnceTheSilentVoterIsLost) {
  isolated_ids = {2, 3};
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  corrupt_write(1, 2);
  get_member(2).restart();
  get_member(1).restart_without_manager();
  get_member(1).get_context().is_store_copy = GetParam();
  get_member(1).deliver_manager_record();
  for (Duration elapsed{}; elapsed < 120s; elapsed += 250ms) {
    get_member(1).report_loss(3);
    get_member(2).report_loss(3);
    world.run_for(250ms);
  }
  EXPECT_NE(elect_any_primary({1, 2}), 0);
}

INSTANTIATE_TEST_SUITE_P(IsCopy, CopyAndLostVoterTest, testing::Bool());

}  // namespace
}  // namespace steadydisk
