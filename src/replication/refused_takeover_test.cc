#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 2 is asked to replace primary 1, which still runs and has a longer log. Member 3 is
// silent.
class RefusedTakeoverTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    isolated_ids = {3};
    drop_messages<AppendRequest>();
  }
  void expect_prompt_redirection(uint64_t request_id) {
    const Message reply = wait_for_reply(request_id, 2ms).value_or(CommitReply{});
    ASSERT_EQ(get_reason(reply), Reason::kNotPrimary);
    EXPECT_EQ(std::get<Rejection>(reply).primary_hint.id, 1);
    is_dropped = nullptr;
    ASSERT_TRUE(elect_primary(1));
    EXPECT_TRUE(has_data(1, 0, 1));
  }
};

TEST_F(RefusedTakeoverTest, RefusedPreVoteDoesNotWaitForTheSilentVoter) {
  send_operation(1, make_next_write({0, 1}, 1));
  expect_prompt_redirection(send_operation(2, Barrier{}, get_status(1).term));
}

TEST_F(RefusedTakeoverTest, RefusedVoteDoesNotWaitForTheSilentVoter) {
  const Term term = get_status(1).term;
  const uint64_t request_id = send_operation(2, Barrier{}, term);
  world.run_for(75us);  // The write arrives between the pre-vote and the vote.
  send_operation(1, make_next_write({0, 1}, 1));
  expect_prompt_redirection(request_id);
  EXPECT_EQ(get_status(1).term, term + 2);
}

}  // namespace
}  // namespace steadydisk
