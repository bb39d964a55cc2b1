#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The parameter is the index of the only node that restarts after a power loss.
class SnapshotSurvivorTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  SnapshotSurvivorTest() : ClusterFixture(3) {}

  void expect_snapshot_after_power_loss() {
    for (const auto& node : cluster.get_nodes()) {
      node->crash(CrashKind::kPowerLoss);
    }
    cluster.get_nodes()[GetParam()]->start();
    world.run_for(5s);
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway1' }"));
    volume = open_export("v@s", 1);
    EXPECT_TRUE(verify_volume());
  }
};

TEST_P(SnapshotSurvivorTest, NewSnapshotIsReadableFromOneRestartedCopy) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  world.run_for(1ms);
  expect_snapshot_after_power_loss();
}

// The other two copies commit the snapshot before the survivor has stored its entry.
TEST_P(SnapshotSurvivorTest, CommandAwaitsTheSlowestCopy) {
  cluster.get_nodes()[GetParam()]->get_disk().get_options().latency = {20ms, 20ms};
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  expect_snapshot_after_power_loss();
}

TEST_P(SnapshotSurvivorTest, CommandAwaitsTheJournalWriteThatFollowsTheCommit) {
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().latency = {30ms, 30ms};
  }
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  expect_snapshot_after_power_loss();
}

TEST_P(SnapshotSurvivorTest, HungCopyDelaysTheCommandOnlyBriefly) {
  const auto measure_request = [&](const std::string& text) {
    const auto start_time = world.get_elapsed_time();
    EXPECT_TRUE(execute_request(text));
    return (world.get_elapsed_time() - start_time) / 1ms;
  };
  EXPECT_LT(measure_request("create_snapshots { snapshot: 'healthy' }"), 50);
  cluster.get_nodes()[GetParam()]->get_disk().set_hanging(true);
  EXPECT_LT(measure_request("create_snapshots { snapshot: 'hung' }"), 150);
}

INSTANTIATE_TEST_SUITE_P(Nodes, SnapshotSurvivorTest, testing::Range<size_t>(0, kReplicaCount));

}  // namespace
}  // namespace steadydisk::sim
