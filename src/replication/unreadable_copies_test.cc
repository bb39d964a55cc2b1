#include "replication/member/restart_record.h"
#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

TEST_F(UnreadableCopiesTest, TwoWritesThatEachKeepAnIntactCopyAreRecovered) {
  isolated_ids = {3};
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  ASSERT_TRUE(write_block(1, 1, 3) && wait_for_commit(request_id));
  lose_all_power();
  corrupt_write(1, 2);
  ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 1, 3), 1);
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2) && has_data(id, 1, 3)) << "member_id=" << id;
  }
}

TEST_F(UnreadableCopiesTest, WriteThatOnlyOneVoterHasStoredIsDroppedWithoutDelay) {
  isolated_ids = {2, 3};
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  corrupt_write(1, 2);
  restart_members({1, 2, 3}, 1s);
  ASSERT_TRUE(elect_primary(1));
  EXPECT_TRUE(has_data(1, 0, 1));
}

TEST_F(UnreadableCopiesTest, WriteThatNoVoterCanReadIsLost) {
  drop_messages<AppendReply>();
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  for (NodeId id = 1; id <= 3; ++id) {
    corrupt_write(id, 2);
  }
  restart_members({2, 3}, 10s);
  EXPECT_FALSE(elect_primary(2));  // Member 1 may have the entry intact.
  restart_members({1});
  expect_only_block_0_lost(elect_any_primary());
}

TEST_F(UnreadableCopiesTest, CorruptWriteOfOneVoterIsDroppedOnceAManagerRuns) {
  isolated_ids = {2, 3};
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  corrupt_write(1, 2);
  for (NodeId id = 1; id <= 3; ++id) {
    get_member(id).restart_without_manager();
  }
  world.run_for(60s);
  run_expected_failure([&] { EXPECT_NE(elect_any_primary(), 0); });
  for (NodeId id = 1; id <= 3; ++id) {
    get_member(id).deliver_manager_record();
  }
  world.run_for(2s);
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(1, 0, 1));
}

TEST_F(UnreadableCopiesTest, WriteThatAnOlderReleaseHasTornOnTwoVotersIsDropped) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  for (NodeId id = 1; id <= 2; ++id) {
    corrupt_write(id, 2);
    convert_to_older_release(get_member(id).get_disk());
  }
  restart_members({1, 2, 3}, 1s);
  ASSERT_TRUE(elect_primary(1));
  EXPECT_TRUE(has_data(1, 0, 1));
}

TEST_F(UnreadableCopiesTest, WriteOfAnOlderReleaseThatLaterRecordsConfirmIsNotDropped) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  ASSERT_FALSE(wait_for_commit(send_operation(1, make_next_write({0, 1}, 2)), 5ms));
  ASSERT_FALSE(write_block(1, 5, 3));
  lose_all_power();
  for (NodeId id = 1; id <= 2; ++id) {
    corrupt_write(id, 2);
    convert_to_older_release(get_member(id).get_disk());
  }
  restart_members({1, 2, 3});
  expect_only_block_0_lost(elect_any_primary());
}

TEST_F(UnreadableCopiesTest, EarlierTearByAnOlderReleaseDoesNotDropALaterWrite) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  tear_write_under_older_release(1);
  tear_write_under_older_release(2);
  restart_members({1, 2, 3}, 1s);
  ASSERT_TRUE(elect_primary(1));
  world.run_for(1s);

  --last_sequence;
  commit_write_and_lose_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  restart_members({1, 2, 3});
  expect_only_block_0_lost(elect_any_primary());
}

TEST_F(UnreadableCopiesTest, TwoDamagedJournalsElectNoPrimary) {
  commit_write_and_lose_power();
  damage_copy(1, Fault::kDamagedJournal);
  damage_copy(2, Fault::kDamagedJournal);
  restart_members({1, 2, 3});
  EXPECT_EQ(elect_any_primary(), 0);
}

TEST_F(UnreadableCopiesTest, ThirdVoterThatLacksTheWriteDoesNotUndoIt) {
  commit_write_and_lose_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  restart_members({1, 2});
  const NodeId primary_id = elect_any_primary({1, 2});
  restart_members({3});
  expect_only_block_0_lost(primary_id);
}

TEST_F(UnreadableCopiesTest, LateHolderWithACorruptAppliedVersionDoesNotUndoTheWrite) {
  commit_write_and_lose_power(/*idle_duration=*/1s);
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  restart_members({2, 3});
  const NodeId primary_id = elect_any_primary({2, 3});
  restart_members({1});
  expect_only_block_0_lost(primary_id);
}

TEST_F(UnreadableCopiesTest, HoldersThatEachStoredASubstituteDoNotUndoTheWrite) {
  commit_write_and_lose_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  is_dropped = [](NodeId source, NodeId destination, const Message&) {
    return source != 3 && destination != 3;
  };
  restart_members({1, 2, 3});
  const NodeId primary_id = elect_any_primary({2});
  deliver_all_messages();
  world.run_for(20s);
  expect_only_block_0_lost(primary_id);
}

// Only member 2 has stored the write. Member 1 has an entry of its own at that index. The parameter
// is whether member 1 is retired before it returns.
class ConflictingEntryTest : public UnreadableCopiesTest,
                             public testing::WithParamInterface<bool> {};

TEST_P(ConflictingEntryTest, EntryOfAnotherTermDoesNotPreventTheUndo) {
  isolated_ids = {1};
  for (int count = 0; count < 3; ++count) {
    ASSERT_FALSE(commit_operation(1, Barrier{}));
  }
  ASSERT_TRUE(elect_primary(2));
  isolated_ids = {1, 3};
  ASSERT_FALSE(write_block(2, 0, 2));
  lose_all_power();
  corrupt_write(2, 2);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  if (GetParam()) {
    ASSERT_TRUE(commit_operation(
        2, Membership{.generation = 2, .voters = {{2, 2}, {3, 3}, {4, 4}}, .retired = {{1, 1}}}));
  }
  restart_members({1});
  EXPECT_TRUE(has_data(2, 0, 1));
}

INSTANTIATE_TEST_SUITE_P(IsRetired, ConflictingEntryTest, testing::Bool());

// The copy of member 2 is corrupt, and the parameter is the fault of member 1.
class SecondFaultTest : public UnreadableCopiesTest, public testing::WithParamInterface<Fault> {
 protected:
  void SetUp() override {
    UnreadableCopiesTest::SetUp();
    commit_write_and_lose_power();
    corrupt_write(2, 2);
    damage_copy(1, GetParam());
  }
};

TEST_P(SecondFaultTest, WriteIsLostAndNotDropped) {
  restart_members({1, 2, 3});
  expect_only_block_0_lost(elect_any_primary());
}

TEST_P(SecondFaultTest, WriteIsNotDroppedBeforeTheManagersRecordArrives) {
  restart_members({2, 3}, 1s);
  get_member(1).restart_without_manager();
  world.run_for(1s);
  get_member(1).deliver_manager_record();
  world.run_for(20s);
  expect_only_block_0_lost(elect_any_primary());
}

TEST_P(SecondFaultTest, WriteIsNotDroppedWhileNoManagerRuns) {
  restart_members_before_the_manager({1, 3, 2}, 10s);
  expect_only_block_0_lost(elect_any_primary());
}

TEST_P(SecondFaultTest, LateHolderDoesNotUndoTheWrite) {
  restart_members({2, 3});
  const NodeId primary_id = elect_any_primary({2, 3});
  get_member(1).restart_without_manager();
  world.run_for(10s);
  get_member(1).deliver_manager_record();
  world.run_for(20s);
  expect_only_block_0_lost(primary_id);
}

TEST_P(SecondFaultTest, LateHolderThatReceivesTheSubstituteDoesNotUndoTheWrite) {
  restart_members({2, 3});
  restart_members({1}, 2s);
  isolated_ids = {3};
  ASSERT_TRUE(elect_primary(2));
  deliver_all_messages();
  world.run_for(20s);
  expect_only_block_0_lost(2);
}

TEST_P(SecondFaultTest, RetiredHolderDoesNotUndoTheWrite) {
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  ASSERT_TRUE(commit_operation(
      2, Membership{.generation = 2, .voters = {{2, 2}, {3, 3}, {4, 4}}, .retired = {{1, 1}}}));
  restart_members({1});
  for (NodeId id = 2; id <= 4; ++id) {
    EXPECT_EQ(get_reason(read_block(id, 0)), Reason::kCorrupt) << "member_id=" << id;
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, SecondFaultTest,
                         testing::Values(Fault::kCorruptSlot, Fault::kRollback,
                                         Fault::kDamagedJournal));

// Only member 1 and the spare have stored the acknowledged write.
class SecuredCopiesFixture : public UnreadableCopiesTest {
 protected:
  Member get_spare() const override { return {5, 5}; }

  void SetUp() override {
    UnreadableCopiesTest::SetUp();
    get_member(2).get_disk().set_hanging(true);
    get_member(3).get_disk().set_hanging(true);
    ASSERT_TRUE(write_block(1, 0, 2));
    ASSERT_GT(secured_position, watermark);
    lose_all_power();
  }
};

TEST_F(SecuredCopiesFixture, SpareThatDropsItsUnreadableCopyDoesNotUndoTheWrite) {
  corrupt_write(1, 2);
  corrupt_write(5, 2);
  is_dropped = [](NodeId source, NodeId destination, const Message&) {
    return (source == 1 && destination == 5) || (source == 5 && destination == 1);
  };
  restart_members({1, 2, 3, 5}, 40s);
  const NodeId primary_id = elect_any_primary({2, 3, 1});
  world.run_for(40s);
  deliver_all_messages();
  world.run_for(40s);
  expect_only_block_0_lost(primary_id);
}

// The voter's hedged position follows its entry, and so proves that the entry was durable.
TEST_F(SecuredCopiesFixture, CorruptCopiesOfAnOlderReleaseDoNotUndoTheWrite) {
  for (const NodeId id : {1, 5}) {
    corrupt_write(id, 2);
    convert_to_older_release(get_member(id).get_disk());
  }
  restart_members({1, 2, 3, 5}, 40s);
  expect_only_block_0_lost(elect_any_primary());
}

TEST_F(SecuredCopiesFixture, OldDiskDoesNotUndoTheWriteAfterTheSpareHasDroppedIt) {
  damage_copy(1, Fault::kRollback);
  corrupt_write(5, 2);
  restart_members_before_the_manager({5, 1, 3, 2}, 6s);
  is_dropped = [](NodeId source, NodeId destination, const Message&) {
    return (source == 1 && destination == 3) || (source == 3 && destination == 1);
  };
  ASSERT_EQ(elect_any_primary({3}), 3);
  deliver_all_messages();
  world.run_for(40s);
  expect_only_block_0_lost(3);
}

// The parameter is the only member that has stored the write.
class SingleCopyTest : public UnreadableCopiesTest, public testing::WithParamInterface<NodeId> {
 protected:
  Member get_spare() const override { return {5, 5}; }
};

TEST_P(SingleCopyTest, CorruptWriteIsDroppedAlsoIfTheManagerStartsLate) {
  for (const NodeId id : list_member_ids()) {
    get_member(id).get_disk().set_hanging(id != GetParam());
  }
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  corrupt_write(GetParam(), 2);
  restart_members_before_the_manager({1, 2, 3, 5}, 30s);
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(2, 0, 1));
}

INSTANTIATE_TEST_SUITE_P(Holders, SingleCopyTest, testing::Values(1, 5));

// The parameters are the faults of member 1 and the spare, and the member that returns late, or 0.
class SecuredCopiesTest : public SecuredCopiesFixture,
                          public testing::WithParamInterface<std::tuple<Fault, Fault, NodeId>> {};

TEST_P(SecuredCopiesTest, PreviousDataIsNeverReturned) {
  const auto [voter_fault, spare_fault, late_id] = GetParam();
  damage_copy(1, voter_fault);
  damage_copy(5, spare_fault);
  std::vector<NodeId> ids = list_member_ids();
  std::erase(ids, late_id);
  restart_members(ids, 40s);
  NodeId primary_id = elect_any_primary({2, late_id == 3 ? 2U : 3U, late_id == 1 ? 2U : 1U});
  if (late_id != 0) {
    restart_members({late_id}, 40s);
    primary_id = primary_id != 0 ? primary_id : elect_any_primary();
  }
  // Without either entry, the blocks of the write are unknown.
  ASSERT_EQ(primary_id == 0, voter_fault == Fault::kRollback && spare_fault == Fault::kRollback);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_NE(get_reason(read_block(id, 0)), std::nullopt) << "member_id=" << id;
    EXPECT_EQ(has_data(id, 1, 1), primary_id != 0) << "member_id=" << id;
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, SecuredCopiesTest,
                         testing::Combine(testing::Values(Fault::kCorruptSlot, Fault::kRollback),
                                          testing::Values(Fault::kCorruptSlot, Fault::kRollback),
                                          testing::Values(0, 1, 3, 5)));

class LegacyTailTest : public AtClusterVersion<2, UnreadableCopiesTest> {
 protected:
  bool blocks_version_4(NodeId id) {
    return has_legacy_tail(get_member(id).get_store(), get_member(id).get_stored());
  }
};

TEST_F(LegacyTailTest, TornEntryBlocksVersion4UntilItsGroupHasRecovered) {
  commit_write_and_lose_power();
  tear_write_under_older_release(2);
  restart_members({2, 3}, 1s);
  EXPECT_TRUE(blocks_version_4(2));
  EXPECT_FALSE(blocks_version_4(3));
  restart_members({1}, 1s);
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_FALSE(blocks_version_4(2));
}

// Release 0.1.0 removed a torn entry during its recovery, and kept the damaged position.
TEST_F(LegacyTailTest, TwoDamagedPositionsWithoutEntriesDoNotStallTheGroup) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  ASSERT_FALSE(write_block(1, 0, 2));
  for (NodeId id = 1; id <= 3; ++id) {
    get_member(id).lose_power();
  }
  for (NodeId id = 1; id <= 2; ++id) {
    corrupt_write(id, 2);
    get_member(id).restart();
    StoredReplica& stored = get_member(id).get_stored();
    stored.truncate_log(stored.get_log_tail().back().position.index);
    world.run_for(1s);
    get_member(id).lose_power();
  }
  deliver_all_messages();
  for (NodeId id = 1; id <= 3; ++id) {
    get_member(id).restart();
  }
  EXPECT_TRUE(blocks_version_4(2));
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(2));
  EXPECT_TRUE(has_data(2, 0, 1));
  EXPECT_FALSE(blocks_version_4(2));
}

using LostDoubtfulWriteTest = UnreadableCopiesTest;

TEST_F(LostDoubtfulWriteTest, ReplacementOfADeadVoterAdoptsTheLoss) {
  commit_write_and_lose_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  restart_members({1, 2, 3});
  ASSERT_EQ(elect_any_primary({1}), 1);
  ASSERT_EQ(get_reason(read_block(1, 0)), Reason::kCorrupt);
  get_member(3).lose_power();
  ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
  world.run_for(20s);
  ASSERT_TRUE(has_data(4, 1, 1));
  run_expected_failure([&] { EXPECT_EQ(get_reason(read_block(4, 0)), Reason::kCorrupt); });
}

}  // namespace
}  // namespace steadydisk
