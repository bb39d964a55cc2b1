#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The parameter is the index of the only node that restarts after a power loss.
class SnapshotSurvivorTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  SnapshotSurvivorTest() : ClusterFixture(3) {}
};

TEST_P(SnapshotSurvivorTest, NewSnapshotIsReadableFromOneRestartedCopy) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  world.run_for(1ms);
  for (const auto& node : cluster.get_nodes()) {
    node->crash(CrashKind::kPowerLoss);
  }
  cluster.get_nodes()[GetParam()]->start();
  world.run_for(5s);
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway1' }"));
  volume = open_export("v@s", 1);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Nodes, SnapshotSurvivorTest, testing::Range<size_t>(0, kReplicaCount));

}  // namespace
}  // namespace steadydisk::sim
