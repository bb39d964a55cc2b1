// An intact copy of an unacknowledged write, beside a doubt that does not name its holder.

#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Release 0.2.0 has torn the write of seed 2 on members 2 and 3, and only its predecessor on
// member 1. The doubt of primary 3 names member 1. Member 1 is isolated, and has to install a
// state.
class IntactCopyDoubtsTest : public UnreadableCopiesTest {
 protected:
  // If not, the doubt of member 2 does not name member 1.
  virtual bool do_both_doubts_name_member_1() const { return false; }
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnreadableCopiesTest::SetUp());
    const uint64_t journal_end = get_member(1).get_store().get_journal_sequence();
    drop_messages<AppendReply>();
    send_operation(1, make_next_write({5, 1}, 3));
    ASSERT_FALSE(commit_operation(1, make_next_write({0, 2}, 2)));
    lose_all_power();
    ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 5, 3), 1);
    convert_to_older_release(get_member(1).get_disk(), journal_end);
    tear_write_under_older_release(2);
    tear_write_under_older_release(3);

    // Member 3 does not hear member 1, and member 2 hears only one other member.
    is_dropped = [this](NodeId source, NodeId destination, const Message& message) {
      return is_any_of<PreVoteReply, RestartReply, FillReply>(message) &&
             ((source == 3 && destination == 2 && !do_both_doubts_name_member_1()) ||
              (source == 1 && (destination == 3 || do_both_doubts_name_member_1())));
    };
    restart_members({1, 2, 3}, 14s);
    isolated_ids = {1, 2, 3};
    world.run_for(2s);
    ASSERT_EQ(is_member_1_named_by(2), do_both_doubts_name_member_1());
    ASSERT_EQ(is_member_1_named_by(3), true);

    deliver_all_messages();
    isolated_ids = {1};
    ASSERT_EQ(elect_any_primary({3}), 3);
  }

  // None if the last entry of `holder_id` is no substitute.
  std::optional<bool> is_member_1_named_by(NodeId holder_id) {
    const auto& tail = get_member(holder_id).get_stored().get_log_tail();
    if (tail.empty() || !tail.back().is_doubtful()) {
      return std::nullopt;
    }
    return tail.back().get_mutation()->doubt->names_voter(1);
  }
  void expect_write_atomic_and_equal_on_all_voters() {
    const uint64_t seed = has_data(2, 0, 2) ? 2 : 1;
    expect_from_version_4([&] {
      for (NodeId id = 1; id <= 3; ++id) {
        EXPECT_TRUE(has_data(id, 0, seed) && has_data(id, 1, seed)) << "member_id=" << id;
      }
    });
  }
  // Runs until member 1 has an intact version of block 0 at the index of the write, and syncs it.
  void repair_first_block_on_member_1() {
    const auto has_first_block = [&] {
      const StoredReplica& stored = get_member(1).get_stored();
      const BlockVersion version = stored.get_newest_version(0);
      return stored.get_applied_state().head.find_doubt(version.index) != nullptr &&
             (version.checksum == make_write({0, 1}, 1).checksums[0] ||
              version.checksum == make_write({0, 1}, 2).checksums[0]);
    };
    deliver_all_messages();
    ASSERT_TRUE(world.run_until(has_first_block, 20s));
    isolated_ids = {1};
    const auto is_synced = std::make_shared<bool>();
    get_member(1).get_store().sync([is_synced] { *is_synced = true; });
    ASSERT_TRUE(world.run_until([&] { return *is_synced; }, 1s));
  }
  void restart_member_1_during_its_repair() {
    ASSERT_NO_FATAL_FAILURE(repair_first_block_on_member_1());
    discard_pending_writes(1);
    deliver_all_messages();
    restart_members({1});
  }
};

TEST_F(IntactCopyDoubtsTest, RestartDuringTheRepairKeepsTheWriteAtomic) {
  ASSERT_NO_FATAL_FAILURE(restart_member_1_during_its_repair());
  expect_write_atomic_and_equal_on_all_voters();
  expect_no_recovery_records();
}

TEST_F(IntactCopyDoubtsTest, HolderThatIsReportedLostAfterItsRepairAgreesWithTheOtherVoters) {
  ASSERT_NO_FATAL_FAILURE(repair_first_block_on_member_1());
  world.run_for(10ms);
  get_member(2).report_loss(1);
  world.run_for(10s);
  deliver_all_messages();
  world.run_for(20s);
  expect_write_atomic_and_equal_on_all_voters();
}

TEST_F(IntactCopyDoubtsTest, HolderThatWasReportedLostAgreesWithTheVoterThatUndidTheWrite) {
  // Member 3 does not fetch the result of the undo.
  is_dropped = [](NodeId source, NodeId destination, const Message& message) {
    return source == 3 && destination == 2 && std::holds_alternative<FetchRequest>(message);
  };
  get_member(2).report_loss(1);
  world.run_for(10s);
  ASSERT_TRUE(has_data(2, 0, 1));
  isolated_ids = {2};
  world.run_for(20s);
  deliver_all_messages();
  world.run_for(20s);

  expect_write_atomic_and_equal_on_all_voters();
}

// Member 2 has returned the previous data, so the write must not appear later.
TEST_F(IntactCopyDoubtsTest, HolderDoesNotUseItsCopyAfterTheLossOfTheVoterThatUndidTheWrite) {
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return destination == 2 && std::holds_alternative<FetchRequest>(message);
  };
  get_member(2).report_loss(1);
  world.run_for(10s);
  ASSERT_TRUE(has_data(2, 0, 1));
  isolated_ids = {2};
  world.run_for(20s);
  get_member(1).report_loss(2);
  world.run_for(10s);
  ASSERT_TRUE(commit_operation(3, Membership{.generation = 2, .voters = {{1, 1}, {3, 3}, {4, 4}}}));
  get_member(1).lose_power();
  restart_members({1}, 40s);
  expect_from_version_4([&] { EXPECT_EQ(get_reason(read_block(1, 0)), Reason::kCorrupt); });
}

class NamedIntactCopyTest : public AtClusterVersion<4, IntactCopyDoubtsTest> {
 protected:
  bool do_both_doubts_name_member_1() const override { return true; }
};

TEST_F(NamedIntactCopyTest, RepairContinuesAfterARestart) {
  ASSERT_NO_FATAL_FAILURE(restart_member_1_during_its_repair());
  EXPECT_TRUE(has_data(2, 0, 2));
  expect_write_atomic_and_equal_on_all_voters();
  expect_no_recovery_records();
}

TEST_F(NamedIntactCopyTest, RepairThatWasVisibleButNotDurableIsRepeated) {
  const Checksum checksum = make_write({0, 1}, 2).checksums[0];
  deliver_all_messages();
  ASSERT_TRUE(world.run_until(
      [&] { return get_member(1).get_stored().get_newest_version(0).checksum == checksum; }, 20s));
  get_member(1).get_disk().set_hanging(true);
  world.run_for(10s);
  discard_pending_writes(1);
  restart_members({1});
  EXPECT_TRUE(has_data(2, 0, 2));
  expect_write_atomic_and_equal_on_all_voters();
}

}  // namespace
}  // namespace steadydisk
