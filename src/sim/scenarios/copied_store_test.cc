#include <gmock/gmock.h>

#include "sched/paced_scheduler.h"
#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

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
                             .manager_addresses = {manager.get_address()},
                             .ticket_keys = {kTicketKey},
                             .file_identity = file_identity},
                 [this](const Error& error) {
                   exit_error = error;
                   world.schedule_event(0ns, [this] { process.crash(CrashKind::kKill); });
                 });
  }
  void move_store_to_other_host(uint64_t file_identity = kOtherFileIdentity) {
    first.crash(CrashKind::kKill);
    disk.restore_image(first.get_disk().get_image());
    start_other_process(file_identity);
    world.run_for(5s);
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
  // Writes, and then leaves the restarted gateway with only the original and the lagging voter.
  void expect_no_older_data_from_original() {
    start_write(0, 3);
    wait_for_requests(20s);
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
      if (info.name() == first.get_name()) {
        return info.address();
      }
    }
    return "";
  }
  Result<proto::AdminReply> force_node_removal(const NodeHost& host) {
    return execute_request(
        fmt::format("change_nodes {{ names: '{}' action: REMOVE force: true }}", host.get_name()));
  }
  void expect_cause_to_name_removal(const NodeHost& silent_voter) {
    EXPECT_THAT(get_status().causes(),
                testing::Contains(testing::AllOf(
                    testing::HasSubstr(fmt::format("the copied store of {} waits for {}",
                                                   copied_node_name, silent_voter.get_name())),
                    testing::HasSubstr("`node remove --force"))));
  }

  ManagerHost& manager = *cluster.get_managers()[0];
  NodeHost& first = *cluster.get_nodes()[0];
  NodeHost& current_voter = *cluster.get_nodes()[1];
  NodeHost& lagging_voter = *cluster.get_nodes()[2];
  std::string copied_node_name = first.get_name();
  SimulatedProcess process{world, "other"};
  std::optional<Error> exit_error;
  SimulatedDisk disk{world, cluster.get_scenario().device_size};
  std::unique_ptr<Device> device;
  std::optional<PacedScheduler> scheduler;
  std::optional<Node> node;
};

TEST_F(CopiedStoreTest, OriginalAndAVoterThatMissedTheCopyServeNoOlderData) {
  move_store_to_other_host();
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  replace_isolated_original();
  expect_no_older_data_from_original();
}

// A block-level image cannot be told from a disk that has moved.
TEST_F(CopiedStoreTest, OriginalOfAnImageServesNoOlderData) {
  move_store_to_other_host(kHostFileIdentity);
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  replace_isolated_original();
  run_expected_failure([&] { expect_no_older_data_from_original(); });
}

TEST_F(CopiedStoreTest, OriginalDoesNotRegainItsAddress) {
  move_store_to_other_host();
  replace_isolated_original();
  first.crash(CrashKind::kKill);
  world.get_network().heal_partitions();
  expect_other_process_to_be_refused("has replaced this process");
  EXPECT_NE(get_registered_address(), "other:7100");
}

TEST_F(CopiedStoreTest, MovedDiskServesWithASilentVoter) {
  lagging_voter.crash(CrashKind::kPowerLoss);
  move_store_to_other_host(kHostFileIdentity);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(CopiedStoreTest, CopyWaitsAcrossRestartsUntilTheSilentVoterIsRemoved) {
  lagging_voter.crash(CrashKind::kPowerLoss);
  move_store_to_other_host();
  manager.crash(CrashKind::kKill);
  manager.start();
  start_other_process();
  start_write(0, 2);
  EXPECT_FALSE(wait_for_requests(30s));
  expect_cause_to_name_removal(lagging_voter);
  const auto removal = force_node_removal(lagging_voter);
  EXPECT_TRUE(wait_for_requests()) << (removal ? "" : removal.error().message);
  EXPECT_TRUE(verify_volume());
}

TEST_F(CopiedStoreTest, CopyLearnsOfARemovalWhileAPrimaryRuns) {
  first.crash(CrashKind::kKill);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(1s);
  const std::string primary_name = get_group().primary();
  NodeHost& backup = primary_name == current_voter.get_name() ? lagging_voter : current_voter;
  backup.crash(CrashKind::kPowerLoss);
  disk.restore_image(first.get_disk().get_image());
  start_other_process();
  world.run_for(5s);
  ASSERT_EQ(get_group().primary(), primary_name);
  ASSERT_TRUE(force_node_removal(backup));
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "degraded");
  EXPECT_TRUE(write_chunk(0, 3));
}

TEST_F(CopiedStoreTest, VerifiedCopyRestartsLikeAnyStore) {
  move_store_to_other_host();
  lagging_voter.crash(CrashKind::kPowerLoss);
  start_other_process();
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(CopiedStoreTest, OutdatedCopyReplacesOnlyAnOriginalThatStaysAbsent) {
  disk.restore_image(first.get_disk().get_image());
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(30s);
  start_other_process();
  expect_other_process_to_be_refused("another running process");

  // The catalog remembers the duplicate for a new leader.
  first.crash(CrashKind::kKill);
  manager.crash(CrashKind::kKill);
  manager.start();
  // Each refused start writes to the journal.
  for (int count = 0; count < 200; ++count) {
    start_other_process();
    ASSERT_NO_FATAL_FAILURE(expect_other_process_to_be_refused("has a newer copy"));
  }
  first.start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);

  start_other_process();
  expect_other_process_to_be_refused("another running process");
  first.crash(CrashKind::kKill);
  world.run_for(10min);
  start_other_process();
  world.run_for(10s);
  EXPECT_EQ(get_registered_address(), "other:7100");
  EXPECT_TRUE(verify_volume());
}

// The catalog has retired the copied store's member, but that change cannot commit without its
// vote. The parameters are the node count, and the index of the silent voter in list_voters().
class RetiredCopiedStoreTest : public CopiedStoreTest,
                               public testing::WithParamInterface<std::tuple<size_t, size_t>> {
 protected:
  RetiredCopiedStoreTest() : CopiedStoreTest(std::get<0>(GetParam())) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(CopiedStoreTest::SetUp());
    const std::vector<NodeHost*> voters = list_voters();
    NodeHost& original = *voters[2];
    copied_node_name = original.get_name();
    silent_voter = voters[std::get<1>(GetParam())];
    original.crash(CrashKind::kKill);
    // The hanging disk keeps the change of membership from committing.
    silent_voter->get_disk().set_hanging(true);
    for (int attempt = 0; attempt < 500 && replacement == nullptr; ++attempt) {
      world.run_for(10ms);
      for (NodeHost* voter : list_voters()) {
        replacement = std::ranges::count(voters, voter) == 0 ? voter : replacement;
      }
    }
    ASSERT_NE(replacement, nullptr);
    world.run_for(50ms);
    silent_voter->crash(CrashKind::kPowerLoss);
    world.run_for(2s);
    disk.restore_image(original.get_disk().get_image());
    start_other_process();
    start_write(0, 2);
    ASSERT_FALSE(wait_for_requests(30s));
  }
  void expect_recovery_after_removal() {
    const auto removal = force_node_removal(*silent_voter);
    ASSERT_TRUE(removal) << removal.error().message;
    EXPECT_TRUE(wait_for_requests());
    EXPECT_TRUE(verify_volume());
  }

  NodeHost* silent_voter = nullptr;
  NodeHost* replacement = nullptr;
};

TEST_P(RetiredCopiedStoreTest, RemovalOfTheSilentVoterEndsTheWait) {
  expect_cause_to_name_removal(*silent_voter);
  expect_recovery_after_removal();
}

// The joint membership has no quorum without both the silent voter and the replacement.
TEST_P(RetiredCopiedStoreTest, RemovalIsRefusedWhileTheReplacementIsDown) {
  replacement->crash(CrashKind::kKill);
  world.run_for(30s);
  ASSERT_FALSE(force_node_removal(*silent_voter));
  replacement->start();
  world.run_for(30s);
  expect_recovery_after_removal();
}

INSTANTIATE_TEST_SUITE_P(Clusters, RetiredCopiedStoreTest,
                         testing::Combine(testing::Values<size_t>(4, 5),
                                          testing::Values<size_t>(0, 1)));

}  // namespace
}  // namespace steadydisk::sim
