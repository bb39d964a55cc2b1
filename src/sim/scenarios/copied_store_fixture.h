#pragma once

#include <gmock/gmock.h>

#include "sched/paced_scheduler.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {

// The store of the first node runs either on its own host or on the host "other".
class CopiedStoreTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kHostFileIdentity = 1;
  static constexpr uint64_t kOtherFileIdentity = 2;

  explicit CopiedStoreTest(size_t node_count = 3) : ClusterFixture(node_count) {}

  void start_other_process(uint64_t file_identity = kOtherFileIdentity) {
    process.crash(CrashKind::kKill);
    node.reset();
    scheduler.reset();
    device.reset();
    process.restart();
    exit_error.reset();
    process.set_identity({PeerRole::kNode, copied_node_name});
    device = disk.open_device(process);
    node.emplace(process.get_runtime(), *device, scheduler.emplace(process),
                 NodeOptions{.name = copied_node_name,
                             .host = copied_node_name,
                             .listen_address = "other:7100",
                             .advertised_address = advertised_address,
                             .manager_addresses = {manager.get_address()},
                             .ticket_keys = {kTicketKey},
                             .file_identity = file_identity},
                 [this](const Error& error) {
                   exit_error = error;
                   world.schedule_event(0ns, [this] { process.crash(CrashKind::kKill); });
                 });
  }
  void copy_store_to_other_host(uint64_t file_identity = kOtherFileIdentity) {
    first.crash(CrashKind::kKill);
    disk.restore_image(first.get_disk().get_image());
    start_other_process(file_identity);
    world.run_for(5s);
  }
  void move_store_to_other_host(uint64_t file_identity = kOtherFileIdentity) {
    copy_store_to_other_host(file_identity);
    if (file_identity != kHostFileIdentity) {
      ASSERT_TRUE(confirm_move());
      world.run_for(5s);
    }
  }
  void isolate_host(const std::string& host) {
    for (const std::string& peer :
         {first.get_name(), current_voter.get_name(), lagging_voter.get_name(), manager.get_name(),
          std::string("gateway0")}) {
      world.get_network().set_partitioned(host, peer, true);
    }
  }
  // The process on "other" is the original, and `first` runs a copy while that is cut off.
  void replace_isolated_original() {
    isolate_host("other");
    first.get_disk().restore_image(disk.get_image());
    first.start();
    world.run_for(5s);
  }
  // Opens the volume on a restarted gateway, which reaches only the original and the lagging voter.
  void leave_only_original_and_lagging_voter() {
    for (Host* host : std::array<Host*, 3>{&manager, &first, &current_voter}) {
      host->crash(CrashKind::kPowerLoss);
    }
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    // The lagging voter would otherwise receive the manager's delayed messages.
    world.get_network().reset_connections(lagging_voter.get_name());
    world.get_network().reset_connections("other");
    world.run_for(30s);
    world.get_network().heal_partitions();
    get_gateway(0).start();
    world.run_for(10s);
    volume = open_export("v");
  }
  // The read may also wait.
  void expect_no_older_data() {
    start_read(*volume, 0, acknowledged_seeds[0]);
    world.run_for(30s);
  }
  void expect_other_process_to_be_refused(const std::string& message) {
    ASSERT_TRUE(world.run_until([&] { return exit_error.has_value(); }, 30s));
    EXPECT_THAT(exit_error->message, testing::HasSubstr(message));
    world.run_for(1s);
  }
  std::string get_registered_address() {
    const proto::ClusterStatus status = get_status();
    for (const proto::NodeInfo& info : status.nodes()) {
      if (info.name() == copied_node_name) {
        return info.address();
      }
    }
    return "";
  }
  Result<proto::AdminReply> force_node_removal(const NodeHost& host) {
    return execute_request(
        fmt::format("change_nodes {{ names: '{}' action: REMOVE force: true }}", host.get_name()));
  }
  bool does_status_name_confirmation() {
    return testing::Value(get_status().causes(), testing::Contains(testing::HasSubstr(fmt::format(
                                                     "`node confirm-move {}`", copied_node_name))));
  }
  Result<proto::AdminReply> confirm_move() {
    return execute_request(
        fmt::format("change_nodes {{ names: '{}' action: CONFIRM_MOVE }}", copied_node_name));
  }
  void expect_write_to_wait_for_confirmation() {
    start_write(0, 9);
    EXPECT_FALSE(wait_for_requests(30s));
    EXPECT_TRUE(does_status_name_confirmation());
  }
  void expect_recovery_after_confirmation() {
    ASSERT_TRUE(confirm_move());
    EXPECT_TRUE(wait_for_requests());
    EXPECT_TRUE(verify_volume());
    EXPECT_FALSE(does_status_name_confirmation());
  }
  void start_copy_of(NodeHost& original) {
    copied_node_name = original.get_name();
    disk.restore_image(original.get_disk().get_image());
    start_other_process();
  }

  ManagerHost& manager = *cluster.get_managers()[0];
  NodeHost& first = *cluster.get_nodes()[0];
  NodeHost& current_voter = *cluster.get_nodes()[1];
  NodeHost& lagging_voter = *cluster.get_nodes()[2];
  std::string copied_node_name = first.get_name();
  std::string advertised_address;  // Of the process on "other". Empty for its listener's.
  SimulatedProcess process{world, "other"};
  std::optional<Error> exit_error;
  SimulatedDisk disk{world, cluster.get_scenario().device_size};
  std::unique_ptr<Device> device;
  std::optional<PacedScheduler> scheduler;
  std::optional<Node> node;
};

}  // namespace steadydisk::sim
