#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The parameter is the index of a backup among the voters. All durations are virtual.
class TakeoverScenarioTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  TakeoverScenarioTest() : ClusterFixture(5) {}
};

TEST_P(TakeoverScenarioTest, WriteDoesNotWaitForTheStalledDeviceOfASurvivor) {
  const std::vector<NodeHost*> voters = list_voters();
  ASSERT_TRUE(write_all_chunks(2));
  voters[0]->get_process().set_paused(true);
  voters[GetParam()]->get_disk().set_hanging(true);
  start_write(0, 3);
  EXPECT_TRUE(world.run_until([&] { return pending_count == 0; }, 10ms));
  voters[GetParam()]->get_disk().set_hanging(false);
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(acknowledged_seeds[0], 3);
}

INSTANTIATE_TEST_SUITE_P(Backups, TakeoverScenarioTest, testing::Values(1, 2));

}  // namespace
}  // namespace steadydisk::sim
