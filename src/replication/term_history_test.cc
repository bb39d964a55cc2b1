#include <array>
#include <set>
#include <utility>

#include "replication/group_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

// Over twice as many as the terms that a member retains unconditionally or for a silent member.
constexpr size_t kTakeoverCount = 200;

class TermHistoryTest : public GroupFixture {
 protected:
  size_t count_term_starts(NodeId id) {
    return get_member(id).get_stored().get_applied_state().term_starts.size();
  }

  // Ends with primary 1.
  void alternate_primary_with(NodeId id) {
    for (size_t count = 0; count < kTakeoverCount; ++count) {
      ASSERT_TRUE(elect_primary(count % 2 == 0 ? id : 1)) << "count=" << count;
      world.run_for(50ms);
    }
    world.run_for(1s);
  }

  // Members 1 and 2 commit seed 1 to block 0, and 2 stops before it learns of the commit. Member
  // `lagging_id` skips the write, and all fills are blocked.
  void stop_member_2_with_last_write(NodeId lagging_id) {
    drop_messages<FetchRequest>();
    isolated_ids.insert(lagging_id);
    ASSERT_TRUE(write_block(1, 0, 1));
    get_member(2).lose_power();
    isolated_ids.erase(lagging_id);
    world.run_for(2s);
    ASSERT_TRUE(get_gaps(lagging_id).contains(watermark.index));
  }

  // Replaces member 3 by 4. The terms that are retained for the silent member 3 are then in the
  // past.
  void begin_earlier_outage() {
    get_member(3).lose_power();
    ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
    ASSERT_TRUE(wait_until_complete(4));
    alternate_primary_with(4);
  }

  // Member 4 skips the write of seed 1 during an earlier outage, and cannot fill its gap.
  void skip_write_on_member_4() {
    begin_earlier_outage();
    drop_messages<FetchRequest>();
    isolated_ids = {4};
    ASSERT_TRUE(write_block(1, 0, 1));
    isolated_ids.clear();
    world.run_for(2s);
    ASSERT_TRUE(get_gaps(4).contains(watermark.index));
  }

  // The log of member 2 then ends in a term of which members 1 and 4 have every index.
  void stop_member_2_in_a_later_term() {
    for (const NodeId id : {4, 1, 4, 1}) {
      ASSERT_TRUE(elect_primary(id));
      world.run_for(500ms);
    }
    get_member(2).lose_power();
  }

  void raise_cluster_version() {
    for (const NodeId id : {1, 2, 3, 4}) {
      get_member(id).get_context().runtime.versions.raise_cluster_version(kNewestVersion);
    }
  }

  // Member 2 alone applies an entry, as if the other holder had lost it.
  LogPosition diverge_member_2() {
    isolated_ids = {2};
    const LogPosition position{watermark.term, watermark.index + 1};
    Mutation write = make_write({0, 1}, 2);
    write.sequence = 1;
    get_member(2).deliver_message(1, AppendRequest{.header = {TestMember::kGroupId, 2, {1, 1}},
                                                   .term = position.term,
                                                   .previous = watermark,
                                                   .commit_index = position.index,
                                                   .entry = LogEntry{position, write}});
    world.run_for(100ms);
    return position;
  }

  // Release 0.2.0 retains only the latest terms.
  void cut_history_under_older_release() {
    for (const NodeId id : {1, 3}) {
      StoredReplica& stored = get_member(id).get_stored();
      while (count_term_starts(id) > GroupState::kMaxTermStarts) {
        stored.drop_term(stored.get_applied_state().term_starts.front().index);
      }
    }
  }

  void expect_write_without_member_1(std::initializer_list<NodeId> survivor_ids) {
    get_member(1).lose_power();
    deliver_all_messages();
    world.run_for(1s);
    ASSERT_TRUE(std::ranges::any_of(survivor_ids, [&](NodeId id) { return elect_primary(id); }));
    for (const NodeId id : survivor_ids) {
      ASSERT_TRUE(wait_until_complete(id)) << "id=" << id;
      EXPECT_TRUE(has_data(id, 0, 1)) << "id=" << id;
    }
  }
};

TEST_F(TermHistoryTest, ReturningHolderSuppliesItsLastWrite) {
  stop_member_2_with_last_write(3);
  alternate_primary_with(3);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({3, 2});
}

TEST_F(TermHistoryTest, ReturningHolderSuppliesItsLastWriteAfterAnOlderReleaseHasCutTheHistory) {
  stop_member_2_with_last_write(3);
  alternate_primary_with(3);
  cut_history_under_older_release();
  isolated_ids = {1};
  get_member(2).restart();
  run_expected_failure([&] { expect_write_without_member_1({3, 2}); });
}

// Members 2 and 3 end as in the previous test, but the group has not committed member 2's writes.
TEST_F(TermHistoryTest,
       ReturningHolderSuppliesNoUncommittedWriteAfterAnOlderReleaseHasCutTheHistory) {
  ASSERT_TRUE(write_block(1, 0, 1));
  ASSERT_TRUE(elect_primary(2));
  world.run_for(1s);
  const SimulatedDisk::Image old_image = get_member(3).get_disk().get_image();
  isolated_ids = {2};
  ASSERT_FALSE(write_block(2, 1, 2));
  ASSERT_FALSE(write_block(2, 0, 2));
  get_member(2).lose_power();
  ASSERT_TRUE(elect_primary(1));
  const LogIndex contested_index = watermark.index;

  // Member 3 is rolled back, and skips the two barriers that it has acknowledged in their place.
  get_member(3).lose_power();
  get_member(3).get_disk().restore_image(old_image);
  isolated_ids.clear();
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return std::holds_alternative<FetchRequest>(message) ||
           (destination == 2 &&
            !is_any_of<PreVoteRequest, RestartQuery, FillQuery, HeldIndexQuery>(message));
  };
  get_member(2).restart();
  get_member(3).restart();
  world.run_for(5s);
  get_member(2).lose_power();
  ASSERT_TRUE(elect_primary(1));
  ASSERT_TRUE(get_gaps(3).contains(contested_index));

  alternate_primary_with(3);
  cut_history_under_older_release();
  get_member(1).lose_power();
  deliver_all_messages();
  get_member(2).restart();
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(3));
  world.run_for(20s);
  EXPECT_FALSE(has_data(2, 0, 2));
  EXPECT_FALSE(has_data(3, 0, 2));
}

TEST_F(TermHistoryTest, InstallKeepsLastWriteWhileIncompleteMemberIsSilent) {
  stop_member_2_with_last_write(3);
  alternate_primary_with(3);
  isolated_ids = {3};
  get_member(1).lose_power();
  get_member(1).restart();
  get_member(2).restart();
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(1));
  expect_write_without_member_1({2, 3});
}

TEST_F(TermHistoryTest, LateReplacementFillsFromRetiredHolder) {
  stop_member_2_with_last_write(3);
  alternate_primary_with(3);
  ASSERT_TRUE(commit_operation(
      1, Membership{.generation = 2, .voters = {{1, 1}, {3, 3}, {4, 4}}, .retired = {{2, 2}}}));
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({3, 4});
}

TEST_F(TermHistoryTest, ReturningHolderRepairsACorruptCopyAndItsPlaceholder) {
  begin_earlier_outage();
  stop_member_2_with_last_write(4);
  corrupt_write(1, 1);
  deliver_all_messages();
  ASSERT_TRUE(wait_until_complete(4));
  alternate_primary_with(4);
  EXPECT_LT(count_term_starts(4), 4 * GroupState::kMaxTermStarts);
  get_member(2).restart();
  world.run_for(20s);
  for (const NodeId id : {1, 2, 4}) {
    EXPECT_TRUE(has_data(id, 0, 1)) << "id=" << id;
  }
}

TEST_F(TermHistoryTest, LastWriteOutlastsAnEarlierOutage) {
  begin_earlier_outage();
  stop_member_2_with_last_write(4);
  alternate_primary_with(4);
  EXPECT_LT(count_term_starts(1), 3 * GroupState::kMaxTermStarts);
  EXPECT_LT(count_term_starts(4), 4 * GroupState::kMaxTermStarts);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

TEST_F(TermHistoryTest, ReturningHolderSuppliesAWriteFromBeforeItsLastTerm) {
  skip_write_on_member_4();
  stop_member_2_in_a_later_term();
  alternate_primary_with(4);
  EXPECT_LT(count_term_starts(1), 4 * GroupState::kMaxTermStarts);
  EXPECT_LT(count_term_starts(4), 5 * GroupState::kMaxTermStarts);
  get_member(2).restart();
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(1));
  expect_write_without_member_1({4, 2});
}

TEST_F(TermHistoryTest, LastTermOfASilentHolderSurvivesRestartsOfTheOthers) {
  skip_write_on_member_4();
  stop_member_2_in_a_later_term();
  alternate_primary_with(4);
  for (const NodeId id : {1, 4}) {
    get_member(id).lose_power();
    get_member(id).restart();
  }
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(1));
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

// Member 4 is cut off while member 2 returns for 200 terms, and then installs the state of
// member 1.
TEST_F(TermHistoryTest, InstalledHistoryKeepsTheLastTermOfASilentHolder) {
  skip_write_on_member_4();
  isolated_ids = {2};
  alternate_primary_with(4);
  isolated_ids = {4};
  world.run_for(2s);
  alternate_primary_with(2);
  get_member(2).lose_power();
  isolated_ids.clear();
  world.run_for(2s);
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

// Member 2 runs between two rounds of probes, which have backed off.
TEST_F(TermHistoryTest, HolderThatHasBrieflyReturnedSuppliesItsWrite) {
  skip_write_on_member_4();
  stop_member_2_in_a_later_term();
  alternate_primary_with(4);
  world.run_for(60s);
  drop_messages<FetchRequest, HeldIndexReply>();
  get_member(2).restart();
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(1));
  world.run_for(100ms);
  get_member(2).lose_power();
  drop_messages<FetchRequest>();
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  world.run_for(1s);
  isolated_ids.clear();
  get_member(1).lose_power();
  deliver_all_messages();
  ASSERT_TRUE(elect_primary(4));
  ASSERT_TRUE(wait_until_complete(4));
  EXPECT_TRUE(has_data(4, 0, 1));
}

// Member 2 receives the messages of 200 terms, and no other member hears it.
TEST_F(TermHistoryTest, HolderThatAnsweredNoProbeSuppliesAWriteFromBeforeItsLastTerm) {
  raise_cluster_version();
  skip_write_on_member_4();
  is_dropped = [](NodeId source, NodeId, const Message& message) {
    return source == 2 || std::holds_alternative<FetchRequest>(message);
  };
  alternate_primary_with(4);
  stop_member_2_in_a_later_term();
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

// Member 2 follows member 1 for 200 terms, during a partition between members 2 and 4.
TEST_F(TermHistoryTest, HolderThatOnlyOneMemberHeardSuppliesAWriteFromBeforeItsLastTerm) {
  raise_cluster_version();
  skip_write_on_member_4();
  is_dropped = [](NodeId source, NodeId destination, const Message& message) {
    return (source != 1 && destination != 1) || std::holds_alternative<FetchRequest>(message);
  };
  alternate_primary_with(4);
  get_member(2).lose_power();
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

// Release 0.3.0 reports no peer_end_indexes.
TEST_F(TermHistoryTest, HolderThatOnlyAnOlderReleaseHeardSuppliesItsWrite) {
  raise_cluster_version();
  skip_write_on_member_4();
  is_dropped = [this](NodeId source, NodeId destination, const Message& message) {
    if (const auto* reply = std::get_if<HeldIndexReply>(&message); reply && source == 1) {
      get_member(destination)
          .deliver_message(source, HeldIndexReply{reply->header, reply->applied_position,
                                                  reply->missing_indexes});
      return true;
    }
    return (source != 1 && destination != 1) || std::holds_alternative<FetchRequest>(message);
  };
  alternate_primary_with(4);
  get_member(2).lose_power();
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  run_expected_failure([&] { expect_write_without_member_1({4, 2}); });
}

TEST_F(TermHistoryTest, HolderThatStopsAmidCachedEntriesSuppliesItsWrite) {
  raise_cluster_version();
  skip_write_on_member_4();
  for (const NodeId id : {1, 4}) {
    get_member(id).get_context().options.log_cache_bytes = 1 << 20;
  }
  isolated_ids = {2};
  const LogIndex stop_index = watermark.index + kTakeoverCount / 2;
  for (size_t count = 0; count < kTakeoverCount; ++count) {
    ASSERT_TRUE(elect_primary(count % 2 == 0 ? 4 : 1));
    world.run_for(50ms);
  }
  isolated_ids.clear();
  is_dropped = [=](NodeId, NodeId destination, const Message& message) {
    const auto* request = std::get_if<AppendRequest>(&message);
    return is_any_of<FetchRequest, InstallRequest>(message) ||
           (destination == 2 && request && request->entry && request->previous.index >= stop_index);
  };
  ASSERT_TRUE(world.run_until(
      [&] {
        return get_member(2).get_stored().get_applied_state().head.position.index == stop_index;
      },
      1s));
  world.run_for(2s);
  drop_messages<FetchRequest>();
  get_member(2).lose_power();
  alternate_primary_with(4);
  isolated_ids = {1};
  get_member(2).restart();
  expect_write_without_member_1({4, 2});
}

// The last probes precede the last term, so member 3 cannot tell that no index lacks a copy.
TEST_F(TermHistoryTest, TakeoverAwaitsNoFurtherReplyOfASilentMemberThatHasVoted) {
  alternate_primary_with(3);
  for (const NodeId id : {1, 3}) {
    get_member(id).get_context().options.log_cache_bytes = 1 << 20;
  }
  isolated_ids = {2};
  ASSERT_TRUE(elect_primary(3));
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(1));
  world.run_for(50ms);
  isolated_ids = {1};
  EXPECT_TRUE(wait_for_commit(send_operation(3, Barrier{}, get_status(3).term), 10ms));
}

class RandomTermHistoryTest : public TermHistoryTest, public testing::WithParamInterface<int> {};

TEST_P(RandomTermHistoryTest, OthersKnowTheLastTermOfAHolderThroughPartitionsAndRestarts) {
  constexpr std::array<NodeId, 3> kVoterIds{1, 2, 4};
  Random random(GetParam());
  const auto draw_voter = [&] { return kVoterIds.at(random.draw_bits() % kVoterIds.size()); };
  raise_cluster_version();
  skip_write_on_member_4();
  for (int phase = 0; phase < 12; ++phase) {
    std::set<std::pair<NodeId, NodeId>> blocked_links;
    for (uint64_t count = random.draw_bits() % 8; count > 0; --count) {
      const NodeId other_id = draw_voter();
      blocked_links.insert(random.draw_bits() % 2 == 0 ? std::pair<NodeId, NodeId>{2, other_id}
                                                       : std::pair{other_id, draw_voter()});
    }
    is_dropped = [=](NodeId source, NodeId destination, const Message& message) {
      return blocked_links.contains({source, destination}) ||
             std::holds_alternative<FetchRequest>(message);
    };
    if (random.draw_bits() % 4 == 0) {
      TestMember& member = get_member(draw_voter());
      member.lose_power();
      member.restart();
    }
    const Duration interval = 10ms * (1 << (random.draw_bits() % 7));
    for (uint64_t count = random.draw_bits() % 200; count > 0; --count) {
      const NodeId id = draw_voter();
      wait_for_commit(send_operation(id, Barrier{}, get_status(id).term), 100ms);
      world.run_for(interval);
      const LogIndex index = get_member(2).get_stored().get_applied_state().head.position.index;
      for (const NodeId other_id : {1, 4}) {
        const GroupState& state = get_member(other_id).get_stored().get_applied_state();
        ASSERT_TRUE(index > state.head.position.index || state.find_term(index))
            << "phase=" << phase << " other_id=" << other_id << " index=" << index;
      }
    }
  }
}

// Each of these fails without one of the rules of HistoryTrimmer.
INSTANTIATE_TEST_SUITE_P(Seeds, RandomTermHistoryTest, testing::Values(1, 3, 15, 26, 41, 883));

// Without a gap, no write depends on the silent member.
TEST_F(TermHistoryTest, HistoryStaysBoundedThroughRestartsBesideASilentMember) {
  get_member(2).lose_power();
  for (size_t count = 1; count <= 2 * kTakeoverCount; ++count) {
    ASSERT_TRUE(elect_primary(count % 2 == 0 ? 1 : 3));
    world.run_for(50ms);
    if (count % 20 == 0) {
      world.run_for(1s);
      get_member(3).lose_power();
      get_member(3).restart();
      world.run_for(10s);
    }
  }
  for (const NodeId id : {1, 3}) {
    EXPECT_LT(count_term_starts(id), 3 * GroupState::kMaxTermStarts) << "id=" << id;
  }
}

TEST_F(TermHistoryTest, ReturningHolderDiscardsItsUncommittedWrite) {
  ASSERT_TRUE(write_block(1, 0, 1));
  world.run_for(100ms);
  isolated_ids = {1};
  send_operation(1, make_next_write({0, 1}, 2));
  world.run_for(100ms);
  for (size_t count = 0; count < kTakeoverCount; ++count) {
    ASSERT_TRUE(elect_primary(2 + count % 2));
    world.run_for(50ms);
  }
  deliver_all_messages();
  world.run_for(2s);
  ASSERT_TRUE(wait_until_complete(1));
  EXPECT_TRUE(has_data(1, 0, 1));
}

TEST_F(TermHistoryTest, DivergedMemberNeitherRejoinsNorSuppliesAFill) {
  const LogPosition position = diverge_member_2();
  alternate_primary_with(3);
  deliver_all_messages();
  world.run_for(2s);
  EXPECT_EQ(get_member(2).get_stored().get_applied_state().head.position, position);
  EXPECT_FALSE(has_data(2, 0, 2));

  drop_messages<FetchRequest>();
  ASSERT_TRUE(commit_operation(
      1, Membership{.generation = 2, .voters = {{1, 1}, {3, 3}, {4, 4}}, .retired = {{2, 2}}}));
  is_dropped = [](NodeId source, NodeId destination, const Message&) {
    return source != 2 && destination == 4;
  };
  world.run_for(10s);
  EXPECT_TRUE(get_gaps(4).contains(position.index));
}

TEST_F(TermHistoryTest, MemberThatDivergesAfterAnEarlierOutageDoesNotRejoin) {
  raise_cluster_version();
  begin_earlier_outage();
  diverge_member_2();
  alternate_primary_with(4);
  deliver_all_messages();
  world.run_for(20s);
  EXPECT_FALSE(has_data(2, 0, 2));
  get_member(2).lose_power();
  get_member(2).restart();
  world.run_for(20s);
  EXPECT_FALSE(has_data(2, 0, 2));
}

using UnfinalizedTermHistoryTest = AtClusterVersion<kRelease02Version, TermHistoryTest>;

TEST_F(UnfinalizedTermHistoryTest, MemberThatDivergesAfterAnEarlierOutageDoesNotRejoin) {
  begin_earlier_outage();
  diverge_member_2();
  alternate_primary_with(4);
  deliver_all_messages();
  world.run_for(20s);
  run_expected_failure([&] { EXPECT_FALSE(has_data(2, 0, 2)); });
}

TEST_F(TermHistoryTest, MemberWithAnUnknownTermCompletesTheLastQuorum) {
  raise_cluster_version();
  begin_earlier_outage();
  diverge_member_2();
  alternate_primary_with(4);
  get_member(1).lose_power();
  deliver_all_messages();
  ASSERT_TRUE(elect_primary(4));
  ASSERT_TRUE(write_block(4, 1, 3));
  EXPECT_TRUE(has_data(2, 1, 3));
  EXPECT_FALSE(has_data(2, 0, 2));
}

TEST_F(TermHistoryTest, MemberWithAnUnknownTermSuppliesNoFill) {
  begin_earlier_outage();
  const LogPosition position = diverge_member_2();
  alternate_primary_with(4);
  isolated_ids.clear();
  is_dropped = [](NodeId source, NodeId destination, const Message& message) {
    return destination == 2 ? source != 3 : std::holds_alternative<FillQuery>(message);
  };
  get_member(3).restart();
  ASSERT_TRUE(commit_operation(
      1, Membership{.generation = 3, .voters = {{1, 1}, {3, 3}, {4, 4}}, .retired = {{2, 2}}}));
  world.run_for(20s);
  EXPECT_TRUE(get_gaps(3).contains(position.index));
}

TEST_F(TermHistoryTest, HistoryShrinksOnceAllMembersAreCompleteAndAfterARestart) {
  stop_member_2_with_last_write(3);
  alternate_primary_with(3);
  get_member(2).restart();
  deliver_all_messages();
  world.run_for(70s);
  const uint64_t message_count = peer_message_count;
  world.run_for(70s);
  EXPECT_EQ(peer_message_count, message_count);
  for (const NodeId id : {1, 2, 3}) {
    EXPECT_EQ(count_term_starts(id), GroupState::kMaxTermStarts) << "id=" << id;
    EXPECT_TRUE(get_member(id).get_store().check_consistency());
    get_member(id).lose_power();
    get_member(id).restart();
    world.run_for(2s);
    EXPECT_EQ(count_term_starts(id), GroupState::kMaxTermStarts) << "id=" << id;
  }
}

}  // namespace
}  // namespace steadydisk
