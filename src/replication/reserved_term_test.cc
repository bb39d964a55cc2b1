#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 5 is the spare.
class ReservedTermTest : public AtClusterVersion<kNewestVersion, GroupFixture> {
 protected:
  Member get_spare() const override { return {5, 5}; }

  void SetUp() override {
    GroupFixture::SetUp();
    ASSERT_TRUE(write_block(1, 0, 1));
    world.run_for(3s);
    first_term = get_status(1).term;
  }

  // Member 2 takes over and acknowledges seed 2, unnoticed by primary 1 and by the disk of
  // `hung_id`. The client then restarts, and so forgets the new term.
  void secure_write_in_next_term(NodeId hung_id) {
    isolated_ids = {1};
    get_member(hung_id).get_disk().set_hanging(true);
    ASSERT_TRUE(commit_operation(2, make_next_write({0, 1}, 2), first_term));
    ASSERT_GT(secured_position.term, first_term);
    watermark = secured_position = {};
  }
  void restart_without_pending_writes(NodeId id) {
    discard_pending_writes(id);
    get_member(id).restart();
  }
  void expect_write_to_survive() {
    deliver_all_messages();
    world.run_for(3s);
    ASSERT_TRUE(std::ranges::any_of(std::array{1, 2, 3, 1, 2, 3},
                                    [&](NodeId id) { return elect_primary(id); }));
    world.run_for(10s);
    for (const NodeId id : {1, 2, 3}) {
      EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
    }
  }
  // Primary 1 reaches only `id`.
  void connect_old_primary_to(NodeId id) {
    isolated_ids.erase(1);
    is_dropped = [id](NodeId source, NodeId destination, const Message&) {
      return (source == 1 && destination != id) || (destination == 1 && source != id);
    };
  }

  Term first_term = 0;
};

// The parameter is the member that forgets its promise: the candidate, or its voter.
class ForgottenPromiseTest : public ReservedTermTest, public testing::WithParamInterface<NodeId> {
 protected:
  const NodeId witness_id = 5 - GetParam();
};

TEST_P(ForgottenPromiseTest, MemberLearnsTheTermFromItsWitness) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  restart_without_pending_writes(GetParam());
  connect_old_primary_to(GetParam());
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  expect_write_to_survive();
}

TEST_P(ForgottenPromiseTest, MemberDoesNotFollowTheOldPrimaryWithoutTheWitnessAndTheSpare) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  restart_without_pending_writes(GetParam());
  isolated_ids = {witness_id, 5};
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  EXPECT_FALSE(elect_primary(1));
  expect_write_to_survive();
}

TEST_P(ForgottenPromiseTest, WriteSurvivesAnOldDiskOfTheWitness) {
  const SimulatedDisk::Image image = get_member(witness_id).get_disk().get_image();
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  get_member(witness_id).lose_power();
  get_member(witness_id).get_disk().restore_image(image);
  restart_without_pending_writes(GetParam());
  get_member(witness_id).restart();
  isolated_ids = {5};
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  expect_write_to_survive();
}

TEST_P(ForgottenPromiseTest, WriteSurvivesAPowerLossWithoutTheWitness) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  get_member(witness_id).lose_power();
  for (const NodeId id : {GetParam(), 1U, 5U}) {
    restart_without_pending_writes(id);
  }
  deliver_all_messages();
  world.run_for(3s);
  ASSERT_TRUE(elect_primary(GetParam()) || elect_primary(1));
  EXPECT_TRUE(has_data(GetParam(), 0, 2));
}

// The first answers end the reservation. Without the manager's record, the member then needs a
// second round before it promises their term, and another voter's restart check can ask meanwhile.
TEST_P(ForgottenPromiseTest, MemberReportsTheAnsweredTermBeforeItPromisesThat) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  const Term forgotten_term = get_status(witness_id).term;
  discard_pending_writes(GetParam());
  isolated_ids.clear();
  std::set<NodeId> answered_ids;
  Term reported_term = 0;
  is_dropped = [&](NodeId source, NodeId, const Message& message) {
    const auto* reply = std::get_if<RestartReply>(&message);
    if (reply != nullptr && source == GetParam()) {
      reported_term = reply->promised_term;
    }
    return reply != nullptr && !answered_ids.insert(source).second;
  };
  get_member(GetParam()).restart_without_manager();
  world.run_for(1ms);
  ASSERT_EQ(answered_ids, (std::set<NodeId>{1, witness_id}));
  get_member(GetParam())
      .deliver_message(1, RestartQuery{.header = {.group_id = TestMember::kGroupId,
                                                  .receiver_id = GetParam(),
                                                  .sender = {1, 1}}});
  world.run_for(1ms);
  deliver_all_messages();
  ASSERT_EQ(get_status(GetParam()).term, first_term);
  EXPECT_EQ(reported_term, forgotten_term);
}

TEST_P(ForgottenPromiseTest, UnsyncedReleaseLeavesTheReservation) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  isolated_ids = {witness_id, 5};
  get_member(GetParam()).set_unreachable_nodes({witness_id, 5});
  restart_without_pending_writes(GetParam());
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  expect_write_to_survive();
}

TEST_P(ForgottenPromiseTest, RestartCheckKeepsTheReservation) {
  ASSERT_NO_FATAL_FAILURE(secure_write_in_next_term(GetParam()));
  restart_without_pending_writes(GetParam());
  isolated_ids = {witness_id, 5};
  get_member(GetParam()).set_unreachable_nodes({witness_id, 5});
  world.run_for(1s);
  restart_without_pending_writes(GetParam());
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  EXPECT_FALSE(elect_primary(1));
  expect_write_to_survive();
}

INSTANTIATE_TEST_SUITE_P(Members, ForgottenPromiseTest, testing::Values(2, 3));

TEST_F(ReservedTermTest, RestartOfABackupDeposesNoPrimary) {
  restart_without_pending_writes(3);
  world.run_for(1s);
  isolated_ids = {2};
  EXPECT_TRUE(write_block(1, 0, 2));
  EXPECT_EQ(get_status(3).term, first_term);
}

TEST_F(ReservedTermTest, VoterThatHasReleasedItsReservationRestartsBesideThePrimaryAlone) {
  isolated_ids = {2, 5};
  get_member(3).set_unreachable_nodes({2, 5});
  world.run_for(10ms);
  restart_without_pending_writes(3);
  EXPECT_TRUE(write_block(1, 0, 2));
}

TEST_F(ReservedTermTest, ReleasedReservationIsNotUsed) {
  get_member(3).set_unreachable_nodes({1, 5});
  world.run_for(10ms);
  isolated_ids = {1};
  get_member(3).get_disk().set_hanging(true);
  send_operation(2, Barrier{}, first_term);
  world.run_for(100ms);
  EXPECT_FALSE(get_status(2).is_primary);
}

TEST_F(ReservedTermTest, ReservationReturnsWithTheSpare) {
  get_member(3).set_unreachable_nodes({1, 5});
  get_member(3).set_unreachable_nodes({1});
  world.run_for(10ms);
  secure_write_in_next_term(3);
}

TEST_F(ReservedTermTest, VoterThatHasMissedItsReservedTermsWaitsForItsDevice) {
  isolated_ids = {3};
  ASSERT_TRUE(elect_primary(2));
  ASSERT_TRUE(elect_primary(1));
  isolated_ids = {1};
  get_member(3).get_disk().set_hanging(true);
  send_operation(2, Barrier{}, get_status(2).term);
  world.run_for(100ms);
  EXPECT_FALSE(get_status(2).is_primary);
  get_member(3).get_disk().set_hanging(false);
  world.run_for(100ms);
  EXPECT_TRUE(get_status(2).is_primary);
}

// No seal raises the term in such a group.
using ReservedTermWithoutSpareTest = AtClusterVersion<kNewestVersion, GroupFixture>;

TEST_F(ReservedTermWithoutSpareTest, AnswerOfTheOldPrimaryAloneDoesNotEndTheReservation) {
  isolated_ids = {1};
  get_member(3).get_disk().set_hanging(true);
  send_operation(2, Barrier{}, get_status(1).term);
  world.run_for(10ms);
  ASSERT_TRUE(get_status(2).is_primary);
  discard_pending_writes(3);
  isolated_ids = {2};
  get_member(3).restart();
  EXPECT_FALSE(write_block(1, 0, 1));
  EXPECT_TRUE(elect_primary(1));
}

TEST_F(ReservedTermWithoutSpareTest, TermThatNoDeviceHasStoredIsNotReused) {
  isolated_ids = {1};
  get_member(2).get_disk().set_hanging(true);
  get_member(3).get_disk().set_hanging(true);
  send_operation(2, Barrier{}, get_status(1).term);
  world.run_for(10ms);
  ASSERT_TRUE(get_status(2).is_primary);
  const Term term = get_status(2).term;
  discard_pending_writes(2);
  discard_pending_writes(3);
  get_member(2).restart();
  get_member(3).restart();
  deliver_all_messages();
  world.run_for(1s);
  for (const NodeId id : {2, 3}) {
    EXPECT_TRUE(get_status(id).can_vote);
    EXPECT_GE(get_status(id).term, term);
  }
}

}  // namespace
}  // namespace steadydisk
