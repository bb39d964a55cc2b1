#include <gmock/gmock.h>

#include "sched/paced_scheduler.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

// A daemon starts on the host "clone", with the state and the credential of a running one.
class ClonedDaemonTest : public ClusterFixture {
 protected:
  ClonedDaemonTest() : ClusterFixture(3) {}

  Callback<const Error&> make_exit_handler() {
    return [this](const Error& error) { exit_error = error; };
  }
  // Returns false if the clone is still running after ten seconds of writes by the original
  // gateway.
  bool write_until_clone_exits() {
    for (int count = 0; count < 1000 && !exit_error; ++count) {
      EXPECT_TRUE(write_chunk(0, 2));
      world.run_until([&] { return exit_error.has_value(); }, 10ms);
    }
    process.crash(CrashKind::kKill);
    return exit_error && exit_error->code == ErrorCode::kAlreadyExists;
  }
  std::unique_ptr<Gateway> start_gateway_clone() {
    process.set_identity({PeerRole::kGateway, "gateway0"});
    state_file.set_contents(get_gateway(0).get_state_file().get_contents());
    return start_gateway(process.get_runtime(), state_file,
                         GatewayOptions{"gateway0", {manager.get_address()}, "host clone"},
                         make_exit_handler());
  }
  void expect_gateway_clone_to_change_nothing() {
    const std::unique_ptr<Gateway> clone = start_gateway_clone();
    const std::unique_ptr<Volume> handle = clone->open_volume("v").value();
    handle->write(kChunkBytes, make_chunk(1, 9),
                  [](const Result<>& result) { EXPECT_FALSE(result); });
    EXPECT_TRUE(write_until_clone_exits());
    EXPECT_TRUE(write_chunk(0, 3));
    EXPECT_TRUE(verify_volume());
  }
  void expect_status_to_name_clone(const std::string& role, const std::string& name) {
    world.run_for(5s);
    const proto::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), "ok");
    EXPECT_EQ(status.duplicate_processes_size(), 1);
    EXPECT_THAT(status.causes(),
                Contains(HasSubstr(role + " " + name + " was refused: host clone")));
  }
  void start_node_clone(NodeHost& original) {
    disk.restore_image(original.get_disk().get_image());
    process.set_identity({PeerRole::kNode, original.get_name()});
    device = disk.open_device(process);
    node.emplace(process.get_runtime(), *device, scheduler,
                 NodeOptions{.name = original.get_name(),
                             .host = original.get_name(),
                             .listen_address = "clone:7100",
                             .manager_addresses = {manager.get_address()},
                             .ticket_keys = {kTicketKey},
                             .location = "host clone"},
                 make_exit_handler());
  }
  Term get_term() {
    return cluster.get_nodes()[0]->get_store()->list_replicas().at(0)->get_metadata().promised_term;
  }

  ManagerHost& manager = *cluster.get_managers()[0];
  SimulatedProcess process{world, "clone"};
  SimulatedStateFile state_file{process};
  std::optional<Error> exit_error;
  SimulatedDisk disk{world, cluster.get_scenario().device_size};
  std::unique_ptr<Device> device;
  PacedScheduler scheduler{process};
  std::optional<Node> node;
};

TEST_F(ClonedDaemonTest, GatewayIsRefused) {
  expect_gateway_clone_to_change_nothing();
  expect_status_to_name_clone("gateway", "gateway0");
  world.run_for(11min);
  EXPECT_EQ(get_status().duplicate_processes_size(), 0);
}

TEST_F(ClonedDaemonTest, GatewayIsRefusedWithoutAManager) {
  manager.crash(CrashKind::kKill);
  expect_gateway_clone_to_change_nothing();
  manager.start();
  expect_status_to_name_clone("gateway", "gateway0");
}

TEST_F(ClonedDaemonTest, GatewayIsRefusedWhileTheOriginalReconnects) {
  manager.crash(CrashKind::kKill);
  world.run_for(2s);
  // The second reset follows the announcement that the first causes by less than a second.
  world.get_network().reset_connections("gateway0");
  world.run_for(100ms);
  world.get_network().reset_connections("gateway0");
  expect_gateway_clone_to_change_nothing();
}

TEST_F(ClonedDaemonTest, GatewayIsRefusedIfOnlyTheManagerReachesTheOriginal) {
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned("gateway0", node->get_name(), true);
  }
  world.schedule_event(1500ms, [this] { world.get_network().heal_partitions(); });
  expect_gateway_clone_to_change_nothing();
  expect_status_to_name_clone("gateway", "gateway0");
}

TEST_F(ClonedDaemonTest, GatewayReplacesAnUnreachableOriginalAsTheOnlyWriter) {
  manager.crash(CrashKind::kKill);
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned("gateway0", node->get_name(), true);
  }
  const std::unique_ptr<Gateway> clone = start_gateway_clone();
  std::unique_ptr<Volume> other = clone->open_volume("v").value();
  std::swap(volume, other);
  EXPECT_TRUE(write_chunk(0, 2));
  world.get_network().heal_partitions();
  std::swap(volume, other);
  EXPECT_FALSE(write_chunk(0, 3));
  start_reads(*other, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(ClonedDaemonTest, NodeIsRefusedWithoutAManagerAndDeposesNoPrimary) {
  NodeHost& original = *list_voters()[0];
  manager.crash(CrashKind::kKill);
  const Term term = get_term();
  start_node_clone(original);
  EXPECT_TRUE(write_until_clone_exits());
  EXPECT_EQ(get_term(), term);
  manager.start();
  expect_status_to_name_clone("node", original.get_name());
}

TEST_F(ClonedDaemonTest, PausedNodeStopsIfACopyOfItsStoreHasRunMeanwhile) {
  NodeHost& copy = *cluster.get_nodes()[0];
  copy.crash(CrashKind::kKill);
  start_node_clone(copy);
  world.run_for(5s);
  process.set_paused(true);
  copy.start();
  world.run_for(5s);
  EXPECT_TRUE(write_chunk(0, 3));
  copy.crash(CrashKind::kKill);
  EXPECT_FALSE(exit_error);
  process.set_paused(false);
  EXPECT_TRUE(write_until_clone_exits());
}

TEST_F(ClonedDaemonTest, ReplacedNodeAndALaggingVoterDoNotServeAGatewayThatHasSeenNewerWrites) {
  NodeHost& copy = *cluster.get_nodes()[0];
  NodeHost& current_voter = *cluster.get_nodes()[1];
  const auto isolate_host = [&](const std::string& host) {
    for (const auto& other : cluster.get_nodes()) {
      world.get_network().set_partitioned(host, other->get_name(), true);
    }
    world.get_network().set_partitioned(host, "gateway0", true);
    world.get_network().set_partitioned(host, "manager0", true);
  };
  copy.crash(CrashKind::kKill);
  start_node_clone(copy);
  world.run_for(5s);
  ASSERT_TRUE(write_chunk(0, 2));
  // The gateway and the lagging voter keep the address of the process that `copy` replaces.
  isolate_host("clone");
  isolate_host(cluster.get_nodes()[2]->get_name());
  world.get_network().set_partitioned("gateway0", "manager0", true);
  copy.get_disk().restore_image(disk.get_image());
  copy.start();
  ASSERT_TRUE(write_chunk(0, 3));
  manager.crash(CrashKind::kPowerLoss);
  copy.crash(CrashKind::kPowerLoss);
  current_voter.crash(CrashKind::kPowerLoss);
  world.get_network().reset_connections("gateway0");
  world.run_for(30s);
  world.get_network().heal_partitions();

  start_read(*volume, 0, 3);
  start_write(1, 4);
  world.run_for(30s);
  EXPECT_EQ(pending_count, 2);
  EXPECT_FALSE(exit_error);

  manager.start();
  EXPECT_TRUE(world.run_until([&] { return exit_error.has_value(); }, 30s));
  process.crash(CrashKind::kKill);
  copy.start();
  current_voter.start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(verify_volume());
}

TEST_F(ClonedDaemonTest, ManagerIsRefusedAndNeverLeads) {
  process.set_identity({PeerRole::kManager, "manager0"});
  const std::unique_ptr<KeyValueStore> store = cluster.get_etcd().create_client(process);
  const Manager clone(
      process.get_runtime(), *store,
      {.name = "manager0", .listen_address = "clone:7000", .location = "host clone"},
      make_exit_handler());
  world.run_until([&] { return exit_error || clone.is_leader(); }, 10s);
  EXPECT_FALSE(clone.is_leader());
  EXPECT_TRUE(write_until_clone_exits());
  expect_status_to_name_clone("manager", "manager0");
}

}  // namespace
}  // namespace steadydisk::sim
