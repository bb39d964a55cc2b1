// An intact copy of an unacknowledged write, beside a doubt that does not name its holder.

#include "base/rare_path.h"
#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

// Release 0.2.0 has torn the write of seed 2 on members 2 and 3, and only its predecessor on
// member 1. The doubt of primary 3 names member 1, and that of member 2 does not. Member 1 is
// isolated, and has to install a state.
class IntactCopyDoubtsTest : public UnreadableCopiesTest {
 protected:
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

    // Member 2 does not hear member 3, nor member 3 member 1.
    is_dropped = [](NodeId source, NodeId destination, const Message& message) {
      return is_any_of<PreVoteReply, RestartReply, FillReply>(message) &&
             ((source == 3 && destination == 2) || (source == 1 && destination == 3));
    };
    restart_members({1, 2, 3}, 14s);
    isolated_ids = {1, 2, 3};
    world.run_for(2s);
    ASSERT_EQ(is_member_1_named_by(2), false);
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
    return std::ranges::count(tail.back().get_mutation()->doubt->silent_voter_ids, 1) > 0;
  }
};

TEST_F(IntactCopyDoubtsTest, RestartDuringTheRepairKeepsTheWriteAtomic) {
  const auto get_restored_count = [] {
    return get_rare_path_counters().at("replication.block_restored_from_partial_copy").load();
  };
  const uint64_t initial_count = get_restored_count();
  deliver_all_messages();
  // Block 0 is repaired once the repair of block 1 begins. The sync makes only block 0 durable.
  ASSERT_TRUE(world.run_until([&] { return get_restored_count() == initial_count + 2; }, 20s));
  bool is_synced = false;
  get_member(1).get_store().sync([&] { is_synced = true; });
  const bool has_synced = world.run_until([&] { return is_synced; }, 1s);
  discard_pending_writes(1);
  ASSERT_TRUE(has_synced);
  restart_members({1});

  for (const BlockNumber block : {0U, 1U}) {
    ASSERT_TRUE(has_data(2, block, 1) || has_data(2, block, 2)) << "block=" << block;
  }
  const bool is_block_0_new = has_data(2, 0, 2);
  const bool is_block_1_new = has_data(2, 1, 2);
  run_expected_failure([&] { EXPECT_EQ(is_block_0_new, is_block_1_new); });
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

  for (const NodeId id : {1U, 2U}) {
    ASSERT_TRUE(has_data(id, 0, 1) || has_data(id, 0, 2)) << "member_id=" << id;
  }
  const bool is_new_on_member_1 = has_data(1, 0, 2);
  const bool is_new_on_member_2 = has_data(2, 0, 2);
  run_expected_failure([&] { EXPECT_EQ(is_new_on_member_1, is_new_on_member_2); });
}

}  // namespace
}  // namespace steadydisk
