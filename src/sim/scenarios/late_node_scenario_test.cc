#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class LateNodeTest : public ClusterFixture {
 protected:
  LateNodeTest() : ClusterFixture(5) {}
};

TEST_F(LateNodeTest, EarlyReplacementDoesNotAlternateBetweenLateNodes) {
  const std::vector<NodeHost*> voters = list_voters();
  for (const auto& node : cluster.get_nodes()) {
    if (node.get() != voters[0] && node.get() != voters[1]) {
      world.get_network().set_partitioned(node->get_name(), "manager0", true);
    }
  }
  world.run_for(2s);
  world.get_network().heal_partitions();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  const StoredReplica& replica = *voters[0]->get_store()->list_replicas().front();
  EXPECT_LT(replica.get_applied_state().head.membership.generation, 10);
}

}  // namespace
}  // namespace steadydisk::sim
