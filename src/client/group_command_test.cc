#include "client/group_command.h"

#include <gtest/gtest.h>

#include "client/fake_nodes.h"

namespace steadydisk {
namespace {

class GroupCommandTest : public testing::Test {
 protected:
  GroupCommandTest() {
    for (NodeId id = 1; id <= FakeNodes::kNodeCount; ++id) {
      pool.set_node_address(id, FakeNodes::get_name(id) + ":1");
    }
  }

  template <typename... Arguments>
  Result<CommitReply> run_command(const Arguments&... arguments) {
    std::optional<Result<CommitReply>> result;
    std::optional<GroupCommand> command;
    command.emplace(pool, 1, arguments..., [&](Result<CommitReply> reply) {
      result = std::move(reply);
      command.reset();
    });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  SimulatedWorld world;
  FakeNodes nodes{world};
  SimulatedProcess process{world, "client"};
  NodePool pool{process.get_runtime(), 1};
  std::vector<Member> members = FakeGroup().membership.voters;
};

TEST_F(GroupCommandTest, ElectsThePreferredMemberOfANewGroup) {
  EXPECT_EQ(run_command(std::vector{members[1], members[0]}, Barrier{})->member_id, 2);
}

TEST_F(GroupCommandTest, FollowsAHintWithoutATakeover) {
  nodes.groups[1].primary = {4, 4};
  EXPECT_EQ(run_command(members, Barrier{})->member_id, 4);
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(GroupCommandTest, ReplacesAPrimaryThatIsMarkedDown) {
  nodes.groups[1].primary = members[0];
  nodes.get_process(1).set_paused(true);
  pool.set_node_down(1, true);
  EXPECT_EQ(run_command(members, Barrier{})->member_id, 2);
}

TEST_F(GroupCommandTest, ReportsASupersededFence) {
  nodes.groups[1].fence = {{5, 1}, 7};
  EXPECT_EQ(run_command(members, Fence{{4, 0}, 0}).error().code, ErrorCode::kFenced);
}

TEST_F(GroupCommandTest, MovesThePrimaryOrGivesUp) {
  nodes.groups[1].primary = members[0];
  EXPECT_EQ(run_command(members[2])->member_id, 3);
  nodes.get_process(2).crash();
  EXPECT_EQ(run_command(members[1]).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(nodes.groups[1].primary, members[2]);
}

TEST_F(GroupCommandTest, CompletesManyCommandsAndThenIdles) {
  constexpr size_t kCommandCount = 20'000;
  nodes.get_process(1).set_paused(true);
  std::list<GroupCommand> commands;
  size_t success_count = 0;
  for (GroupId group_id = 1; group_id <= kCommandCount; ++group_id) {
    commands.emplace_back(
        pool, group_id, members, Barrier{},
        [&](const Result<CommitReply>& reply) { success_count += reply ? 1 : 0; });
  }
  ASSERT_TRUE(world.run_until([&] { return success_count == kCommandCount; }));
  world.run_for(5s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(60s);
  EXPECT_EQ(world.get_event_count(), event_count);
}

}  // namespace
}  // namespace steadydisk
