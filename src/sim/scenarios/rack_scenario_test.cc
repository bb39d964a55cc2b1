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
  void hang_devices_outside(const std::string& rack) {
    for (const auto& node : cluster_.get_nodes()) {
      node->get_disk().set_hanging(node->get_rack_label() != rack);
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

// The parameter is a permutation of the racks' indexes. The first rack does not return.
class RackLossTest : public RackScenarioTest, public testing::WithParamInterface<std::string_view> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RackScenarioTest::SetUp());
    world_.run_for(2s);
    ASSERT_EQ(execute_request("get_status {}").status().rack_exposed_group_count(), 0);
  }
  void TearDown() override { EXPECT_EQ(violations_.get_first(), std::nullopt); }

  void crash_rack(char rack_index) {
    for (const auto& node : cluster_.get_nodes()) {
      if (node->get_rack_label().ends_with(rack_index)) {
        node->crash(CrashKind::kPowerLoss);
      }
    }
  }
  void restart_rack(char rack_index) {
    crash_rack(rack_index);
    for (const auto& node : cluster_.get_nodes()) {
      if (node->get_rack_label().ends_with(rack_index)) {
        node->start();
      }
    }
  }
};

TEST_P(RackLossTest, TwoRacksServeAfterAPowerLossOfAllThree) {
  manager_.crash(CrashKind::kPowerLoss);
  crash_rack(GetParam()[0]);
  restart_rack(GetParam()[1]);
  restart_rack(GetParam()[2]);
  manager_.start();
  EXPECT_TRUE(write_block(30s));
}

TEST_P(RackLossTest, VoterRestartsBeforeTheLostOneIsReplaced) {
  crash_rack(GetParam()[0]);
  restart_rack(GetParam()[1]);
  EXPECT_TRUE(write_block(30s));
}

INSTANTIATE_TEST_SUITE_P(Racks, RackLossTest,
                         testing::Values("012", "021", "102", "120", "201", "210"));

// The spare's node has just been relabeled into a voter's rack. The manager has announced that, and
// has stopped before the removal of the spare reached the group.
class RelabeledSpareTest : public RackScenarioTest {
 protected:
  explicit RelabeledSpareTest(FormatVersion cluster_version = kNewestVersion)
      : RackScenarioTest(cluster_version) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RackScenarioTest::SetUp());
    group_ = get_group();
    restart_nodes_without_voter(/*features=*/{});
    world_.run_for(5s);
    group_ = get_group();
    ASSERT_NE(group_.spare(), "");

    set_ports_blocked(true);
    restart_nodes_without_voter({Feature::kRacks});
    ASSERT_TRUE(world_.run_until([&] { return find_node(group_.spare()).get_store() != nullptr; }));
    world_.run_for(400ms);  // The manager batches directory updates for 200 ms.
    world_.get_network().reset_connections(manager_.get_name());  // Drops the blocked request.
    manager_.crash(CrashKind::kKill);
    set_ports_blocked(false);
    world_.run_for(2s);
    spare_rack_ = find_node(group_.spare()).get_rack_label();
  }

  void restart_voters_without_manager() {
    for (const std::string& name : group_.nodes()) {
      NodeHost& node = find_node(name);
      node.crash(CrashKind::kKill);
      node.start();
      world_.run_for(5s);
      ASSERT_TRUE(write_block(1s));
    }
  }

  proto::GroupInfo group_;
  std::string spare_rack_;

 private:
  // Without Feature::kRacks, they start without a rack label.
  void restart_nodes_without_voter(const FeatureSet& features) {
    scenario_.features = features;
    for (const auto& node : cluster_.get_nodes()) {
      if (std::ranges::count(group_.nodes(), node->get_name()) == 0) {
        node->crash(CrashKind::kKill);
        node->start();
      }
    }
  }
  void set_ports_blocked(bool is_blocked) {
    for (const std::string& name : group_.nodes()) {
      world_.get_network().set_ports_blocked(name, is_blocked);
    }
  }
};

TEST_F(RelabeledSpareTest, SpareSecuresAWriteWithAVoterOfAnotherRack) {
  hang_devices_outside(spare_rack_ == "rack0" ? "rack1" : "rack0");
  find_node(group_.spare()).get_disk().set_hanging(false);
  EXPECT_TRUE(write_block(100ms));
}

TEST_F(RelabeledSpareTest, NextManagerCompletesTheRemoval) {
  manager_.start();
  world_.run_for(10s);
  EXPECT_EQ(get_group().spare(), "");
  EXPECT_EQ(execute_request("get_status {}").status().rack_exposed_group_count(), 0);
  for (const auto& node : cluster_.get_nodes()) {
    node->crash(CrashKind::kPowerLoss);
    if (node->get_rack_label() != spare_rack_) {
      node->start();
    }
  }
  EXPECT_TRUE(write_block(30s));
}

TEST_F(RelabeledSpareTest, AcknowledgementNeedsDevicesInTwoRacks) {
  hang_devices_outside(spare_rack_);
  EXPECT_FALSE(write_block(100ms));
  for (const auto& node : cluster_.get_nodes()) {
    node->get_disk().set_hanging(false);
  }
  EXPECT_TRUE(world_.run_until([&] { return is_acknowledged_; }, 1s));
}

TEST_F(RelabeledSpareTest, AcknowledgementNeedsTwoRacksAfterARestartWithoutAManager) {
  ASSERT_NO_FATAL_FAILURE(restart_voters_without_manager());
  hang_devices_outside(spare_rack_);
  EXPECT_FALSE(write_block(100ms));
}

class UnfinalizedRackTest : public RelabeledSpareTest {
 protected:
  UnfinalizedRackTest() : RelabeledSpareTest(kRelease04Version) {}
};

TEST_F(UnfinalizedRackTest, AcknowledgementNeedsTwoRacksAfterARestartWithoutAManager) {
  ASSERT_NO_FATAL_FAILURE(restart_voters_without_manager());
  hang_devices_outside(spare_rack_);
  EXPECT_FALSE(write_block(100ms));
}

}  // namespace
}  // namespace steadydisk::sim
