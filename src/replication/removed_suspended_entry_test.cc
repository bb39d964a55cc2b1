#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Members 1 and 2 acknowledge two writes. The first is corrupt on member 2 after one power loss,
// and the second on member 1 after another. Member 1 has resent only the first in between.
class RemovedSuspendedEntryTest : public UnreadableCopiesTest {
 protected:
  void corrupt_writes_in_two_power_losses(bool corrupts_both_second_copies = false) {
    const LogIndex first_index = watermark.index + 1;
    is_dropped = [](NodeId, NodeId destination, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return destination == 3 || (append != nullptr && !append->entry);
    };
    const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
    ASSERT_TRUE(write_block(1, 1, 3) && wait_for_commit(request_id));
    lose_all_power();
    corrupt_write(2, 2);
    if (corrupts_both_second_copies) {
      ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 1, 3), 1);
    }
    resend_first_write_and_corrupt_second(first_index);
  }
  void resend_first_write_and_corrupt_second(LogIndex first_index) {
    is_dropped = [=](NodeId, NodeId, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return append != nullptr && append->entry && append->entry->position.index > first_index;
    };
    restart_members({1, 2, 3}, 1s);
    ASSERT_EQ(get_member(2).get_stored().get_log_tail().size(), 2);
    ASSERT_EQ(elect_any_primary({1}, 1s), 0);  // Its barrier is dropped.
    lose_all_power();
    ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 1, 3), 1);
    restart_members({1, 2, 3});
    ASSERT_NE(elect_any_primary(), 0);
  }
};

TEST_F(RemovedSuspendedEntryTest, SecondWriteSurvivesTheResendOfTheFirst) {
  ASSERT_NO_FATAL_FAILURE(corrupt_writes_in_two_power_losses());
  EXPECT_TRUE(has_data(3, 1, 3));
}

TEST_F(RemovedSuspendedEntryTest, CorruptSuccessorCountsAsASecondCopy) {
  ASSERT_NO_FATAL_FAILURE(corrupt_writes_in_two_power_losses(/*corrupts_both_second_copies=*/true));
  EXPECT_TRUE(has_data(3, 0, 2));
  EXPECT_EQ(get_reason(read_block(3, 1)), Reason::kCorrupt);
}

// Member 1 has applied only the first write, so it sends its state instead of that entry. The
// parameter is whether the second write is corrupt on member 2 too.
class InstallBelowSuspendedEntryTest : public RemovedSuspendedEntryTest,
                                       public testing::WithParamInterface<bool> {};

TEST_P(InstallBelowSuspendedEntryTest, SecondWriteYieldsNoOlderData) {
  const LogIndex first_index = watermark.index + 1;
  std::vector<AppendReply> delayed_replies;
  is_dropped = [&](NodeId, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    const auto* reply = std::get_if<AppendReply>(&message);
    if (reply != nullptr && reply->index > first_index) {
      delayed_replies.push_back(*reply);
      return true;
    }
    return destination == 3 || (append != nullptr && !append->entry);
  };
  const uint64_t first_request_id = send_operation(1, make_next_write({0, 1}, 2));
  world.run_for(10us);
  const uint64_t second_request_id = send_operation(1, make_next_write({1, 1}, 3));
  ASSERT_TRUE(wait_for_commit(first_request_id));
  world.run_for(220ms);  // Member 1 durably applies the first write.
  ASSERT_FALSE(delayed_replies.empty());
  get_member(1).deliver_message(2, delayed_replies.back());
  ASSERT_TRUE(wait_for_commit(second_request_id));
  lose_all_power();
  corrupt_write(2, 2);
  if (GetParam()) {
    ASSERT_EQ(corrupt_test_data(get_member(2).get_disk(), 1, 3), 1);
  }

  ASSERT_NO_FATAL_FAILURE(resend_first_write_and_corrupt_second(first_index));
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
    EXPECT_TRUE(GetParam() ? get_reason(read_block(id, 1)) == Reason::kCorrupt : has_data(id, 1, 3))
        << "member_id=" << id;
  }
}

INSTANTIATE_TEST_SUITE_P(IsCorruptTwice, InstallBelowSuspendedEntryTest, testing::Bool());

// Member 2 has three suspended writes, of seed 2 to blocks 0, 1 and 2, and the first is unreadable.
// The test sends it the messages of primary 1 in a later term.
class SuspendedTailInstallTest : public UnreadableCopiesTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnreadableCopiesTest::SetUp());
    drop_messages<AppendReply>();
    for (BlockNumber block = 0; block < 3; ++block) {
      send_operation(1, make_next_write({block, 1}, 2));
    }
    world.run_for(10ms);
    entries = get_stored().get_log_tail();
    ASSERT_EQ(entries.size(), 3);
    initial_state_ = get_stored().get_applied_state();
    lose_all_power();
    corrupt_write(2, 2);
    restart_members({2}, 1s);
  }

  StoredReplica& get_stored() { return get_member(2).get_stored(); }
  void send_state(const std::vector<LogEntry>& applied_entries) {
    GroupState state = initial_state_;
    for (const LogEntry& entry : applied_entries) {
      state.apply_entry(entry);
    }
    get_member(2).deliver_message(1, InstallRequest{kHeader, kTerm, 0, state});
  }
  void send_entry(LogPosition previous, std::optional<LogEntry> entry, LogIndex commit_index = 0) {
    get_member(2).deliver_message(1, AppendRequest{.header = kHeader,
                                                   .term = kTerm,
                                                   .previous = previous,
                                                   .commit_index = commit_index,
                                                   .entry = std::move(entry)});
  }
  // Sends a state beyond all entries before the previous message's change is durable, and again
  // later.
  void expect_no_entry_skipped_by_next_install() {
    const LogIndex index = entries[2].position.index + 1;
    for (int count = 0; count < 2; ++count) {
      send_state({entries[0], entries[1], entries[2], {{kTerm, index}, Barrier{}}});
      world.run_for(100ms);
    }
    EXPECT_EQ(get_gaps(2), IntervalSet({{index, index + 1}}));
  }

  static constexpr PeerHeader kHeader{TestMember::kGroupId, 2, {1, 1}};
  static constexpr Term kTerm = 9;
  std::deque<LogEntry> entries;

 private:
  GroupState initial_state_;
};

TEST_F(SuspendedTailInstallTest, KeptEntriesAreNeitherCommittedNorAcknowledgedUntilTheyMatch) {
  LogIndex acknowledged_index = 0;
  is_dropped = [&](NodeId, NodeId, const Message& message) {
    if (const auto* reply = std::get_if<AppendReply>(&message)) {
      acknowledged_index = std::max(acknowledged_index, reply->index);
    }
    return true;
  };
  const LogPosition position = entries[0].position;
  send_state({entries[0]});
  world.run_for(100ms);
  send_entry(position, std::nullopt, /*commit_index=*/position.index + 1);
  world.run_for(100ms);
  EXPECT_EQ(get_stored().get_log_tail().size(), 2);
  EXPECT_EQ(acknowledged_index, position.index);

  send_entry(position, LogEntry{{kTerm, position.index + 1}, Barrier{}}, position.index + 1);
  world.run_for(100ms);
  EXPECT_TRUE(get_stored().get_log_tail().empty());
  EXPECT_LT(get_stored().get_newest_version(1).index, position.index);
}

TEST_F(SuspendedTailInstallTest, StateOfAnotherTermRemovesTheEntriesAboveIt) {
  send_state({{{kTerm, entries[0].position.index}, Barrier{}}});
  world.run_for(100ms);
  EXPECT_TRUE(get_stored().get_log_tail().empty());
}

TEST_F(SuspendedTailInstallTest, DoubtfulEntryIsSubstitutedAndItsSuccessorsSurviveARestart) {
  LogEntry substitute = entries[0];
  std::get<Mutation>(substitute.operation).doubt = Doubt{{3}};
  // The member refuses the first while it saves its copy.
  for (int count = 0; count < 2; ++count) {
    send_state({substitute});
    world.run_for(100ms);
  }
  get_member(2).lose_power();
  restart_members({2}, 1s);
  EXPECT_TRUE(get_gaps(2).empty());
  const auto is_original = [](const LogEntry& entry) { return !entry.is_doubtful(); };
  EXPECT_EQ(std::ranges::count_if(get_stored().get_log_tail(), is_original), 2);
  EXPECT_TRUE(std::ranges::all_of(get_stored().get_log_tail(), &LogEntry::is_readable));
}

// If no running member can fill the gap, it also delays the reads of all other blocks.
TEST_F(SuspendedTailInstallTest, IntactSuccessorOfADoubtfulEntryDoesNotBecomeAGap) {
  std::get<Mutation>(entries[0].operation).doubt = Doubt{{3}};
  for (int count = 0; count < 2; ++count) {
    send_state({entries[0], entries[1]});
    world.run_for(100ms);
  }
  ASSERT_EQ(get_stored().get_applied_state().head.position, entries[1].position);
  EXPECT_TRUE(get_gaps(2).empty());
}

// Another voter may have undone that write.
TEST_F(SuspendedTailInstallTest, IntactEntryAtADoubtfulPositionIsSubstituted) {
  std::get<Mutation>(entries[1].operation).doubt = Doubt{{3}, /*has_previous_data=*/true};
  for (int count = 0; count < 3; ++count) {
    send_state({entries[0], entries[1], entries[2]});
    world.run_for(100ms);
  }
  const GroupHead& head = get_stored().get_applied_state().head;
  ASSERT_EQ(head.position, entries[2].position);
  EXPECT_TRUE(get_gaps(2).empty());
  EXPECT_NE(get_stored().get_newest_version(1).checksum, entries[1].get_mutation()->checksums[0]);
  EXPECT_EQ(get_stored().get_newest_version(2).checksum, entries[2].get_mutation()->checksums[0]);
  // With the state's record, an undo would take the substitute's zeros for the previous contents.
  const Doubt* doubt = head.find_doubt(entries[1].position.index);
  ASSERT_NE(doubt, nullptr);
  EXPECT_FALSE(doubt->has_previous_data);
}

TEST_F(SuspendedTailInstallTest, InstallDuringTheSyncOfAReplacementSkipsNoEntry) {
  send_entry(get_stored().get_applied_state().head.position, entries[0]);
  expect_no_entry_skipped_by_next_install();
}

TEST_F(SuspendedTailInstallTest, InstallDuringTheSyncOfAnInstallSkipsNoEntry) {
  send_state({entries[0]});
  expect_no_entry_skipped_by_next_install();
}

}  // namespace
}  // namespace steadydisk
