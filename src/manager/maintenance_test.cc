#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// The parameter is the offset of the manager's clock from 10 s into a maintenance of 60 s.
class MaintenanceTest : public ManagerTest, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_cluster(4);
    ASSERT_EQ(get_failure("change_nodes { names: 'node-0' action: START_MAINTENANCE "
                          "maintenance_seconds: 60 }"),
              "");
    world_.run_for(10s);
    manager_process_.shift_wall_clock(GetParam());
  }

  void expect_end_on_time() {
    world_.run_for(40s);
    EXPECT_EQ(get_node_mode(), "maintenance");
    world_.run_for(20s);
    EXPECT_EQ(get_node_mode(), "active");
  }

  std::string get_node_mode() {
    const proto::ClusterStatus status = get_status();
    return std::ranges::find(status.nodes(), "node-0", &proto::NodeInfo::name)->mode();
  }
};

TEST_P(MaintenanceTest, KeepsItsDurationUnderALeaderWithAnotherClock) {
  restart_manager();
  expect_end_on_time();
}

TEST_P(MaintenanceTest, KeepsItsDurationIfTheClockSteps) { expect_end_on_time(); }

INSTANTIATE_TEST_SUITE_P(Offsets, MaintenanceTest, testing::Values(-40min, 40min));

using OlderLeaderMaintenanceTest = MaintenanceTest;

TEST_P(OlderLeaderMaintenanceTest, IncludesTheTimeUnderThatLeader) {
  manager_process_.crash();
  world_.run_for(30s);
  // Such a leader leaves no order_epoch, and does not lower the remaining seconds.
  SimulatedEtcd::Items items = etcd_.get_items();
  proto::LeaderRecord leader;
  ASSERT_TRUE(leader.ParseFromString(items.at(kLeaderKey).value));
  leader.clear_order_epoch();
  items.at(kLeaderKey).value = leader.SerializeAsString();
  etcd_.set_items(std::move(items));
  restart_manager();
  world_.run_for(10s);
  EXPECT_EQ(get_node_mode(), "maintenance");
  world_.run_for(15s);
  EXPECT_EQ(get_node_mode(), "active");
}

INSTANTIATE_TEST_SUITE_P(Offsets, OlderLeaderMaintenanceTest, testing::Values(0s));

}  // namespace
}  // namespace steadydisk
