#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class GatewayScenarioTest : public ClusterFixture {
 protected:
  GatewayScenarioTest() : ClusterFixture(3) {}

  void restart_gateway() {
    volume.reset();
    pending_count = 0;
    get_gateway(0).crash(CrashKind::kKill);
    get_gateway(0).start();
  }
};

TEST_F(GatewayScenarioTest, FencedGatewayChangesNothingHoweverOftenItRestarts) {
  SimulatedNetwork& network = world.get_network();
  for (const Host* host : cluster.get_hosts()) {
    network.set_link_blocked("gateway0", host->get_name(), true);
  }
  start_write(0, 2);
  world.run_for(1ms);
  get_gateway(0).get_process().set_paused(true);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));

  // Without the manager, the old gateway keeps its cached grant.
  network.heal_partitions();
  network.set_partitioned("gateway0", "manager0", true);
  const std::string old_state = get_gateway(0).get_state_file().load().value();
  get_gateway(0).get_process().set_paused(false);
  for (uint32_t restart_count = 1; restart_count <= 4; ++restart_count) {
    EXPECT_FALSE(wait_for_requests());
    EXPECT_THAT(last_errors, testing::ElementsAre(ErrorCode::kFenced));
    get_gateway(0).get_state_file().set_contents(old_state);
    restart_gateway();
    volume = open_export("v");
    start_write(restart_count, 2);
  }
  EXPECT_FALSE(wait_for_requests());

  volume = open_export("v", 1);
  EXPECT_THAT(acknowledged_seeds, testing::Each(1));
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(write_chunk(0, 3));
}

TEST_F(GatewayScenarioTest, RepeatedGatewayFenceSucceedsOnlyOnceTheGroupsHaveCommittedIt) {
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned(node->get_name(), "manager0", true);
  }
  world.get_network().set_partitioned("gateway0", "manager0", true);
  for (const uint64_t seed : {2, 3}) {
    EXPECT_FALSE(execute_request("fence_gateway { name: 'gateway0' }"));
    ASSERT_TRUE(write_chunk(0, seed));
  }
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned(node->get_name(), "manager0", false);
  }
  EXPECT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  EXPECT_FALSE(write_chunk(0, 4));
}

TEST_F(GatewayScenarioTest, GatewayThatIsDownAffectsHealthOnlyIfItHasVolumes) {
  get_gateway(1).crash(CrashKind::kKill);
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "ok");
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "unavailable");
}

TEST_F(GatewayScenarioTest, KillUnderLoadKeepsEveryAcknowledgedWrite) {
  for (uint64_t seed = 2; seed < 10; ++seed) {
    for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
      start_write(chunk, seed);
    }
    ASSERT_TRUE(world.run_until([&] { return pending_count <= kChunkCount - 4 * seed; }));
    ASSERT_GT(pending_count, 0);
    restart_gateway();
    volume = open_export("v");
    for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
      if (acknowledged_seeds[chunk] == seed) {
        start_read(*volume, chunk, seed);
      } else {
        start_write(chunk, 100 + seed);
      }
    }
    ASSERT_TRUE(wait_for_requests());
    // A write of the killed gateway must not overtake one of its successor.
    world.run_for(1s);
    ASSERT_TRUE(verify_volume());
  }
}

TEST_F(GatewayScenarioTest, RepeatedSnapshotRequestIncludesWritesSinceThePendingOne) {
  // The group takes the snapshot, but the manager never receives the reply.
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'first' }"));
  const StoredReplica& replica = *list_voters().front()->get_store()->list_replicas().front();
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_link_blocked(node->get_name(), "manager0", true);
  }
  proto::AdminRequest request;
  request.mutable_create_snapshots()->set_snapshot("s");
  cluster.send_admin_request(request, [](const Result<proto::AdminReply>&) {});
  ASSERT_TRUE(
      world.run_until([&] { return replica.get_applied_state().find_snapshot(2).has_value(); }));
  ASSERT_TRUE(write_chunk(0, 2));

  world.schedule_event(100ms, [this] { world.get_network().heal_partitions(); });
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_reads(*snapshot, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests());
}

}  // namespace
}  // namespace steadydisk::sim
