#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Only the spare has stored an unacknowledged write of seed 2, and its copy is corrupt.
class DifferentDoubtsTest : public UnreadableCopiesTest {
 protected:
  Member get_spare() const override { return {5, 5}; }

  bool is_named_by(NodeId holder_id, MemberId member_id) {
    const Mutation* write = get_member(holder_id).get_stored().get_log_tail().back().get_mutation();
    return std::ranges::count(write->doubt->silent_voter_ids, member_id) > 0;
  }
  bool has_substitute(NodeId id) {
    return std::ranges::any_of(get_member(id).get_stored().get_log_tail(), &LogEntry::is_doubtful);
  }
  // Member `lagging_id` misses a write, and installs the state of `primary_id`.
  void install_state(NodeId primary_id, NodeId lagging_id) {
    isolated_ids = {lagging_id};
    ASSERT_TRUE(write_block(primary_id, 7, last_sequence));
    world.run_for(2s);
    isolated_ids.clear();
    world.run_for(2s);
    ASSERT_TRUE(get_gaps(lagging_id).contains(watermark.index));
  }
};

TEST_F(DifferentDoubtsTest, InstallsDoNotPreventTheUndo) {
  for (NodeId id = 1; id <= 3; ++id) {
    get_member(id).get_disk().set_hanging(true);
  }
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  corrupt_write(5, 2);

  // Member 1 does not hear member 2, nor member 2 member 3, which the spare's entry does not reach.
  is_dropped = [](NodeId source, NodeId destination, const Message& message) {
    return (source == destination + 1 &&
            is_any_of<PreVoteReply, RestartReply, FillReply>(message)) ||
           (destination == 3 && is_any_of<SpareOffer, PartialEntry>(message));
  };
  restart_members({5, 1, 2, 3}, 14s);
  isolated_ids = {1, 2, 3};
  world.run_for(2s);
  ASSERT_TRUE(has_substitute(1));
  ASSERT_TRUE(has_substitute(2));
  ASSERT_FALSE(has_substitute(3));
  ASSERT_TRUE(!is_named_by(1, 3) && is_named_by(2, 3));

  isolated_ids.clear();
  drop_messages<FetchRequest>();
  ASSERT_EQ(elect_any_primary({1}, 1s), 1);
  ASSERT_EQ(elect_any_primary({2}, 1s), 2);
  ASSERT_NO_FATAL_FAILURE(install_state(2, 3));
  ASSERT_NO_FATAL_FAILURE(install_state(2, 1));
  deliver_all_messages();
  world.run_for(20s);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 1)) << "member_id=" << id;
  }
}

}  // namespace
}  // namespace steadydisk
