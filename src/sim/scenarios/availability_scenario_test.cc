#include <gmock/gmock.h>

#include "sim/cluster/availability_checker.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Optional;

class AvailabilityTest : public ClusterFixture {
 protected:
  AvailabilityTest() : ClusterFixture(3) {}

  void TearDown() override {
    EXPECT_EQ(checker_violations.get_first(), std::nullopt);
    ClusterFixture::TearDown();
  }

  // Runs for longer than the checker's limit.
  void expect_unavailable(const std::string& reason, const std::string& cause) {
    world.run_for(5s);
    const proto::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), "unavailable");
    ASSERT_EQ(status.unavailable_volume_count(), 1);
    EXPECT_EQ(status.unavailable_volumes(0).name(), "v");
    EXPECT_EQ(status.unavailable_volumes(0).gateway(), "gateway0");
    EXPECT_EQ(status.unavailable_volumes(0).reason(), reason);
    EXPECT_THAT(status.unavailable_volumes(0).cause(), HasSubstr(cause));
    EXPECT_THAT(status.causes(), Contains(HasSubstr("volume v is unavailable")));
    world.run_for(10s);
  }
  void expect_never_unavailable(Duration duration, bool is_writing) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      if (is_writing) {
        start_write(0, 2);
      }
      world.run_for(50ms);
      const proto::ClusterStatus status = get_status();
      ASSERT_NE(status.health(), "unavailable") << status.causes(0);
    }
    EXPECT_TRUE(wait_for_requests());
  }
  void set_partitioned_from_nodes(const std::string& host, bool is_partitioned) {
    for (const auto& node : cluster.get_nodes()) {
      world.get_network().set_partitioned(host, node->get_name(), is_partitioned);
    }
  }
  void kill_gateway() {
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
  }

  ViolationLog checker_violations;
  std::optional<AvailabilityChecker> checker{std::in_place, cluster, checker_violations};
};

TEST_F(AvailabilityTest, ReportsADeadGateway) {
  kill_gateway();
  expect_unavailable("gateway_down", "gateway0");
  get_gateway(0).start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(AvailabilityTest, ReportsRequestsThatStallWhileAllNodesAreUp) {
  set_partitioned_from_nodes("gateway0", true);
  start_write(0, 2);
  expect_unavailable("requests_stalled", "group");
  set_partitioned_from_nodes("gateway0", false);
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(AvailabilityTest, ReportsAnExportThatCannotOpen) {
  set_partitioned_from_nodes("gateway0", true);
  kill_gateway();
  get_gateway(0).start();
  expect_unavailable("export_opening", "gateway0");
}

TEST_F(AvailabilityTest, ReportsASourceThatADeadDestinationHasFenced) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  world.get_network().set_partitioned("gateway1", "manager0", true);
  std::unique_ptr<Volume> source = std::exchange(volume, open_export("v", 1));
  ASSERT_TRUE(write_chunk(0, 2));
  volume = std::move(source);
  ASSERT_FALSE(write_chunk(0, 3));
  world.run_for(600ms);
  EXPECT_EQ(get_status().health(), "ok");
  get_gateway(1).crash(CrashKind::kKill);
  expect_unavailable("export_fenced", "has ended");
}

TEST_F(AvailabilityTest, ReportsAnIdleVolumeWhoseGroupCannotElect) {
  checker.reset();
  const std::vector<NodeHost*> voters = list_voters();
  world.get_network().set_partitioned(voters[1]->get_name(), voters[2]->get_name(), true);
  voters[0]->crash(CrashKind::kKill);
  expect_unavailable("no_primary", voters[0]->get_name() + " (down)");
  EXPECT_EQ(get_status().unavailable_group_count(), 1);
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "degraded");
}

TEST_F(AvailabilityTest, ReportsAnIdleVolumeWhoseGatewayReachesOneNode) {
  checker.reset();
  world.get_network().set_partitioned("gateway0", "node0", true);
  expect_never_unavailable(6s, /*is_writing=*/false);
  world.get_network().set_link_blocked("node1", "gateway0", true);
  expect_unavailable("network_partition", "gateway gateway0 cannot reach node");
  world.get_network().heal_partitions();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(AvailabilityTest, ReportsAnIdleVolumeWhoseNodesCannotReachEachOther) {
  checker.reset();
  world.get_network().set_partitioned("node0", "node1", true);
  world.get_network().set_partitioned("node0", "node2", true);
  expect_never_unavailable(6s, /*is_writing=*/false);
  world.get_network().set_link_blocked("node1", "node2", true);
  expect_unavailable("network_partition", "node node1 cannot reach node");
  world.get_network().heal_partitions();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(AvailabilityTest, ReportsAnIdleSourceThatADeadDestinationHasFenced) {
  checker.reset();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  expect_never_unavailable(6s, /*is_writing=*/false);
  volume.reset();
  get_gateway(1).crash(CrashKind::kPowerLoss);
  expect_unavailable("export_fenced", "destination gateway1 has taken over and is down");
  cluster.get_managers()[0]->crash(CrashKind::kKill);
  cluster.get_managers()[0]->start();
  expect_unavailable("export_fenced", "destination gateway1 has taken over and is down");
}

TEST_F(AvailabilityTest, DeadDestinationThatHasNotWrittenLeavesTheSourceAvailable) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  get_gateway(1).crash(CrashKind::kKill);
  expect_never_unavailable(6s, /*is_writing=*/true);
}

TEST_F(AvailabilityTest, ReportsAGatewayThatKeepsRestarting) {
  set_partitioned_from_nodes("gateway0", true);
  for (int count = 0; count < 20; ++count) {
    kill_gateway();
    get_gateway(0).start();
    world.run_for(1s);
  }
  ASSERT_EQ(get_status().unavailable_volume_count(), 1);
  EXPECT_EQ(get_status().unavailable_volumes(0).reason(), "gateway_restarting");
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(AvailabilityTest, GatewayThatOnlyTheNodesHearIsJudgedByItsRelayedReports) {
  world.get_network().set_partitioned("gateway0", "manager0", true);
  expect_never_unavailable(6s, /*is_writing=*/true);
  expect_never_unavailable(6s, /*is_writing=*/false);
  EXPECT_EQ(get_status().health(), "degraded");
  world.get_network().set_partitioned("gateway0", "node0", true);
  world.get_network().set_partitioned("gateway0", "node1", true);
  expect_unavailable("requests_stalled", "group");
}

TEST_F(AvailabilityTest, NodesThatOnlyTheManagerCannotHearStillFormAQuorum) {
  for (const char* name : {"node0", "node1"}) {
    world.get_network().set_partitioned(name, "manager0", true);
  }
  expect_never_unavailable(10s, /*is_writing=*/true);
  EXPECT_EQ(get_status().health(), "degraded");
  checker.reset();
  cluster.get_nodes()[0]->crash(CrashKind::kPowerLoss);
  cluster.get_nodes()[1]->crash(CrashKind::kPowerLoss);
  expect_unavailable("no_quorum", "node0");
}

TEST_F(AvailabilityTest, ReportsAGroupWithoutAQuorum) {
  cluster.get_nodes()[0]->crash(CrashKind::kKill);
  cluster.get_nodes()[1]->crash(CrashKind::kKill);
  expect_unavailable("no_quorum", "node0");
}

TEST_F(AvailabilityTest, ReportsAnIdleVolumeOnAFullNode) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'filler' size_bytes: 67108864 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'filler' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> filler = open_export("filler");
  std::optional<Result<>> result = Result<>{};
  for (uint64_t offset = 0; result->has_value(); offset += kChunkBytes) {
    result.reset();
    filler->write(offset, make_chunk(0, 1), [&](const Result<>& written) { result = written; });
    ASSERT_TRUE(world.run_until([&] { return result.has_value(); }));
  }
  EXPECT_THAT(result->error().message, testing::MatchesRegex("node_id=[1-3] of .* is full .data."));
  ASSERT_TRUE(execute_request("detach_volumes { names: 'filler' force: true }"));
  expect_unavailable("node_full", "refuses writes");
}

TEST_F(AvailabilityTest, OrdinaryFailoversAreNeverUnavailable) {
  for (const bool is_writing : {true, false}) {
    NodeHost& primary = *list_voters()[0];
    primary.crash(CrashKind::kPowerLoss);
    expect_never_unavailable(5s, is_writing);
    primary.start();
    expect_never_unavailable(5s, is_writing);
  }
  cluster.get_managers()[0]->crash(CrashKind::kPowerLoss);
  cluster.get_managers()[0]->start();
  expect_never_unavailable(5s, /*is_writing=*/true);
  kill_gateway();
  expect_never_unavailable(2s, /*is_writing=*/false);
  get_gateway(0).start();
  expect_never_unavailable(5s, /*is_writing=*/false);
}

TEST_F(AvailabilityTest, CheckerRejectsAStatusThatHidesTheVolume) {
  ViolationLog wrong_health;
  ViolationLog missing_name;
  const AvailabilityChecker health_checker(
      cluster, wrong_health, [](proto::ClusterStatus& status) { status.set_health("degraded"); });
  const AvailabilityChecker name_checker(cluster, missing_name, [](proto::ClusterStatus& status) {
    status.clear_unavailable_volumes();
  });
  world.run_for(15s);
  EXPECT_EQ(wrong_health.get_first(), std::nullopt);
  set_partitioned_from_nodes("gateway0", true);
  world.run_for(15s);
  EXPECT_THAT(wrong_health.get_first(), Optional(HasSubstr("volume v has not served")));
  EXPECT_THAT(missing_name.get_first(), Optional(HasSubstr("volume v has not served")));
}

}  // namespace
}  // namespace steadydisk::sim
