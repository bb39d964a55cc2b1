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
    return std::make_unique<Gateway>(
        process.get_runtime(), state_file,
        GatewayOptions{"gateway0", {manager.get_address()}, "host clone"}, make_exit_handler());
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
  Term get_term() {
    return cluster.get_nodes()[0]->get_store()->list_replicas().at(0)->get_metadata().promised_term;
  }

  ManagerHost& manager = *cluster.get_managers()[0];
  SimulatedProcess process{world, "clone"};
  SimulatedStateFile state_file{process};
  std::optional<Error> exit_error;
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
  SimulatedDisk disk(world, cluster.get_scenario().device_size);
  disk.restore_image(original.get_disk().get_image());
  process.set_identity({PeerRole::kNode, original.get_name()});
  const std::unique_ptr<Device> device = disk.open_device(process);
  PacedScheduler scheduler(process);
  const Node clone(process.get_runtime(), *device, scheduler,
                   {.name = original.get_name(),
                    .host = original.get_name(),
                    .listen_address = "clone:7100",
                    .manager_addresses = {manager.get_address()},
                    .location = "host clone"},
                   make_exit_handler());
  EXPECT_TRUE(write_until_clone_exits());
  EXPECT_EQ(get_term(), term);
  manager.start();
  expect_status_to_name_clone("node", original.get_name());
}

TEST_F(ClonedDaemonTest, PausedNodeStopsIfACopyOfItsStoreHasRunMeanwhile) {
  NodeHost& copy = *cluster.get_nodes()[0];
  copy.crash(CrashKind::kKill);
  SimulatedDisk disk(world, cluster.get_scenario().device_size);
  disk.restore_image(copy.get_disk().get_image());
  process.set_identity({PeerRole::kNode, copy.get_name()});
  const std::unique_ptr<Device> device = disk.open_device(process);
  PacedScheduler scheduler(process);
  const Node original(process.get_runtime(), *device, scheduler,
                      {.name = copy.get_name(),
                       .host = copy.get_name(),
                       .listen_address = "clone:7100",
                       .manager_addresses = {manager.get_address()}},
                      make_exit_handler());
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
