#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

// An entry that release 0.2.0 may have torn is no second copy. No other entry shares that
// exception.
using OlderReleaseTearTest = UnreadableCopiesTest;

// Both writes are acknowledged, and each keeps one intact copy.
TEST_F(OlderReleaseTearTest, IntactSuspendedEntryOfAnOlderReleaseIsNotDenied) {
  const uint64_t journal_end = get_member(1).get_store().get_journal_sequence();
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    return destination == 3 || (append != nullptr && !append->entry);
  };
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  ASSERT_TRUE(write_block(1, 1, 3) && wait_for_commit(request_id));
  lose_all_power();
  corrupt_write(1, 2);
  ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 1, 3), 1);
  convert_to_older_release(get_member(1).get_disk(), journal_end);  // Member 2 runs this release.
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  restart_members({1});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 1, 3)) << "member_id=" << id;
  }
}

// Neither write is acknowledged. Member 2 has torn both, and member 1 only the first.
TEST_F(OlderReleaseTearTest, IntactEntryBehindATearOfALateHolderRepairsItsSubstitute) {
  isolated_ids = {3};
  drop_messages<AppendReply>();
  send_operation(1, make_next_write({0, 1}, 2));
  ASSERT_FALSE(write_block(1, 1, 3));
  lose_all_power();
  ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 1, 3), 1);
  tear_write_under_older_release(1);
  tear_write_under_older_release(2);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  restart_members({1});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 1)) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 1, 3)) << "member_id=" << id;
  }
}

// Member 1's journal proves the acknowledged write durable. Only its successor is torn.
TEST_F(OlderReleaseTearTest, TornSuccessorDoesNotMakeAConfirmedEntryDeniable) {
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return destination == 3 || std::holds_alternative<AppendReply>(message);
  };
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  ASSERT_FALSE(wait_for_commit(request_id, 5ms));
  send_operation(1, make_next_write({5, 1}, 3));
  world.run_for(5ms);
  lose_all_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 5, 3), 1);
  convert_to_older_release(get_member(1).get_disk());
  convert_to_older_release(get_member(2).get_disk());
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2}), 2);
  restart_members({1});
  EXPECT_FALSE(has_data(2, 0, 1));
}

// Member 2 acknowledges under this release. Its store also has another group's torn entry.
TEST_F(OlderReleaseTearTest, TornEntryOfAnotherGroupDoesNotDenyAWriteOfThisRelease) {
  BlockStore& store = get_member(2).get_store();
  StoredReplica& other =
      *store
           .create_replica(2, 99,
                           GroupState::make_initial({.generation = 1, .voters = {{99, 2}}}, 0,
                                                    BaseState::kNone))
           .value();
  Mutation write = make_write({9, 1}, 9);
  write.sequence = 1;
  ASSERT_TRUE(other.append_entry({{1, other.get_applied_state().head.position.index + 1}, write}));
  store.sync([] {});
  world.run_for(5ms);
  get_member(2).lose_power();
  ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 9, 9), 1);
  convert_to_older_release(get_member(2).get_disk());
  restart_members({2});
  ASSERT_EQ(get_member(2).get_stored().get_member_id(), 2);
  ASSERT_TRUE(elect_primary(1));
  world.run_for(60s);

  commit_write_and_lose_power();
  corrupt_write(1, 2);
  corrupt_write(2, 2);
  restart_members({1, 3});
  ASSERT_NE(elect_any_primary({1, 3}), 0);
  restart_members({2});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_FALSE(has_data(id, 0, 1)) << "older data on member_id=" << id;
  }
}

TEST_F(OlderReleaseTearTest, IntactCopyOfALateHolderReplacesAnEntryThatItHasRecovered) {
  commit_write_and_lose_power();
  tear_and_recover_write_under_older_release(2);
  restart_members({2, 3});
  ASSERT_EQ(elect_any_primary({2, 3}), 2);
  EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kIncomplete);
  restart_members({1});
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
  }
}

TEST_F(OlderReleaseTearTest, TwoCorruptCopiesInItsLastRecordsYieldNoOlderData) {
  commit_write_and_lose_power();
  tear_write_under_older_release(1);
  tear_write_under_older_release(2);
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  run_expected_failure([&] { EXPECT_FALSE(has_data(3, 0, 1)); });
}

TEST_F(OlderReleaseTearTest, TwoCorruptCopiesThatItHasRecoveredYieldNoOlderData) {
  commit_write_and_lose_power();
  tear_and_recover_write_under_older_release(1);
  tear_and_recover_write_under_older_release(2);
  restart_members({1, 2, 3});
  ASSERT_NE(elect_any_primary(), 0);
  run_expected_failure([&] { EXPECT_FALSE(has_data(3, 0, 1)); });
}

// Members 1 and 2 have stored an unacknowledged write of seed 2, and member 1 returns late.
class TearBesideCorruptionTest : public UnreadableCopiesTest {
 protected:
  void store_write_and_lose_power() {
    isolated_ids = {3};
    drop_messages<AppendReply>();
    ASSERT_FALSE(write_block(1, 0, 2));
    lose_all_power();
  }
  void expect_saved_block_after_late_return() {
    restart_members({2, 3});
    ASSERT_EQ(elect_any_primary({2}), 2);
    restart_members({1});
    ASSERT_FALSE(has_data(2, 0, 2));
    run_expected_failure([&] { EXPECT_TRUE(has_data(2, 0, 1)); });
  }
};

TEST_F(TearBesideCorruptionTest, CorruptCopyOfALateHolderLosesNoSavedBlock) {
  ASSERT_NO_FATAL_FAILURE(store_write_and_lose_power());
  corrupt_write(1, 2);
  tear_write_under_older_release(2);
  expect_saved_block_after_late_return();
}

// Member 1's journal proves another group's corrupt entry durable.
TEST_F(TearBesideCorruptionTest, SecondRestartOfAStoreWithACorruptEntryLosesNoSavedBlock) {
  BlockStore& store = get_member(1).get_store();
  StoredReplica& other = *store.create_replica(2, 99, {}).value();
  ASSERT_TRUE(other.append_entry({{1, 1}, make_write({9, 1}, 9)}));
  world.run_for(5ms);
  const uint64_t journal_end = store.get_journal_sequence();
  ASSERT_NO_FATAL_FAILURE(store_write_and_lose_power());
  ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 9, 9), 1);
  corrupt_write(1, 2);
  convert_to_older_release(get_member(1).get_disk(), journal_end);
  tear_write_under_older_release(2);
  restart_members({1}, 1s);
  ASSERT_TRUE(get_member(1).get_store().may_be_torn(
      1, get_member(1).get_stored().get_log_tail().back().position.index));
  get_member(1).lose_power();
  expect_saved_block_after_late_return();
}

}  // namespace
}  // namespace steadydisk
