#include <gmock/gmock.h>

#include "group/layout.h"
#include "sim/cluster/copy_tracker.h"
#include "sim/scenarios/cluster_fixture.h"
#include "sim/scenarios/commit_trigger.h"
#include "simio/expected_failure.h"

// Which copies `status`, `node ok-to-stop` and `node remove --force` count.
namespace steadydisk::sim {
namespace {

class CopyCountTest : public ClusterFixture {
 protected:
  explicit CopyCountTest(size_t node_count = 4) : ClusterFixture(node_count) {}

  bool is_stop_allowed(const NodeHost& node) {
    return execute_request("check_node_stop { names: '" + node.get_name() + "' }").has_value();
  }
};

TEST_F(CopyCountTest, StopIsRefusedIfTheOtherVotersCannotReachEachOther) {
  const std::vector<NodeHost*> voters = list_voters();
  ASSERT_TRUE(is_stop_allowed(*voters[0]));
  world.get_network().set_partitioned(voters[1]->get_name(), voters[2]->get_name(), true);
  world.run_for(10s);
  EXPECT_FALSE(is_stop_allowed(*voters[0]));
}

TEST_F(CopyCountTest, StopIsRefusedIfTheGatewayCannotReachAnotherVoter) {
  const std::vector<NodeHost*> voters = list_voters();
  world.get_network().set_partitioned("gateway0", voters[2]->get_name(), true);
  world.run_for(10s);
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
  EXPECT_TRUE(is_stop_allowed(*voters[2]));
}

TEST_F(CopyCountTest, ForcedRemovalDoesNotCountARolledBackVoter) {
  const std::vector<NodeHost*> voters = list_voters();
  const SimulatedDisk::Image old_image = voters[1]->get_disk().get_image();
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(10s);
  voters[0]->crash(CrashKind::kPowerLoss);
  voters[1]->crash(CrashKind::kPowerLoss);
  voters[1]->get_disk().restore_image(old_image);
  voters[1]->set_damaged(true);
  voters[1]->start();
  world.run_for(5s);
  EXPECT_FALSE(execute_request("change_nodes { names: '" + voters[0]->get_name() +
                               "' action: REMOVE force: true }"));
  voters[0]->start();
  EXPECT_TRUE(verify_volume());
}

TEST_F(CopyCountTest, MoveToATargetThatStoresNoWritesIsDegraded) {
  world.run_for(30s);
  const std::vector<NodeHost*> voters = list_voters();
  const std::string target_name = get_group().spare();
  run_before_next_commit(cluster, [&] {
    world.get_network().set_partitioned(voters[0]->get_name(), target_name, true);
  });
  ASSERT_TRUE(
      execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
  world.run_for(5s);
  ASSERT_EQ(std::ranges::count(get_group().nodes(), target_name), 1);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(3s);
  EXPECT_EQ(get_status().degraded_group_count(), 1);
}

// Three nodes, so the group stays degraded.
class BlockedPortTest : public CopyCountTest {
 protected:
  BlockedPortTest() : CopyCountTest(3) {}

  // `run_event` must take less than the detection's timeout.
  uint64_t count_degraded_groups_at_timeout(const std::function<void()>& run_event) {
    world.run_for(30s);
    world.get_network().set_ports_blocked(list_voters()[2]->get_name(), true);
    const Duration end_time = world.get_elapsed_time() + CopyTracker::kDetectionTimeout;
    run_event();
    world.run_for(end_time - world.get_elapsed_time());
    return get_status().degraded_group_count();
  }
};

TEST_F(BlockedPortTest, IsDetectedInTime) {
  EXPECT_EQ(count_degraded_groups_at_timeout([] {}), 1);
}

TEST_F(BlockedPortTest, IsDetectedInTimeAcrossALeaderChange) {
  const uint64_t degraded_count = count_degraded_groups_at_timeout([&] {
    world.run_for(3700ms);
    cluster.get_managers()[0]->crash(CrashKind::kKill);
    world.run_for(1s);
    cluster.get_managers()[0]->start();
  });
  EXPECT_EQ(degraded_count, 1);
  world.run_for(CopyTracker::kDetectionTimeout);
  EXPECT_EQ(get_status().degraded_group_count(), 1);
}

struct LinkFailureCase {
  size_t node_count = 0;
  FormatVersion cluster_version = kNewestVersion;
  Duration age{};  // Of the failure, at the request.
};

// Failures that no periodic report shows at the time of the request.
class UnreportedFailureTest : public CopyCountTest,
                              public testing::WithParamInterface<LinkFailureCase> {
 protected:
  UnreportedFailureTest() : CopyCountTest(GetParam().node_count) {
    select_cluster_version(GetParam().cluster_version);
  }
  void SetUp() override {
    CopyCountTest::SetUp();
    world.run_for(15s);
    voters = list_voters();
  }
  void partition_under_load(const std::string& first_host, const std::string& second_host) {
    world.get_network().set_partitioned(first_host, second_host, true);
    for (Duration age = 0s; age < GetParam().age; age += 100ms) {
      ASSERT_TRUE(write_chunk(0, 2));
      world.run_for(100ms);
    }
  }

  std::vector<NodeHost*> voters;
};

TEST_P(UnreportedFailureTest, StopNeedsTheLinkBetweenTheBackups) {
  partition_under_load(voters[1]->get_name(), voters[2]->get_name());
  EXPECT_FALSE(is_stop_allowed(*voters[0]));
  EXPECT_TRUE(is_stop_allowed(*voters[1]));
  world.get_network().set_partitioned(voters[1]->get_name(), voters[2]->get_name(), false);
  world.run_for(6s);
  EXPECT_TRUE(is_stop_allowed(*voters[0]));
}

TEST_P(UnreportedFailureTest, EarlierApprovalIsNoEvidence) {
  ASSERT_TRUE(is_stop_allowed(*voters[0]));
  partition_under_load(voters[1]->get_name(), voters[2]->get_name());
  EXPECT_FALSE(is_stop_allowed(*voters[0]));
}

TEST_P(UnreportedFailureTest, StopNeedsTheLinksOfTheGateway) {
  partition_under_load("gateway0", voters[2]->get_name());
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
  EXPECT_TRUE(is_stop_allowed(*voters[2]));
}

TEST_P(UnreportedFailureTest, StopNeedsTheLinksOfAGatewayWithoutAManager) {
  for (const auto& manager : cluster.get_managers()) {
    world.get_network().set_partitioned("gateway0", manager->get_name(), true);
  }
  world.run_for(5s);
  partition_under_load("gateway0", voters[2]->get_name());
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
  EXPECT_TRUE(is_stop_allowed(*voters[2]));
}

TEST_P(UnreportedFailureTest, StoppedGatewayPreventsNoStop) {
  get_gateway(0).get_process().set_paused(true);
  world.run_for(GetParam().age);
  EXPECT_TRUE(is_stop_allowed(*voters[0]));
}

TEST_P(UnreportedFailureTest, ForcedRemovalNeedsTheLinkBetweenTheSurvivors) {
  partition_under_load(voters[1]->get_name(), voters[2]->get_name());
  voters[0]->crash(CrashKind::kPowerLoss);
  world.run_for(1s);
  EXPECT_FALSE(execute_request("change_nodes { names: '" + voters[0]->get_name() +
                               "' action: REMOVE force: true }"));
}

INSTANTIATE_TEST_SUITE_P(Clusters, UnreportedFailureTest,
                         testing::Values(LinkFailureCase{4}, LinkFailureCase{20},
                                         LinkFailureCase{20, kRelease04Version},
                                         LinkFailureCase{4, kNewestVersion, 2s},
                                         LinkFailureCase{20, kNewestVersion, 12s}),
                         [](const auto& parameter) {
                           const LinkFailureCase& value = parameter.param;
                           return fmt::format("Nodes{}Version{}Age{}s", value.node_count,
                                              value.cluster_version, value.age / 1s);
                         });

TEST_F(CopyCountTest, StopIsRefusedIfAnotherDeviceHasJustHung) {
  const std::vector<NodeHost*> voters = list_voters();
  voters[2]->get_disk().set_hanging(true);
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
}

class UnfinalizedCopyCountTest : public CopyCountTest {
 protected:
  UnfinalizedCopyCountTest() { select_cluster_version(kRelease04Version); }
};

TEST_F(UnfinalizedCopyCountTest, StopIsRefusedIfAnotherDeviceHasJustHung) {
  const std::vector<NodeHost*> voters = list_voters();
  ASSERT_TRUE(is_stop_allowed(*voters[1]));
  voters[2]->get_disk().set_hanging(true);
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
}

// The drain of voters[2] has one possible target.
class MoveTargetTest : public CopyCountTest {
 protected:
  void SetUp() override {
    CopyCountTest::SetUp();
    world.run_for(30s);
    voters = list_voters();
    target_name = get_group().spare();
  }
  void partition_target_from_voters(size_t voter_count) {
    for (size_t index = 0; index < voter_count; ++index) {
      world.get_network().set_partitioned(voters[index]->get_name(), target_name, true);
    }
  }
  void expect_drain_to_tolerate_a_failure() {
    ASSERT_TRUE(
        execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
    world.run_for(6s);
    ASSERT_TRUE(write_chunk(0, 2));
    world.run_for(2s);
    EXPECT_EQ(get_status().degraded_group_count(), 0);
    voters[1]->crash(CrashKind::kPowerLoss);
    start_write(1, 2);
    EXPECT_TRUE(wait_for_requests(3s));
    EXPECT_TRUE(verify_volume());
  }

  std::vector<NodeHost*> voters;
  std::string target_name;
};

TEST_F(MoveTargetTest, TargetThatNoVoterReachesTakesNoVote) {
  partition_target_from_voters(kReplicaCount);
  expect_drain_to_tolerate_a_failure();
}

TEST_F(MoveTargetTest, TargetThatOnlyThePrimaryCannotReachTakesNoVote) {
  partition_target_from_voters(1);
  expect_drain_to_tolerate_a_failure();
}

TEST_F(MoveTargetTest, OriginalVotesAgainIfTheTargetBecomesUnreachableAfterItsVerification) {
  run_before_next_commit(cluster, [&] { partition_target_from_voters(kReplicaCount); });
  expect_drain_to_tolerate_a_failure();
}

// The primary gets its fault while the move waits, and before the target gets one.
TEST_F(MoveTargetTest, UnreachableTargetTakesNoVoteIfThePrimaryIsFaulty) {
  voters[0]->get_disk().set_hanging(true);
  world.run_for(300ms);
  world.get_network().set_ports_blocked(target_name, true);
  world.run_for(1500ms);
  ASSERT_TRUE(
      execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
  const auto has_changed_membership = [&] {
    const StoredReplica& replica = *voters[0]->get_store()->list_replicas().front();
    return std::ranges::any_of(replica.get_log_tail(), [](const LogEntry& entry) {
      return std::holds_alternative<Membership>(entry.operation);
    });
  };
  const auto get_fault = [&] {
    const proto::ClusterStatus status = get_status();
    return std::ranges::find(status.nodes(), voters[0]->get_name(), &proto::NodeInfo::name)
        ->fault();
  };
  for (int count = 0; count < 100 && get_fault().empty(); ++count) {
    world.run_for(50ms);
  }
  world.run_for(50ms);
  ASSERT_EQ(get_fault(), "device");
  EXPECT_FALSE(has_changed_membership());
}

// voters[1] runs, but the manager does not hear it for the parameter's duration.
class MoveBesideLateVoterTest : public MoveTargetTest,
                                public testing::WithParamInterface<Duration> {};

TEST_P(MoveBesideLateVoterTest, UnreachableTargetTakesNoVote) {
  world.get_network().set_ports_blocked(target_name, true);
  ASSERT_TRUE(
      execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
  world.run_for(500ms);
  ASSERT_EQ(get_status().moving_group_count(), 1);
  world.get_network().set_link_blocked(voters[1]->get_name(), "manager0", true);
  world.run_for(GetParam());
  // Without the manager's help, only the original three voters survive this failure.
  cluster.get_managers()[0]->crash(CrashKind::kPowerLoss);
  voters[2]->crash(CrashKind::kPowerLoss);
  start_write(1, 2);
  EXPECT_TRUE(wait_for_requests(3s));
}

// Its node is late, then down, and then the verification of the target has timed out.
INSTANTIATE_TEST_SUITE_P(Durations, MoveBesideLateVoterTest, testing::Values(400ms, 2s, 15s));

class MoveBesideSubstituteTest : public CopyCountTest {
 protected:
  MoveBesideSubstituteTest() : CopyCountTest(5) {}
};

// The original of the move stands in for voters[1], and has a substitute when that voter returns.
TEST_F(MoveBesideSubstituteTest, UnreachableTargetTakesNoVote) {
  world.run_for(30s);
  const std::vector<NodeHost*> voters = list_voters();
  SimulatedNetwork& network = world.get_network();
  for (const auto& node : cluster.get_nodes()) {
    network.set_ports_blocked(node->get_name(), std::ranges::count(voters, node.get()) == 0);
  }
  ASSERT_TRUE(
      execute_request("change_nodes { names: '" + voters[2]->get_name() + "' action: DRAIN }"));
  world.run_for(500ms);
  ASSERT_EQ(get_status().moving_group_count(), 1);
  for (const size_t index : {1, 2}) {
    network.set_link_blocked(voters[index]->get_name(), "manager0", true);
    world.run_for(400ms);
  }
  network.set_link_blocked(voters[1]->get_name(), "manager0", false);
  world.run_for(500ms);
  cluster.get_managers()[0]->crash(CrashKind::kPowerLoss);
  voters[1]->crash(CrashKind::kPowerLoss);
  start_write(1, 2);
  EXPECT_TRUE(wait_for_requests(3s));
}

// Three nodes, so no other can take the copies of a hung device.
class UnreplacedHungDeviceTest : public ClusterFixture {
 protected:
  UnreplacedHungDeviceTest() : ClusterFixture(3, 8 << 20) {}
};

TEST_F(UnreplacedHungDeviceTest, ControlEntriesDoNotFillItsMetadata) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'wide' size_bytes: 274877906944 }"));
  NodeHost& node = *cluster.get_nodes()[0];
  node.get_disk().set_hanging(true);
  world.run_for(10s);
  const auto is_full = [&] {
    return node.get_store()->get_space_level() != SpaceLevel::kAvailable;
  };
  for (int count = 0; count < 200 && !is_full(); ++count) {
    ASSERT_TRUE(execute_request("attach_volumes { names: 'wide' gateway: 'gateway0' }"));
    ASSERT_TRUE(execute_request("detach_volumes { names: 'wide' }"));
  }
  world.run_for(1s);
  EXPECT_FALSE(is_full());
  EXPECT_TRUE(write_chunk(0, 2));
  node.get_disk().set_hanging(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

// Other nodes can take the copies of a hung device.
class ReplaceableHungDeviceTest : public ClusterFixture {
 protected:
  ReplaceableHungDeviceTest() : ClusterFixture(6, 8 << 20) {}
};

TEST_F(ReplaceableHungDeviceTest, ControlEntriesDoNotFillNearlyFullMetadata) {
  uint64_t group_count = 1024;
  while (!execute_request(fmt::format("create_volumes {{ names: 'wide' size_bytes: {} }}",
                                      group_count * kBlocksPerGroup * kBlockSize))) {
    group_count -= 16;
  }
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  // A full voter of "v" would also refuse the write below.
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& node = **std::ranges::find_if(cluster.get_nodes(), [&](const auto& host) {
    return std::ranges::count(voters, host.get()) == 0;
  });
  node.get_disk().set_hanging(true);
  const auto is_full = [&] {
    return node.get_store()->get_space_level() != SpaceLevel::kAvailable;
  };
  for (int count = 0; count < 5 && !is_full(); ++count) {
    ASSERT_TRUE(execute_request("attach_volumes { names: 'wide' gateway: 'gateway0' }"));
    ASSERT_TRUE(execute_request("detach_volumes { names: 'wide' }"));
  }
  run_expected_failure([&] { EXPECT_FALSE(is_full()); });
  EXPECT_TRUE(write_chunk(0, 2));
  node.get_disk().set_hanging(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

class UncommittedReplacementTest : public ClusterFixture {
 protected:
  UncommittedReplacementTest() : ClusterFixture(6) {}
};

TEST_F(UncommittedReplacementTest, StatusNamesTheVotersThatTheGroupStillNeeds) {
  const std::vector<NodeHost*> voters = list_voters();
  run_before_next_commit(cluster, [&] { voters[2]->get_process().set_paused(true); });
  voters[1]->get_process().set_paused(true);
  world.run_for(12s);
  const proto::ClusterStatus status = get_status();
  ASSERT_EQ(status.unavailable_volume_count(), 1);
  for (const NodeHost* voter : {voters[1], voters[2]}) {
    EXPECT_THAT(status.unavailable_volumes(0).cause(), testing::HasSubstr(voter->get_name()));
    EXPECT_EQ(std::ranges::find(status.nodes(), voter->get_name(), &proto::NodeInfo::name)
                  ->replica_count(),
              1);
    EXPECT_THAT(get_group().outgoing_nodes(), testing::Contains(voter->get_name()));
  }
  voters[1]->get_process().set_paused(false);
  EXPECT_TRUE(write_chunk(0, 2));
}

}  // namespace
}  // namespace steadydisk::sim
