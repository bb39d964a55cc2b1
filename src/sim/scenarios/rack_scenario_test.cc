#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/check.h"
#include "sim/cluster/simulation_log.h"
#include "sim/cluster/status_checker.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

// Six nodes in three racks, and the attached volume "v" of one group.
class RackScenarioTest : public testing::Test {
 protected:
  explicit RackScenarioTest(FormatVersion cluster_version = kNewestVersion) {
    manager_.crash(CrashKind::kKill);
    manager_.install_version(cluster_version);
    manager_.start();
  }

  void SetUp() override {
    world_.run_for(2s);
    execute_request("create_volumes { names: 'v' size_bytes: 4194304 }");
    execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }");
    volume_ = cluster_.get_gateways()[0]->get_gateway()->open_volume("v").value();
    ASSERT_TRUE(write_block(1s));
  }

  proto::AdminReply execute_request(const std::string& text) {
    proto::AdminRequest request;
    STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
    return cluster_.execute_admin_request(request).value();
  }
  bool write_block(Duration timeout) {
    is_acknowledged_ = false;
    volume_->write(0, Buffer::allocate_zeroed(kBlockSize),
                   [this](const Result<>& result) { is_acknowledged_ = result.has_value(); });
    return world_.run_until([&] { return is_acknowledged_; }, timeout);
  }
  void set_rack_paused(const std::string& rack, bool is_paused) {
    for (const auto& node : cluster_.get_nodes()) {
      if (node->get_rack_label() == rack) {
        node->get_process().set_paused(is_paused);
      }
    }
  }
  proto::GroupInfo get_group() {
    return execute_request("list_volumes { name: 'v' }").volumes(0).groups(0);
  }
  NodeHost& find_node(const std::string& name) {
    return **std::ranges::find(cluster_.get_nodes(), name, &NodeHost::get_name);
  }
  std::string find_rack_of_spare() {
    world_.run_for(2s);
    return find_node(get_group().spare()).get_rack_label();
  }
  void hang_devices_outside(const std::string& rack) {
    for (const auto& node : cluster_.get_nodes()) {
      node->get_disk().set_hanging(node->get_rack_label() != rack);
    }
  }
  void restart_voters_without_manager() {
    const proto::GroupInfo group = get_group();
    manager_.crash(CrashKind::kKill);
    for (const std::string& name : group.nodes()) {
      NodeHost& node = find_node(name);
      node.crash(CrashKind::kKill);
      node.start();
      world_.run_for(5s);
      ASSERT_TRUE(write_block(1s));
    }
  }

  SimulatedWorld world_{1};
  SimulationLog log_{world_, spdlog::level::off};
  Scenario scenario_{.node_count = 6,
                     .device_size = 32 << 20,
                     .log_cache_bytes = 256 << 10,
                     .scrub_interval = 24h,
                     .disk_latency = {20us, 200us},
                     .features = {Feature::kRacks}};
  ViolationLog violations_;
  Cluster cluster_{world_, scenario_, violations_};
  ManagerHost& manager_ = *cluster_.get_managers().front();
  bool is_acknowledged_ = false;
  std::unique_ptr<Volume> volume_;
};

TEST_F(RackScenarioTest, SurvivesEachRackInTurn) {
  const StatusChecker checker(cluster_, violations_);
  for (const char* rack : {"rack0", "rack1", "rack2"}) {
    set_rack_paused(rack, true);
    EXPECT_TRUE(write_block(1s)) << rack;
    world_.run_for(30s);
    EXPECT_TRUE(write_block(1s)) << rack;
    set_rack_paused(rack, false);
    world_.run_for(5s);
    EXPECT_EQ(execute_request("get_status {}").status().rack_exposed_group_count(), 0);
  }
  EXPECT_EQ(violations_.get_first(), std::nullopt);
}

TEST_F(RackScenarioTest, StatusCheckerNoticesAStatusThatHidesAnOutage) {
  const StatusChecker checker(cluster_, violations_, [](proto::ClusterStatus& status) {
    status.clear_degraded_group_count();
  });
  world_.run_for(1s);
  set_rack_paused("rack0", true);
  set_rack_paused("rack1", true);
  world_.run_for(15s);
  EXPECT_THAT(violations_.get_first(), testing::Optional(testing::HasSubstr("are degraded")));
}

TEST_F(RackScenarioTest, AcknowledgementNeedsDevicesInTwoRacks) {
  hang_devices_outside(find_rack_of_spare());
  EXPECT_FALSE(write_block(100ms));
  for (const auto& node : cluster_.get_nodes()) {
    node->get_disk().set_hanging(false);
  }
  EXPECT_TRUE(world_.run_until([&] { return is_acknowledged_; }, 1s));
}

TEST_F(RackScenarioTest, AcknowledgementNeedsTwoRacksAfterARestartWithoutAManager) {
  const std::string rack = find_rack_of_spare();
  ASSERT_NO_FATAL_FAILURE(restart_voters_without_manager());
  hang_devices_outside(rack);
  EXPECT_FALSE(write_block(100ms));
}

class UnfinalizedRackTest : public RackScenarioTest {
 protected:
  UnfinalizedRackTest() : RackScenarioTest(kPreviousVersion) {}
};

TEST_F(UnfinalizedRackTest, AcknowledgementNeedsTwoRacksAfterARestartWithoutAManager) {
  const std::string rack = find_rack_of_spare();
  ASSERT_NO_FATAL_FAILURE(restart_voters_without_manager());
  hang_devices_outside(rack);
  run_expected_failure([&] { EXPECT_FALSE(write_block(100ms)); });
}

}  // namespace
}  // namespace steadydisk::sim
