#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

class RestartTest : public GroupFixture {
 protected:
  // Member 2 has lost the write of seed 1, which only it and the stopped member 1 had stored.
  void expect_no_election_until_member_1_returns() {
    watermark = {};
    deliver_all_messages();
    get_member(2).restart();
    world.run_for(10s);
    EXPECT_FALSE(elect_primary(2));
    EXPECT_FALSE(elect_primary(3));
    EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kUnavailable);

    get_member(1).restart();
    world.run_for(2s);
    ASSERT_TRUE(elect_primary(1));
    world.run_for(2s);
    for (NodeId id = 1; id <= 3; ++id) {
      EXPECT_TRUE(has_data(id, 0, 1)) << "member_id=" << id;
    }
  }
};

TEST_F(RestartTest, PrimaryNeverLeadsItsOldTerm) {
  const Term term = get_status(1).term;
  get_member(1).get_disk().set_hanging(true);
  ASSERT_TRUE(write_block(1, 0, 1));
  get_member(1).lose_power();
  get_member(1).get_disk().set_hanging(false);
  get_member(1).restart();
  world.run_for(1s);

  watermark = {};
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(1, Barrier{}))), Reason::kNotPrimary);
  EXPECT_FALSE(elect_primary(1));
  ASSERT_TRUE(elect_primary(2));
  EXPECT_GT(watermark.term, term);
  world.run_for(1s);
  EXPECT_TRUE(has_data(1, 0, 1));
}

TEST_F(RestartTest, DamagedAcknowledgedEntryPreventsAnElectionWithoutIt) {
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  get_member(1).lose_power();
  get_member(2).lose_power();
  corrupt_write(2, 1);
  expect_no_election_until_member_1_returns();
}

TEST_F(RestartTest, SalvageReplyAdmitsADamagedAcknowledgedEntry) {
  const auto probe_member = [&](NodeId id) {
    const ReadRequest request{.kind = ReadRequest::Kind::kSalvageAllocation, .blocks = {0, 1}};
    return std::get<ReadReply>(wait_for_reply(send_request(id, request)).value());
  };
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  get_member(1).lose_power();
  get_member(2).lose_power();
  corrupt_write(2, 1);
  get_member(2).restart();
  EXPECT_LT(std::max(probe_member(2).position, probe_member(3).position), watermark);
  EXPECT_EQ(probe_member(2).lost_position, watermark);
  EXPECT_EQ(probe_member(3).lost_position, std::nullopt);
}

TEST_F(RestartTest, RolledBackStoreDoesNotVoteWhileAVoterIsSilent) {
  const SimulatedDisk::Image old_image = get_member(2).get_disk().get_image();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  get_member(1).lose_power();
  get_member(2).lose_power();
  get_member(2).get_disk().restore_image(old_image);
  expect_no_election_until_member_1_returns();
}

TEST_F(RestartTest, RolledBackStoreProtectsACommitThatCountedItsEarlierAcknowledgement) {
  const SimulatedDisk::Image old_image = get_member(2).get_disk().get_image();
  get_member(1).get_disk().set_hanging(true);
  isolated_ids = {3};
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 1));
  ASSERT_FALSE(wait_for_reply(request_id, 10ms));

  // Member 3 answers the restart probe before it receives the write.
  isolated_ids = {1};
  get_member(2).lose_power();
  get_member(2).get_disk().restore_image(old_image);
  get_member(2).restart();
  world.run_for(10ms);
  isolated_ids = {2};
  ASSERT_TRUE(wait_for_commit(request_id));

  // Member 1 answers after it has lost the write, which only member 3 now holds.
  get_member(1).lose_power();
  get_member(1).get_disk().set_hanging(false);
  isolated_ids = {3};
  get_member(1).restart();
  world.run_for(10s);
  watermark = {};
  EXPECT_FALSE(elect_primary(1));

  deliver_all_messages();
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(3));
  EXPECT_TRUE(has_data(3, 0, 1));
}

TEST_F(RestartTest, UnprobedPrimaryCannotCommitWithAnAcknowledgementFromBeforeARollback) {
  const SimulatedDisk::Image old_image = get_member(3).get_disk().get_image();
  // Only the replacement, member 4, stores the joint configuration.
  get_member(1).get_disk().set_hanging(true);
  isolated_ids = {2, 3};
  send_operation(1, make_membership_replacing_member_3());
  world.run_for(100ms);
  discard_pending_writes(1);
  isolated_ids = {4};
  get_member(1).restart();
  world.run_for(1s);

  // Member 4 wins a term, and only member 3 acknowledges its barrier.
  isolated_ids.clear();
  is_dropped = [](NodeId source, NodeId destination, const Message& message) {
    return source == 4 && destination != 3 &&
           (std::holds_alternative<AppendRequest>(message) ||
            std::holds_alternative<InstallRequest>(message));
  };
  const uint64_t request_id = send_operation(4, Barrier{}, get_status(4).term);
  ASSERT_FALSE(wait_for_reply(request_id, 100ms));
  ASSERT_TRUE(get_status(4).is_primary);

  isolated_ids = {4};
  get_member(3).lose_power();
  get_member(3).get_disk().restore_image(old_image);
  get_member(3).restart();
  ASSERT_TRUE(world.run_until([&] { return get_status(3).can_vote; }, 1s));

  deliver_all_messages();
  isolated_ids = {1, 3};
  EXPECT_FALSE(wait_for_commit(request_id));
  EXPECT_FALSE(get_status(4).is_primary);
}

TEST_F(RestartTest, UnprobedCandidateCannotWinWithAVoteFromBeforeARollback) {
  const SimulatedDisk::Image old_image = get_member(4).get_disk().get_image();
  // Members 1, 3 and 4 store the joint configuration, which does not commit.
  isolated_ids = {2};
  is_dropped = [](NodeId source, NodeId, const Message&) { return source == 3; };
  send_operation(1, make_membership_replacing_member_3());
  world.run_for(100ms);

  // Member 4 votes for member 3, whose request to member 1 is delayed.
  std::optional<Message> delayed_request;
  is_dropped = [&](NodeId, NodeId destination, const Message& message) {
    if (destination == 1 && std::holds_alternative<VoteRequest>(message)) {
      delayed_request = message;
      return true;
    }
    return std::holds_alternative<AppendReply>(message);
  };
  send_operation(3, Barrier{}, get_reserved_term(1));
  world.run_for(50ms);
  ASSERT_TRUE(delayed_request);

  // Member 4 returns after the final configuration, so it does not probe member 3.
  get_member(4).lose_power();
  get_member(4).get_disk().restore_image(old_image);
  get_member(1).get_disk().set_hanging(true);
  deliver_all_messages();
  isolated_ids = {3};
  world.run_for(1s);
  get_member(4).restart();
  world.run_for(2s);
  ASSERT_TRUE(write_block(1, 0, 1));

  // Member 1 loses the final configuration and the write, and then votes for member 3.
  discard_pending_writes(1);
  isolated_ids = {1, 3};
  get_member(1).restart();
  world.run_for(1s);
  isolated_ids = {2, 4};
  get_member(1).deliver_message(3, *delayed_request);
  world.run_for(1s);
  ASSERT_EQ(get_status(1).term, get_status(3).term);
  EXPECT_FALSE(get_status(3).is_primary);
}

TEST_F(RestartTest, LostMemberThatReturnsWithADroppedEntryStaysUnusable) {
  // Member 1 applies the write. Member 2 is rolled back, which the manager's record misses.
  const SimulatedDisk::Image old_image = get_member(2).get_disk().get_image();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  world.run_for(1s);
  get_member(1).lose_power();
  get_member(2).lose_power();
  get_member(2).get_disk().restore_image(old_image);
  get_member(2).clear_recorded_mark();
  deliver_all_messages();
  get_member(2).restart();
  get_member(2).report_loss(1);
  world.run_for(1s);
  watermark = {};
  --last_sequence;
  ASSERT_TRUE(elect_primary(2));
  ASSERT_TRUE(write_block(2, 1, 2));

  get_member(1).restart();
  world.run_for(10s);
  EXPECT_EQ(get_reason(read_block(1, 0)), Reason::kUnavailable);
  EXPECT_EQ(get_status(2).lagging_member_ids, std::vector<MemberId>{1});
}

TEST_F(RestartTest, IntactStoreVotesWhileAVoterIsSilent) {
  ASSERT_TRUE(write_block(1, 0, 1));
  world.run_for(1s);
  get_member(1).lose_power();
  get_member(2).lose_power();
  get_member(2).restart();
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(2));
  EXPECT_TRUE(has_data(2, 0, 1));
}

// Member 2 first takes its floor from the intact copy of member 1.
TEST_F(RestartTest, PrimaryIsElectedAfterTheOnlyIntactCopyOfAnEntryIsRolledBack) {
  const SimulatedDisk::Image old_image = get_member(1).get_disk().get_image();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  drop_messages<AppendReply>();
  ASSERT_FALSE(write_block(1, 0, 2));
  get_member(2).lose_power();
  corrupt_write(2, 2);
  isolated_ids = {};
  drop_messages<AppendRequest>();
  get_member(2).restart();
  world.run_for(1s);

  get_member(1).lose_power();
  get_member(1).get_disk().restore_image(old_image);
  deliver_all_messages();
  get_member(1).restart();
  world.run_for(20s);
  ASSERT_TRUE(elect_primary(2));
  world.run_for(20s);
  EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kCorrupt);
}

}  // namespace
}  // namespace steadydisk
