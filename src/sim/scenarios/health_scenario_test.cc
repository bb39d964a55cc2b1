// What `health` says about volumes whose gateway reports no fault.

#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class HealthTest : public ClusterFixture {
 protected:
  HealthTest() : ClusterFixture(6) {}

  void expect_unavailable(const std::string& name, const std::string& reason) {
    world.run_for(5s);
    const proto::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), "unavailable");
    ASSERT_EQ(status.unavailable_volume_count(), 1);
    EXPECT_EQ(status.unavailable_volumes(0).name(), name);
    EXPECT_EQ(status.unavailable_volumes(0).reason(), reason);
  }

  // Blocks every fetch, so that replacements vote and stay incomplete.
  void stall_reads(const std::vector<NodeHost*>& nodes, bool is_stalled) {
    for (NodeHost* node : nodes) {
      node->get_disk().get_options().extra_read_delay = is_stalled ? 1h : 0h;
    }
  }
};

TEST_F(HealthTest, IdleVolumeWithoutACompleteCopyIsUnavailable) {
  const std::vector<NodeHost*> voters = list_voters();
  stall_reads(voters, true);
  for (NodeHost* voter : voters) {
    ASSERT_NE(get_status().health(), "unavailable");
    voter->crash(CrashKind::kPowerLoss);
    world.run_for(2s);
  }
  expect_unavailable("v", "no_complete_copy");
  stall_reads(voters, false);
  voters.back()->start();
  world.run_for(5s);
  EXPECT_NE(get_status().health(), "unavailable");
  EXPECT_TRUE(verify_volume());
}

TEST_F(HealthTest, IdleCloneWhoseOriginHasNoCopyIsUnavailable) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  const std::vector<NodeHost*> voters = list_voters();
  for (NodeHost* voter : voters) {
    voter->crash(CrashKind::kPowerLoss);
  }
  world.run_for(2s);
  // The clone gets the other nodes. Its attach needs a commit in the origin, but copies nothing.
  ASSERT_FALSE(
      execute_request("create_volumes { names: 'clone' origin { volume: 'v' snapshot: 's' } }"));
  for (NodeHost* voter : voters) {
    for (const auto& node : cluster.get_nodes()) {
      world.get_network().set_partitioned(voter->get_name(), node->get_name(),
                                          std::ranges::count(voters, node.get()) == 0);
    }
    voter->start();
  }
  ASSERT_TRUE(execute_request("attach_volumes { names: 'clone' gateway: 'gateway0' }"));
  for (NodeHost* voter : voters) {
    voter->crash(CrashKind::kPowerLoss);
  }
  world.get_network().heal_partitions();
  world.run_for(2s);
  expect_unavailable("clone", "no_complete_copy");
  voters.front()->start();
  world.run_for(5s);
  EXPECT_EQ(get_status().unavailable_volume_count(), 0);
}

TEST_F(HealthTest, VolumeThatItsGatewayHasNeverReceivedIsUnavailable) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  world.get_network().set_partitioned("gateway0", "manager0", true);
  ASSERT_FALSE(execute_request("attach_volumes { names: 'new' gateway: 'gateway0' }"));
  expect_unavailable("new", "export_opening");
  world.get_network().heal_partitions();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

// The parameter selects a device that hangs, or one that fails every read.
class IdleDeviceTest : public HealthTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    HealthTest::SetUp();
    world.run_for(30s);
    voters = list_voters();
  }

  static void set_faulty(NodeHost* node, bool is_faulty) {
    if (GetParam()) {
      node->get_disk().set_hanging(is_faulty);
    } else {
      node->get_disk().get_options().read_error_probability = is_faulty ? 1 : 0;
    }
  }
  bool is_stop_allowed(const NodeHost* node) {
    return execute_request("check_node_stop { names: '" + node->get_name() + "' }").has_value();
  }

  std::vector<NodeHost*> voters;
};

TEST_P(IdleDeviceTest, IsNoCopyForStatusOrAStop) {
  set_faulty(voters[2], true);
  world.run_for(GetParam() ? 4500ms : 1500ms);
  EXPECT_FALSE(is_stop_allowed(voters[1]));
  EXPECT_TRUE(is_stop_allowed(voters[2]));
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.causes(),
              testing::Contains(testing::HasSubstr("the device of node " + voters[2]->get_name())));
  set_faulty(voters[2], false);
  world.run_for(1500ms);
  EXPECT_TRUE(is_stop_allowed(voters[1]));
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_P(IdleDeviceTest, VolumeWithoutAReadableDeviceIsUnavailable) {
  for (NodeHost* voter : voters) {
    set_faulty(voter, true);
  }
  expect_unavailable("v", "no_complete_copy");
  set_faulty(voters[0], false);
  world.run_for(1500ms);
  EXPECT_EQ(get_status().health(), "degraded");
}

TEST_P(IdleDeviceTest, VolumeWithOneWritableDeviceIsUnavailable) {
  set_faulty(voters[1], true);
  set_faulty(voters[2], true);
  world.run_for(10s);
  EXPECT_EQ(get_status().health(), "degraded");  // The spare would secure a write.
  for (const auto& node : cluster.get_nodes()) {
    set_faulty(node.get(), node.get() != voters[0]);
  }
  world.run_for(10s);
  EXPECT_EQ(get_status().health(), GetParam() ? "unavailable" : "degraded");
}

INSTANTIATE_TEST_SUITE_P(Faults, IdleDeviceTest, testing::Bool());

class PartitionHealthTest : public ClusterFixture {
 protected:
  PartitionHealthTest() : ClusterFixture(5) {}

  // Bit N of `unheard_mask` cuts voter N from the manager, and of `cut_mask` from the next voter.
  // Returns the cause of a status that is `unavailable` after the volume has served for 5 s.
  std::optional<std::string> find_false_alarm(int unheard_mask, int cut_mask) {
    const std::vector<NodeHost*> voters = list_voters();
    for (size_t index = 0; index < voters.size(); ++index) {
      const std::string& name = voters[index]->get_name();
      world.get_network().set_partitioned(name, "manager0", (unheard_mask >> index & 1) != 0);
      world.get_network().set_partitioned(name, voters[(index + 1) % voters.size()]->get_name(),
                                          (cut_mask >> index & 1) != 0);
    }
    std::optional<std::string> cause;
    Duration served_duration{};
    for (int count = 0; count < 60 && !cause; ++count) {
      if (pending_count == 0) {
        start_write(0, 2);
        start_read(*volume, 1, 1);
      }
      world.run_for(250ms);
      served_duration = pending_count == 0 ? served_duration + 250ms : 0ms;
      if (const proto::ClusterStatus status = get_status();
          served_duration >= 5s && status.health() == "unavailable") {
        cause = status.causes(0);
      }
    }
    world.get_network().heal_partitions();
    EXPECT_TRUE(wait_for_requests());
    return cause;
  }
};

class UnheardVotersTest : public PartitionHealthTest,
                          public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(UnheardVotersTest, VolumeThatServesIsNotUnavailable) {
  EXPECT_EQ(find_false_alarm(std::get<0>(GetParam()), std::get<1>(GetParam())), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Links, UnheardVotersTest,
                         testing::Combine(testing::Range(0, 8), testing::Range(0, 8)));

TEST_F(PartitionHealthTest, IdleVolumeWhoseUnheardVotersAreCutOffIsUnavailable) {
  const std::vector<NodeHost*> voters = list_voters();
  for (size_t index = 0; index < voters.size(); ++index) {
    const std::string& name = voters[index]->get_name();
    world.get_network().set_partitioned(name, "manager0", true);
    world.get_network().set_partitioned(name, voters[(index + 1) % voters.size()]->get_name(),
                                        true);
  }
  world.run_for(10s);
  EXPECT_EQ(get_status().unavailable_volume_count(), 1);
}

TEST_F(PartitionHealthTest, NewLeaderUsesTheRelayedLinksToo) {
  for (NodeHost* voter : list_voters()) {
    world.get_network().set_partitioned(voter->get_name(), "manager0", true);
  }
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  world.run_for(20s);
  EXPECT_EQ(get_status().health(), "degraded");
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(PartitionHealthTest, IdleVolumeWhoseUnheardVotersStopIsUnavailable) {
  const std::vector<NodeHost*> voters = list_voters();
  for (NodeHost* voter : voters) {
    world.get_network().set_partitioned(voter->get_name(), "manager0", true);
  }
  world.run_for(10s);
  ASSERT_EQ(get_status().unavailable_volume_count(), 0);
  for (NodeHost* voter : voters) {
    voter->crash(CrashKind::kPowerLoss);
  }
  world.run_for(5s);
  EXPECT_EQ(get_status().unavailable_volume_count(), 1);
}

TEST_F(PartitionHealthTest, VolumeIsNotUnavailableWhileTheManagerHearsNoNode) {
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned(node->get_name(), "manager0", true);
  }
  const std::optional<std::string> cause = find_false_alarm(7, 0);
  EXPECT_EQ(cause, std::nullopt);
}

}  // namespace
}  // namespace steadydisk::sim
