#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class MaintenanceScenarioTest : public ClusterFixture {
 protected:
  MaintenanceScenarioTest() : ClusterFixture(5) {}
};

TEST_F(MaintenanceScenarioTest, DrainEndsTheMaintenanceOfANodeThatHasNotReturned) {
  NodeHost* node = list_voters().back();
  const std::string request = "change_nodes { names: '" + node->get_name() + "' action: ";
  ASSERT_TRUE(execute_request(request + "START_MAINTENANCE maintenance_seconds: 3600 }"));
  node->crash(CrashKind::kPowerLoss);
  world.run_for(20s);
  const proto::ClusterStatus status = get_status();
  ASSERT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.causes(), testing::Contains(testing::HasSubstr("down in maintenance")));
  ASSERT_TRUE(execute_request(request + "DRAIN }"));
  world.run_for(20s);
  EXPECT_EQ(get_status().health(), "ok");
}

}  // namespace
}  // namespace steadydisk::sim
