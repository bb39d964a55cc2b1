#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/check.h"
#include "sim/cluster/simulation_log.h"
#include "sim/cluster/status_checker.h"

namespace steadydisk::sim {
namespace {

// Six nodes in three racks, and the attached volume "v" of one group.
class RackScenarioTest : public testing::Test {
 protected:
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
  world_.run_for(2s);
  const std::string spare =
      execute_request("list_volumes { name: 'v' }").volumes(0).groups(0).spare();
  const std::string rack =
      (*std::ranges::find(cluster_.get_nodes(), spare, &NodeHost::get_name))->get_rack_label();
  for (const auto& node : cluster_.get_nodes()) {
    node->get_disk().set_hanging(node->get_rack_label() != rack);
  }
  EXPECT_FALSE(write_block(100ms));
  for (const auto& node : cluster_.get_nodes()) {
    node->get_disk().set_hanging(false);
  }
  EXPECT_TRUE(world_.run_until([&] { return is_acknowledged_; }, 1s));
}

}  // namespace
}  // namespace steadydisk::sim
