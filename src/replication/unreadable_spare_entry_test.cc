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

  // Only the spare has the unacknowledged write, corrupt. Member 1 starts late, so the spare is
  // sealed. All three voters then complete their restart checks without the entry.
  void seal_spare_and_complete_restart_checks() {
    for (const NodeId id : list_member_ids()) {
      get_member(id).get_disk().set_hanging(id != 5);
    }
    ASSERT_FALSE(write_block(1, 0, 2));
    lose_all_power();
    corrupt_write(5, 2);
    restart_members({2, 3, 5}, 1s);
    restart_members({1}, 1s);
    for (NodeId id = 1; id <= 3; ++id) {
      ASSERT_FALSE(get_member(id).get_stored().get_metadata().restart) << "member_id=" << id;
    }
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

TEST_F(UnreadableSpareEntryTest, EntryThatAllVotersHaveRuledOutDoesNotBecomeDoubtful) {
  ASSERT_NO_FATAL_FAILURE(seal_spare_and_complete_restart_checks());
  get_member(1).lose_power();
  world.run_for(90s);
  ASSERT_NE(elect_any_primary({2, 3}), 0);
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(UnreadableSpareEntryTest, RunningVotersServeAfterTheSpareAndAVoterFail) {
  ASSERT_NO_FATAL_FAILURE(seal_spare_and_complete_restart_checks());
  get_member(1).lose_power();
  world.run_until([&] { return !get_status(2).can_vote; }, 90s);
  get_member(5).lose_power();
  world.run_for(60s);
  EXPECT_NE(elect_any_primary({2, 3}), 0);
}

// Only member 1, which stays down, and the spare store two writes to block 0. Both of the spare's
// copies are corrupt, so the previous contents of the second write are doubtful.
class OverlappingSpareDoubtTest : public UnreadableSpareEntryTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnreadableSpareEntryTest::SetUp());
    get_member(2).get_disk().set_hanging(true);
    get_member(3).get_disk().set_hanging(true);
    ASSERT_TRUE(write_block(1, 0, 2));
    ASSERT_TRUE(write_block(1, 0, 3));
    lose_all_power();
    corrupt_write(5, 2);
    corrupt_write(5, 3);
    restart_members({2, 3, 5}, 60s);
  }
  void expect_last_write_after_primary_restart() {
    restart_members({1});
    ASSERT_NE(elect_any_primary(), 0);
    for (NodeId id = 1; id <= 3; ++id) {
      EXPECT_TRUE(has_data(id, 0, 3)) << "member_id=" << id;
    }
  }
};

using FinalizedOverlappingSpareDoubtTest = AtClusterVersion<5, OverlappingSpareDoubtTest>;

TEST_F(FinalizedOverlappingSpareDoubtTest, GroupServesAndKeepsTheAcknowledgedWrite) {
  EXPECT_NE(elect_any_primary({2, 3}), 0);
  expect_last_write_after_primary_restart();
}

using UnfinalizedOverlappingSpareDoubtTest = AtClusterVersion<2, OverlappingSpareDoubtTest>;

TEST_F(UnfinalizedOverlappingSpareDoubtTest, GroupServesAndKeepsTheAcknowledgedWrite) {
  run_expected_failure([&] { EXPECT_NE(elect_any_primary({2, 3}), 0); });
  expect_last_write_after_primary_restart();
}

}  // namespace
}  // namespace steadydisk
