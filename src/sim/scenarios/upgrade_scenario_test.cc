#include <gmock/gmock.h>

#include "base/rare_path.h"
#include "gateway/export/gateway_state.pb.h"
#include "sim/scenarios/cluster_fixture.h"
#include "sim/workload/request_delayer.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

// The previous release has created the cluster, and every host now runs the current one.
class UpgradeScenarioTest : public ClusterFixture {
 protected:
  UpgradeScenarioTest() : ClusterFixture(4) {}

  void SetUp() override {
    install_on_all_hosts(kRelease04Version);
    ClusterFixture::SetUp();
    volume.reset();
    install_on_all_hosts(kNewestVersion);
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
    ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease04Version);
  }

  static void restart_host(Host& host, FormatVersion version = kNewestVersion) {
    host.crash(CrashKind::kKill);
    host.install_version(version);
    host.start();
  }
  void install_on_all_hosts(FormatVersion version) {
    for (Host* host : cluster.get_hosts()) {
      restart_host(*host, version);
    }
  }
  // Returns the error message, or an empty string.
  std::string finalize_upgrade() {
    world.run_for(10s);
    const auto reply = execute_request("finalize_upgrade {}");
    world.run_for(1s);
    return reply ? "" : reply.error().message;
  }
  static FormatVersion get_cluster_version(Host& host) {
    return host.get_process().get_runtime().versions.get_cluster_version();
  }

  ManagerHost& manager = *cluster.get_managers()[0];
  NodeHost& node = *cluster.get_nodes()[0];
};

TEST_F(UpgradeScenarioTest, AbsentOrOldDaemonPreventsTheRise) {
  for (Host* host : std::initializer_list<Host*>{&node, &get_gateway(1)}) {
    host->crash(CrashKind::kPowerLoss);
    EXPECT_THAT(finalize_upgrade(), HasSubstr("started or removed: " + host->get_name()));
    restart_host(*host, kRelease04Version);
    EXPECT_THAT(finalize_upgrade(), HasSubstr("older release: " + host->get_name()));
    restart_host(*host);
  }
  EXPECT_EQ(finalize_upgrade(), "");
  EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
}

TEST_F(UpgradeScenarioTest, DelayedDetachIsRefusedByTheManagersOfBothReleases) {
  RequestDelayer delayer(cluster);
  for (const FormatVersion version : {kNewestVersion, kRelease04Version}) {
    restart_host(manager, version);
    world.run_for(5s);
    const uint64_t expired_count = rare_path_counter<"manager.expired_request">;
    proto::AdminRequest request;
    request.mutable_detach_volumes()->add_names("v");
    request.mutable_detach_volumes()->set_force(true);
    delayer.send_request(request, [](const auto& reply) { EXPECT_FALSE(reply); });
    world.run_for(10s);
    EXPECT_EQ(execute_request("list_volumes {}")->volumes(0).gateway(), "gateway0");
    EXPECT_EQ(rare_path_counter<"manager.expired_request"> - expired_count, 1);
  }
}

TEST_F(UpgradeScenarioTest, AbsentOrOldStandbyManagerPreventsTheRise) {
  ViolationLog violations;
  Environment environment{world, cluster.get_scenario(), violations, {}, [](Host&, MessageType) {}};
  ManagerHost standby(environment, "standby", cluster.get_etcd());
  restart_host(standby, kRelease04Version);
  EXPECT_THAT(finalize_upgrade(), HasSubstr("managers run an older release: standby"));
  restart_host(standby);
  world.run_for(5s);
  standby.crash(CrashKind::kKill);
  EXPECT_THAT(finalize_upgrade(), HasSubstr("started or removed: standby"));
  standby.start();
  EXPECT_EQ(finalize_upgrade(), "");
  standby.crash(CrashKind::kKill);
}

TEST_F(UpgradeScenarioTest, StandbyThatHasJustStoppedPreventsTheRise) {
  ViolationLog violations;
  Environment environment{world, cluster.get_scenario(), violations, {}, [](Host&, MessageType) {}};
  ManagerHost standby(environment, "standby", cluster.get_etcd());
  restart_host(standby);
  world.run_for(10s);
  ASSERT_EQ(get_status().upgrade().blockers_size(), 0);
  standby.crash(CrashKind::kKill);
  EXPECT_FALSE(execute_request("finalize_upgrade {}"));
  EXPECT_EQ(get_status().upgrade().cluster_version(), kRelease04Version);
}

TEST_F(UpgradeScenarioTest, DaemonsRememberTheVersionWithoutAManager) {
  ASSERT_EQ(finalize_upgrade(), "");
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
  }
  node.start();
  get_gateway(1).start();
  world.run_for(2s);
  EXPECT_EQ(get_cluster_version(node), kNewestVersion);
  EXPECT_EQ(get_cluster_version(get_gateway(1)), kNewestVersion);
}

TEST_F(UpgradeScenarioTest, PowerLossJustAfterTheRiseRefusesNoPlainName) {
  world.run_for(10s);
  SimulatedProcess& gateway_process = get_gateway(1).get_process();
  gateway_process.set_paused(true);
  bool has_resumed = false;
  world.schedule_event(100ms, [&] {
    has_resumed = true;
    gateway_process.set_paused(false);
  });
  ASSERT_TRUE(execute_request("finalize_upgrade { forget_clients: true }"));
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
  }
  ASSERT_TRUE(world.run_until([&] { return has_resumed; }));
  std::ranges::for_each(cluster.get_hosts(), &Host::start);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  const auto reply = execute_request("attach_volumes { names: 'new' gateway: 'gateway1' }");
  ASSERT_TRUE(reply);
  EXPECT_FALSE(reply->exports(0).is_plain_name_refused());
}

TEST_F(UpgradeScenarioTest, GatewayThatIsPausedThroughTheRiseRefusesNoPlainName) {
  world.run_for(10s);
  get_gateway(1).get_process().set_paused(true);
  ASSERT_TRUE(execute_request("finalize_upgrade { forget_clients: true }"));
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
  }
  std::ranges::for_each(cluster.get_hosts(), &Host::start);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  const auto reply = execute_request("attach_volumes { names: 'new' gateway: 'gateway1' }");
  ASSERT_TRUE(reply);
  EXPECT_FALSE(reply->exports(0).is_plain_name_refused());
}

// The state file is from before the rise from version 2, and so has no marks.
TEST_F(UpgradeScenarioTest, StateFileFromBeforeTheRiseAdmitsNoFormerClientAfterAnEtcdRestore) {
  world.run_for(10s);
  GatewayHost& gateway = get_gateway(1);
  proto::GatewayState old_state;
  ASSERT_TRUE(old_state.ParseFromString(gateway.get_state_file().get_contents()));
  old_state.set_version(kRelease02Version);
  old_state.clear_export_marks();
  ASSERT_TRUE(execute_request("finalize_upgrade { forget_clients: true }"));
  const SimulatedEtcd::Items backup = cluster.get_etcd().get_items();
  const char* create_request = "create_volumes { names: 'new' size_bytes: 4194304 }";
  const char* attach_request = "attach_volumes { names: 'new' gateway: 'gateway1' }";
  ASSERT_TRUE(execute_request(create_request));
  ASSERT_TRUE(execute_request(attach_request));
  ASSERT_TRUE(execute_request("detach_volumes { names: 'new' force: true }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'new' }"));
  world.run_for(5s);
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
  }
  world.run_for(1s);
  gateway.get_state_file().set_contents(old_state.SerializeAsString());
  cluster.get_etcd().set_items(backup);
  std::ranges::for_each(cluster.get_hosts(), &Host::start);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(execute_request(create_request));
  const auto reply = execute_request(attach_request);
  ASSERT_TRUE(reply);
  EXPECT_TRUE(reply->exports(0).is_plain_name_refused());
}

TEST_F(UpgradeScenarioTest, NodeWithoutAManagerLearnsTheVersionFromItsPeers) {
  NodeHost& voter = *list_voters().back();
  volume = open_export("v");
  world.get_network().set_link_blocked(manager.get_name(), voter.get_name(), true);
  ASSERT_TRUE(execute_request("finalize_upgrade {}"));
  world.run_for(50ms);
  manager.crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(write_all_chunks(2));
  EXPECT_EQ(get_cluster_version(voter), kNewestVersion);
}

TEST_F(UpgradeScenarioTest, CatalogRestoreDoesNotLowerTheVersion) {
  const SimulatedEtcd::Items backup = cluster.get_etcd().get_items();
  ASSERT_EQ(finalize_upgrade(), "");
  // The second restore also needs a merge, because of the snapshot.
  for (const char* request : {"get_status {}", "create_snapshots { snapshot: 's' }"}) {
    ASSERT_TRUE(execute_request(request));
    manager.crash(CrashKind::kKill);
    world.run_for(1s);
    cluster.get_etcd().set_items(backup);

    restart_host(manager, kRelease04Version);
    world.run_for(10s);
    EXPECT_EQ(get_status().nodes(0).state(), "down");

    restart_host(manager);
    world.run_for(30s);
    EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  volume = open_export("v");
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
