#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

class SkippedWriteTest : public UnreadableCopiesTest {
 protected:
  // Member 3 has the writes of seed 2 only in its log. Member 2 skips them, and has a later one.
  void skip_writes_and_lose_power(const std::vector<BlockRange>& skipped_writes) {
    is_dropped = [](NodeId, NodeId destination, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return destination == 2 || (append != nullptr && !append->entry);
    };
    uint64_t request_id = 0;
    for (const BlockRange blocks : skipped_writes) {
      request_id = send_operation(1, make_next_write(blocks, 2));
    }
    ASSERT_TRUE(wait_for_commit(request_id));
    world.run_for(2s);
    is_dropped = [](NodeId, NodeId destination, const Message& message) {
      return destination == 3 || std::holds_alternative<FetchRequest>(message);
    };
    world.run_for(2s);
    ASSERT_TRUE(write_block(1, 2, 3));
    world.run_for(2s);
    ASSERT_FALSE(get_gaps(2).empty());
    ASSERT_TRUE(get_gaps(3).empty());
    lose_all_power();
  }
};

// Member 3 has the write only in its log, where it is corrupt. Member 2 has skipped it in a
// catch-up.
TEST_F(SkippedWriteTest, GroupServesWithoutThePrimary) {
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    return destination == 2 || (append != nullptr && !append->entry);
  };
  ASSERT_TRUE(write_block(1, 0, 2));
  world.run_for(2s);
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return destination == 3 || std::holds_alternative<FetchRequest>(message);
  };
  world.run_for(2s);
  ASSERT_FALSE(get_gaps(2).empty());
  lose_all_power();
  corrupt_write(3, 2);
  restart_members({2, 3}, 60s);
  const NodeId primary_id = elect_any_primary({2, 3});
  ASSERT_NE(primary_id, 0);
  EXPECT_TRUE(write_block(primary_id, 1, 3));

  restart_members({1});
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(2, 0, 2));
}

// The same, but member 2 also has a later write. Member 3 installs the state of member 2. With the
// same gap, both would reject reads of blocks that the skipped write has not changed.
TEST_F(SkippedWriteTest, GroupServesOtherBlocksAfterTheGapIsInstalled) {
  ASSERT_NO_FATAL_FAILURE(skip_writes_and_lose_power({{0, 1}}));
  corrupt_write(3, 2);
  restart_members({2, 3}, 60s);
  ASSERT_NE(elect_any_primary({2, 3}, 60s), 0);
  EXPECT_TRUE(has_data(2, 1, 1) && has_data(3, 1, 1));
  for (const NodeId id : {2U, 3U}) {
    EXPECT_EQ(get_reason(read_block(id, 0)), Reason::kIncomplete) << "member_id=" << id;
  }

  restart_members({1});
  ASSERT_NE(elect_any_primary(), 0);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 1, 1)) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 2, 3)) << "member_id=" << id;
  }
}

// One corrupt block and one lost disk. Block 1 has not been written since the set-up.
TEST_F(SkippedWriteTest, OtherBlocksAreServedAfterTheSilentVoterIsLost) {
  ASSERT_NO_FATAL_FAILURE(skip_writes_and_lose_power({{0, 1}}));
  corrupt_write(3, 2);
  restart_members({2, 3}, 60s);
  ASSERT_NE(elect_any_primary({2, 3}, 60s), 0);
  get_member(2).report_loss(1);
  get_member(3).report_loss(1);
  world.run_for(600s);
  EXPECT_TRUE(has_data(2, 1, 1) && has_data(3, 1, 1));
}

TEST_F(SkippedWriteTest, IntactBlocksAndSuccessorsSurviveARestartAndTheLossOfThePrimary) {
  ASSERT_NO_FATAL_FAILURE(skip_writes_and_lose_power({{0, 2}, {4, 1}}));
  corrupt_write(3, 2);
  restart_members({2, 3});
  ASSERT_NE(elect_any_primary({2, 3}, 0s), 0);
  get_member(2).lose_power();
  get_member(3).lose_power();
  restart_members({2, 3});
  ASSERT_NE(elect_any_primary({2, 3}), 0);
  for (const NodeId id : {2U, 3U}) {
    get_member(id).report_loss(1);
    world.run_for(10s);
    EXPECT_EQ(get_reason(read_block(id, 0)), Reason::kCorrupt) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 1, 2) && has_data(id, 4, 2)) << "member_id=" << id;
  }
}

TEST_F(SkippedWriteTest, LateCopyThatIsCorruptInAnotherBlockCompletesTheWrite) {
  ASSERT_NO_FATAL_FAILURE(skip_writes_and_lose_power({{0, 2}}));
  corrupt_write(3, 2);
  ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 1, 2), 1);
  restart_members({2, 3});
  ASSERT_NE(elect_any_primary({2, 3}), 0);
  get_member(2).lose_power();
  get_member(3).lose_power();
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  for (const NodeId id : {2U, 3U}) {
    EXPECT_TRUE(has_data(id, 0, 2) && has_data(id, 1, 2)) << "member_id=" << id;
  }
}

// Only member 1 has stored the write, and its block 1 is intact.
TEST_F(SkippedWriteTest, InstallDoesNotApplyAnUncommittedEntry) {
  isolated_ids = {1};
  ASSERT_FALSE(commit_operation(1, make_next_write({0, 2}, 2)));
  lose_all_power();
  corrupt_write(1, 2);
  restart_members({2, 3});
  ASSERT_NE(elect_any_primary({2, 3}), 0);
  restart_members({1});
  EXPECT_TRUE(has_data(1, 0, 1) && has_data(1, 1, 1));
}

TEST_F(SkippedWriteTest, InstallDoesNotApplyTheIntactBlockOfAWriteThatIsUndone) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  ASSERT_FALSE(commit_operation(1, make_next_write({0, 2}, 2)));
  lose_all_power();
  tear_write_under_older_release(1);
  tear_write_under_older_release(2);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  restart_members({1});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 1) && has_data(id, 1, 1)) << "member_id=" << id;
  }
}

// Member 2 has skipped a write, and member 4 has just replaced the write's other holder. So neither
// knows the previous version of a later write, which only members 1 and 2 store.
class UnknownPreviousVersionTest : public UnreadableCopiesTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnreadableCopiesTest::SetUp());
    drop_messages<FetchRequest>();
    isolated_ids = {2};
    ASSERT_TRUE(write_block(1, 5, 3));
    world.run_for(2s);
    isolated_ids = {3};
    world.run_for(2s);
    ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
    world.run_for(2s);
    ASSERT_FALSE(get_gaps(2).empty() || get_gaps(4).empty());
    isolated_ids = {3, 4};
    ASSERT_TRUE(write_block(1, 0, 2));
    lose_all_power();
  }
};

TEST_F(UnknownPreviousVersionTest, GroupServesWithoutThePrimaryIfTheWriteIsIntact) {
  restart_members({2}, 60s);
  EXPECT_NE(elect_any_primary({2, 4}), 0);
}

TEST_F(UnknownPreviousVersionTest, GroupServesWithoutThePrimaryIfTheWriteIsCorrupt) {
  corrupt_write(2, 2);
  restart_members({2}, 60s);
  run_expected_failure([&] { EXPECT_NE(elect_any_primary({2, 4}), 0); });

  restart_members({1});
  ASSERT_NE(elect_any_primary({1, 2, 4}), 0);
  EXPECT_TRUE(has_data(4, 0, 2) && has_data(4, 5, 3));
}

// Members 1 and 2 store seed 2 in blocks 0 and 1, and then seed 3 in block 4. The first write is
// unreadable on both after a power loss. Member 1 commits a substitute with member 3, which skips
// both writes. Member 1 then goes silent, and member 2 returns and installs the state of member 3.
class SkippedDoubtfulWriteTest : public UnreadableCopiesTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnreadableCopiesTest::SetUp());
    ASSERT_TRUE(write_block(1, 8, 1));
    world.run_for(3s);
    isolated_ids = {3};
    drop_messages<AppendReply>();
    send_operation(1, make_next_write({0, 2}, 2));
    send_operation(1, make_next_write({4, 1}, 3));
    world.run_for(10ms);
    lose_all_power();
  }
  // Member 3 receives the state that follows the two writes, instead of their entries.
  void commit_substitute_and_exchange_holders() {
    drop_messages<FetchRequest, AppendRequest>();
    restart_members({1, 3});
    GroupState state = get_member(1).get_stored().get_applied_state();
    for (const LogEntry& entry : get_member(1).get_stored().get_log_tail()) {
      state.apply_entry(entry);
    }
    ASSERT_FALSE(state.head.doubtful_writes.empty());
    const uint64_t request_id = send_operation(1, Barrier{}, get_status(1).term);
    ASSERT_TRUE(world.run_until([&] { return get_status(1).is_primary; }, 2s));
    get_member(3).deliver_message(
        1, InstallRequest{{TestMember::kGroupId, 3, {1, 1}}, get_status(1).term, 0, state});
    drop_messages<FetchRequest>();
    ASSERT_TRUE(wait_for_commit(request_id));
    world.run_for(1s);
    ASSERT_FALSE(get_gaps(3).empty());
    get_member(1).lose_power();
    deliver_all_messages();
    restart_members({2}, 1s);
    ASSERT_EQ(elect_any_primary({3}), 3);
  }
  void expect_only_first_write_unavailable(Reason reason) {
    for (const NodeId id : {2U, 3U}) {
      EXPECT_TRUE(has_data(id, 4, 3) && has_data(id, 8, 1)) << "member_id=" << id;
      EXPECT_EQ(get_reason(read_block(id, 0)), reason) << "member_id=" << id;
    }
  }
  void report_loss_of_member_1() {
    get_member(2).report_loss(1);
    get_member(3).report_loss(1);
    world.run_for(20s);
  }
};

TEST_F(SkippedDoubtfulWriteTest, OtherBlocksAreServedWhileTheHolderIsSilentOrLost) {
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  ASSERT_NO_FATAL_FAILURE(commit_substitute_and_exchange_holders());
  expect_only_first_write_unavailable(Reason::kIncomplete);
  report_loss_of_member_1();
  expect_only_first_write_unavailable(Reason::kCorrupt);
}

using FinalizedSkippedWriteTest = AtClusterVersion<kNewestVersion, SkippedDoubtfulWriteTest>;

TEST_F(FinalizedSkippedWriteTest, OverwriteOfTheLostBlocksReleasesTheirPreviousVersions) {
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  ASSERT_NO_FATAL_FAILURE(commit_substitute_and_exchange_holders());
  report_loss_of_member_1();
  const StoredReplica& stored = get_member(2).get_stored();
  ASSERT_TRUE(stored.get_applied_state().head.has_previous_indexes());
  const uint64_t used_bytes = stored.get_used_bytes();
  ASSERT_TRUE(write_block(3, 0, 4) && write_block(3, 1, 4));
  world.run_for(20s);
  EXPECT_FALSE(stored.get_applied_state().head.has_previous_indexes());
  EXPECT_LE(stored.get_used_bytes(), used_bytes - 2 * kBlockSize);
}

TEST_F(SkippedDoubtfulWriteTest, TornWriteIsUndoneOnceTheHolderReturns) {
  tear_write_under_older_release(1);
  tear_write_under_older_release(2);
  ASSERT_NO_FATAL_FAILURE(commit_substitute_and_exchange_holders());
  expect_only_first_write_unavailable(Reason::kIncomplete);
  restart_members({1});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 1) && has_data(id, 1, 1)) << "member_id=" << id;
  }
  expect_no_recovery_records();
}

// The doubt names only member 2, which denies the write, and alone has the previous contents.
TEST_F(SkippedDoubtfulWriteTest, TornWriteIsUndoneOnceTheHolderIsLost) {
  corrupt_write(1, 2);
  tear_write_under_older_release(2);
  ASSERT_NO_FATAL_FAILURE(commit_substitute_and_exchange_holders());
  report_loss_of_member_1();
  expect_from_version_4([&] { EXPECT_TRUE(has_data(3, 0, 1) && has_data(3, 1, 1)); });
  EXPECT_TRUE(has_data(3, 4, 3));
}

}  // namespace
}  // namespace steadydisk
