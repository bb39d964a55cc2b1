#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using TakeoverTest = GroupFixture;

TEST_F(TakeoverTest, NewPrimaryAnswersOnlyAfterAnEntryOfItsTermCommits) {
  const Mutation write = make_next_write({0, 1}, 1);
  drop_messages<AppendReply>();
  ASSERT_FALSE(commit_operation(1, write));
  get_member(1).lose_power();

  // Members 2 and 3 both hold the write, and member 3 acknowledges it, but not the barrier.
  is_dropped = [this](NodeId source, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    if (append != nullptr) {
      AppendRequest probe = *append;
      probe.entry.reset();
      get_member(destination).deliver_message(source, probe);
    }
    return append != nullptr;
  };
  const uint64_t request_id = send_operation(2, write, get_status(2).term);
  EXPECT_FALSE(wait_for_reply(request_id));
  EXPECT_TRUE(get_status(2).is_primary);
  EXPECT_EQ(get_member(2).get_stored().get_applied_state().head.position, watermark);
  deliver_all_messages();
  EXPECT_TRUE(wait_for_commit(request_id));
}

// A gateway that may only read a snapshot can still send a barrier.
TEST_F(TakeoverTest, ClientCannotExhaustTheTerms) {
  constexpr Term kLastTerm = std::numeric_limits<Term>::max();
  const Term initial_term = get_status(1).term;
  const LogPosition true_watermark = std::exchange(watermark, {kLastTerm, 1});
  EXPECT_FALSE(commit_operation(1, Barrier{}));
  watermark = true_watermark;
  EXPECT_FALSE(commit_operation(2, Barrier{}, kLastTerm - 1));
  EXPECT_EQ(get_status(1).term, initial_term);
  ASSERT_TRUE(elect_primary(3));
  EXPECT_TRUE(write_block(3, 0, 1));
}

TEST_F(TakeoverTest, AShorterLogIsRedirectedToTheLongerOne) {
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  isolated_ids = {1};
  watermark = {};
  const Reply reply = wait_for_reply(send_operation(3, Barrier{}, get_status(3).term));
  ASSERT_EQ(get_reason(reply), Reason::kNotPrimary);
  EXPECT_EQ(std::get<Rejection>(*reply).primary_hint.id, 2);
  ASSERT_TRUE(elect_primary(2));
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(TakeoverTest, JointConfigurationNeedsVotesFromBothMajorities) {
  isolated_ids = {3};
  is_dropped = [](NodeId source, NodeId, const Message&) { return source == 2; };
  ASSERT_FALSE(commit_operation(1, make_membership_replacing_member_3()));
  get_member(1).lose_power();
  is_dropped = nullptr;

  const Term term = get_status(2).term;
  EXPECT_FALSE(elect_primary(2));  // Members 2 and 4 are a majority only of the new voters.
  isolated_ids = {4};
  EXPECT_FALSE(elect_primary(2));  // Members 2 and 3 are a majority only of the old voters.
  EXPECT_FALSE(elect_primary(3));  // Its own log has only the old voters.
  EXPECT_EQ(get_status(2).term, term);
  deliver_all_messages();
  EXPECT_TRUE(elect_primary(2));
}

TEST_F(TakeoverTest, AFailedPreVoteDoesNotDeposeThePrimary) {
  const Term term = get_status(1).term;
  isolated_ids = {3};
  EXPECT_FALSE(elect_primary(3));
  deliver_all_messages();
  EXPECT_TRUE(write_block(1, 0, 1));
  EXPECT_EQ(get_status(3).term, term);
}

TEST_F(TakeoverTest, OneTermIsReplacedOnlyOnce) {
  const Term term = get_status(1).term;
  ASSERT_TRUE(elect_primary(2));
  for (const NodeId id : {1, 3}) {
    EXPECT_EQ(get_reason(wait_for_reply(send_operation(id, Barrier{}, term))), Reason::kNotPrimary);
  }
  EXPECT_TRUE(get_status(2).is_primary);
  EXPECT_EQ(get_status(2).term, term + 1);
}

TEST_F(TakeoverTest, AVoteIsGrantedOnlyOnceItIsDurable) {
  get_member(1).lose_power();
  get_member(3).get_disk().set_hanging(true);
  EXPECT_FALSE(commit_operation(2, Barrier{}, get_reserved_term(3)));
  EXPECT_FALSE(get_status(2).is_primary);
  get_member(3).get_disk().set_hanging(false);
  EXPECT_TRUE(world.run_until([&] { return get_status(2).is_primary; }, 1s));
}

TEST_F(TakeoverTest, CompetingRequestsElectAPrimaryWhenFlushesOutlastTheVoteTimeout) {
  const Term term = get_status(1).term;
  get_member(1).lose_power();
  get_member(2).get_disk().get_options().latency = {600ms, 600ms};
  get_member(3).get_disk().get_options().latency = {600ms, 600ms};
  const auto has_primary = [&] { return get_status(2).is_primary || get_status(3).is_primary; };
  for (NodeId attempt = 0; attempt < 200 && !has_primary(); ++attempt) {
    const NodeId id = 2 + attempt % 2;
    send_operation(id, Barrier{}, get_status(id).term);
    world.run_until(has_primary, 20ms);
  }
  ASSERT_TRUE(has_primary());
  EXPECT_LE(get_status(2).term, term + 2);
  EXPECT_TRUE(wait_for_commit(send_operation(get_status(2).is_primary ? 2 : 3, Barrier{}), 10s));
}

}  // namespace
}  // namespace steadydisk
