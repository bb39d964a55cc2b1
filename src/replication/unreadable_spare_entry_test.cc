#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

class UnreadableSpareEntryTest : public UnreadableCopiesTest {
 protected:
  Member get_spare() const override { return {5, 5}; }

  // Release 0.2.0 loses power during an unacknowledged write of seed 2, and tears it on `torn_ids`.
  // No other member has the write. All members then start with this release.
  void tear_write_and_upgrade(const std::set<NodeId>& torn_ids) {
    for (const NodeId id : list_member_ids()) {
      get_member(id).get_disk().set_hanging(!torn_ids.contains(id));
    }
    is_dropped = [](NodeId source, NodeId, const Message&) { return source == 5; };
    ASSERT_FALSE(write_block(1, 0, 2));
    lose_all_power();
    for (const NodeId id : list_member_ids()) {
      torn_ids.contains(id) ? tear_write_under_older_release(id)
                            : convert_to_older_release(get_member(id).get_disk());
    }
    restart_members(list_member_ids(), 40s);
    ASSERT_NE(elect_any_primary(), 0);
    ASSERT_TRUE(has_data(2, 1, 1));
  }

  // Only member 1, which becomes silent, and the spare store seed 2 in block 0. Member 2 restarts
  // without that entry's predecessor. The log of member 3 ends at the predecessor.
  void secure_write_and_isolate_primary() {
    get_member(2).get_disk().set_hanging(true);
    ASSERT_TRUE(write_block(1, 1, 9));
    world.run_for(100ms);
    isolated_ids = {3};
    ASSERT_TRUE(write_block(1, 0, 2));
    ASSERT_GT(secured_position, watermark);
    isolated_ids = {1};
    discard_pending_writes(2);
    get_member(5).lose_power();
    secured_position = {};  // The gateway has restarted too.
  }
};

TEST_F(UnreadableSpareEntryTest, WriteThatAnOlderReleaseHasTornOnOneVoterIsDropped) {
  ASSERT_NO_FATAL_FAILURE(tear_write_and_upgrade({1}));
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(UnreadableSpareEntryTest, WriteThatAnOlderReleaseHasTornOnTheSpareIsDropped) {
  ASSERT_NO_FATAL_FAILURE(tear_write_and_upgrade({5}));
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(UnreadableSpareEntryTest, WriteThatAnOlderReleaseHasTornOnAVoterAndTheSpareIsDropped) {
  ASSERT_NO_FATAL_FAILURE(tear_write_and_upgrade({1, 5}));
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(UnreadableSpareEntryTest, GroupServesWithoutItsSilentVoterIfThePredecessorsHolderRestarts) {
  ASSERT_NO_FATAL_FAILURE(secure_write_and_isolate_primary());
  corrupt_write(5, 2);
  get_member(3).lose_power();
  restart_members({2, 3, 5}, 60s);
  EXPECT_NE(elect_any_primary({3, 2}), 0);
}

TEST_F(UnreadableSpareEntryTest,
       GroupServesWithoutItsSilentVoterIfThePredecessorsHolderKeepsRunning) {
  ASSERT_NO_FATAL_FAILURE(secure_write_and_isolate_primary());
  corrupt_write(5, 2);
  restart_members({2, 5}, 60s);
  ASSERT_NE(elect_any_primary({3, 2}), 0);
  EXPECT_TRUE(has_data(2, 1, 9));
  EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kIncomplete);

  deliver_all_messages();
  world.run_for(20s);
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(2, 0, 2));
}

}  // namespace
}  // namespace steadydisk
