#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// node0 and node1 share a host, so only each can replace the other's voter.
class SameHostSubstituteTest : public ClusterFixture {
 protected:
  SameHostSubstituteTest() : ClusterFixture(4) {
    add_feature(Feature::kSharedHosts);
    for (const auto& node : cluster.get_nodes()) {
      node->crash(CrashKind::kKill);
      node->start();
    }
  }
};

TEST_F(SameHostSubstituteTest, NewLeaderManagesAGroupWhoseReplacementHasNotCommitted) {
  const auto& nodes = cluster.get_nodes();
  const GroupId group_id = nodes[2]->get_store()->list_replicas().front()->get_group_id();
  const size_t voter_index = nodes[0]->find_replica(group_id) != nullptr ? 0 : 1;
  nodes[voter_index]->crash(CrashKind::kKill);
  ASSERT_TRUE(world.run_until(
      [&] { return nodes[1 - voter_index]->find_replica(group_id) != nullptr; }, 60s));
  Host& manager = *cluster.get_managers().front();
  manager.crash(CrashKind::kKill);
  nodes[2]->crash(CrashKind::kPowerLoss);
  nodes[voter_index]->start();
  world.run_for(1s);
  manager.start();
  world.run_for(60s);

  // The first membership still has a quorum.
  ASSERT_TRUE(write_chunk(0, 2));
  const auto create_snapshot = [&](const std::string& name) {
    return execute_request("create_snapshots { names { volume: 'v' snapshot: '" + name + "' } }");
  };
  const Result<proto::AdminReply> reply = create_snapshot("degraded");
  nodes[2]->start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(create_snapshot("healthy"));
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(reply) << reply.error().message;
}

}  // namespace
}  // namespace steadydisk::sim
