#include "sim/scenarios/cluster_fixture.h"

// Which copies `status`, `node ok-to-stop` and `node remove --force` count.
namespace steadydisk::sim {
namespace {

class CopyCountTest : public ClusterFixture {
 protected:
  CopyCountTest() : ClusterFixture(4) {}

  bool is_stop_allowed(const NodeHost& node) {
    return execute_request("check_node_stop { names: '" + node.get_name() + "' }").has_value();
  }
};

TEST_F(CopyCountTest, StopIsRefusedIfTheOtherVotersCannotReachEachOther) {
  const std::vector<NodeHost*> voters = list_voters();
  ASSERT_TRUE(is_stop_allowed(*voters[0]));
  world.get_network().set_partitioned(voters[1]->get_name(), voters[2]->get_name(), true);
  world.run_for(10s);
  EXPECT_FALSE(is_stop_allowed(*voters[0]));
}

TEST_F(CopyCountTest, StopIsRefusedIfTheGatewayCannotReachAnotherVoter) {
  const std::vector<NodeHost*> voters = list_voters();
  world.get_network().set_partitioned("gateway0", voters[2]->get_name(), true);
  world.run_for(10s);
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
  EXPECT_TRUE(is_stop_allowed(*voters[2]));
}

TEST_F(CopyCountTest, ForcedRemovalDoesNotCountARolledBackVoter) {
  const std::vector<NodeHost*> voters = list_voters();
  const SimulatedDisk::Image old_image = voters[1]->get_disk().get_image();
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(10s);
  voters[0]->crash(CrashKind::kPowerLoss);
  voters[1]->crash(CrashKind::kPowerLoss);
  voters[1]->get_disk().restore_image(old_image);
  voters[1]->set_damaged(true);
  voters[1]->start();
  world.run_for(5s);
  EXPECT_FALSE(execute_request("change_nodes { names: '" + voters[0]->get_name() +
                               "' action: REMOVE force: true }"));
  voters[0]->start();
  EXPECT_TRUE(verify_volume());
}

TEST_F(CopyCountTest, MoveToATargetThatStoresNoWritesIsDegraded) {
  world.run_for(30s);
  const std::vector<NodeHost*> voters = list_voters();
  const std::string target_name = get_group().spare();
  for (const NodeHost* voter : voters) {
    world.get_network().set_partitioned(voter->get_name(), target_name, true);
  }
  ASSERT_TRUE(
      execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
  world.run_for(5s);
  ASSERT_EQ(std::ranges::count(get_group().nodes(), target_name), 1);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(3s);
  EXPECT_EQ(get_status().degraded_group_count(), 1);
}

}  // namespace
}  // namespace steadydisk::sim
