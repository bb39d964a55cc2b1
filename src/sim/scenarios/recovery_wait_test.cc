// The waits that README.md and "Limits of recovery" in docs/guarantees.md list. Each test then ends
// its wait as documented, which shows that nothing else has stalled the request.

#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"
#include "store/test_corruption.h"

namespace steadydisk::sim {
namespace {

class RecoveryWaitTest : public ClusterFixture {
 protected:
  explicit RecoveryWaitTest(size_t node_count = 4) : ClusterFixture(node_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    voters = list_voters();
    for (const auto& node : cluster.get_nodes()) {
      spare = node->get_name() == get_group().spare() ? node.get() : spare;
    }
  }
  void power_off_site() {
    volume.reset();
    for (Host* host : cluster.get_hosts()) {
      host->crash(CrashKind::kPowerLoss);
    }
  }
  void start_site(const std::vector<Host*>& silent_hosts) {
    for (Host* host : cluster.get_hosts()) {
      if (std::ranges::count(silent_hosts, host) == 0) {
        host->start();
      }
    }
    volume = open_export("v");
  }
  // The read of `chunk` should not need `awaited_host`.
  void expect_read_without(Host& awaited_host, uint32_t chunk = 1) {
    start_read(*volume, chunk, acknowledged_seeds[chunk]);
    wait_for_requests(60s);
    run_expected_failure([&] { EXPECT_EQ(pending_count, 0); });
    awaited_host.start();
    EXPECT_TRUE(wait_for_requests());
  }

  ManagerHost& manager = *cluster.get_managers().front();
  std::vector<NodeHost*> voters;  // The primary first.
  NodeHost* spare = nullptr;
};

TEST_F(RecoveryWaitTest, VoterRestartsWithoutAManagerAndAnotherVoter) {
  for (Host* host : std::array<Host*, 3>{&manager, voters[2], voters[1]}) {
    host->crash(CrashKind::kKill);
  }
  voters[1]->start();
  expect_read_without(manager);
}

TEST_F(RecoveryWaitTest, VotersRestartWithoutAManagerAndTheSpare) {
  ASSERT_NE(spare, nullptr);
  power_off_site();
  start_site({&manager, spare});
  expect_read_without(*spare);
}

TEST_F(RecoveryWaitTest, VotersRestartWithoutTheThirdVoterAndTheSpare) {
  ASSERT_NE(spare, nullptr);
  power_off_site();
  start_site({voters[0], spare});
  expect_read_without(*spare);
}

TEST_F(RecoveryWaitTest, VotersRestartWithoutTheThirdVoterAndWithAnEmptySpare) {
  ASSERT_NE(spare, nullptr);
  power_off_site();
  spare->get_disk().wipe();
  start_site({voters[0]});
  expect_read_without(*voters[0]);
}

TEST_F(RecoveryWaitTest, VotersRestartWithoutTheThirdVoterAndWithAnOldSpare) {
  ASSERT_NE(spare, nullptr);
  // The restart makes the image older than the manager's record of the store.
  const SimulatedDisk::Image old_image = spare->get_disk().get_image();
  spare->crash(CrashKind::kKill);
  spare->start();
  world.run_for(5s);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  power_off_site();
  spare->get_disk().restore_image(old_image);
  start_site({voters[0]});
  expect_read_without(*voters[0]);
}

// "v" and "peer" form a consistency group, and "peer" is detached while their gateway is down.
class DetachedPeerTest : public RecoveryWaitTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryWaitTest::SetUp());
    for (const char* request :
         {"create_volumes { names: 'peer' size_bytes: 4194304 }",
          "set_consistency_group { names: 'v' names: 'peer' consistency_group: 'group' }",
          "attach_volumes { names: 'peer' gateway: 'gateway0' }"}) {
      ASSERT_NO_FATAL_FAILURE(require_success(request));
    }
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    require_success("detach_volumes { names: 'peer' force: true }");
  }
  void require_success(const char* request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    ASSERT_TRUE(reply) << request << ": " << reply.error().message;
    world.run_for(2s);
  }
  void restart_gateway_without_manager() {
    manager.crash(CrashKind::kKill);
    start_site({&manager});
  }
};

TEST_F(DetachedPeerTest, GatewayRestartsWithoutAManager) {
  restart_gateway_without_manager();
  EXPECT_TRUE(verify_volume());
}

// The parameter is the time in ms from the end of the peer's session to a stall of the nodes'
// links.
class DroppedPeerTest : public DetachedPeerTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delays, DroppedPeerTest, testing::Range(100, 240, 40));

TEST_P(DroppedPeerTest, GatewaySurvivesALateReplyToItsQueryOfTheEpochs) {
  world.get_network().set_partitioned("gateway0", "manager0", true);
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_host_delay(node->get_name(), 20ms);
  }
  start_site({&manager});
  // This client keeps the peer's session, and so its query, alive after the removal.
  const std::unique_ptr<Volume> peer = open_export("peer");
  bool has_ended = false;
  peer->read(0, kBlockSize, [&](const auto& result) { has_ended = !result; });
  ASSERT_TRUE(world.run_until([&] { return has_ended; }, 10s));
  world.run_for(GetParam() * 1ms);
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_link_blocked(node->get_name(), "gateway0", true);
  }
  world.run_for(200ms);
  world.get_network().set_partitioned("gateway0", "manager0", false);
  world.run_for(3s);
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_TRUE(verify_volume());
}

TEST_F(DetachedPeerTest, GatewayRestartsWithoutAManagerAfterThePeersDeletion) {
  ASSERT_NO_FATAL_FAILURE(require_success("delete_volumes { names: 'peer' }"));
  restart_gateway_without_manager();
  expect_read_without(manager);
}

TEST_F(DetachedPeerTest, GatewayRestartsWithoutAManagerAfterThePeersSnapshot) {
  // Within the group, the snapshot would raise the epoch of "v" too.
  ASSERT_NO_FATAL_FAILURE(require_success("set_consistency_group { names: 'peer' }"));
  ASSERT_NO_FATAL_FAILURE(
      require_success("create_snapshots { names { volume: 'peer' snapshot: 's' } }"));
  restart_gateway_without_manager();
  expect_read_without(manager);
}

// Only voters[1] has stored an unanswered write to chunk 0, and that copy is corrupt after a power
// loss of all hosts.
class CorruptWriteWaitTest : public RecoveryWaitTest {
 protected:
  CorruptWriteWaitTest() : RecoveryWaitTest(3) {}

  void corrupt_unanswered_write() {
    const SimulatedDisk::Image primary_image = voters[0]->get_disk().get_image();
    voters[0]->get_disk().set_hanging(true);
    voters[2]->crash(CrashKind::kPowerLoss);
    volume->write(0, make_chunk(0, 2), [](const Result<>&) { ADD_FAILURE(); });
    world.run_for(2ms);
    power_off_site();
    voters[0]->get_disk().restore_image(primary_image);
    voters[0]->get_disk().set_hanging(false);
    ASSERT_EQ(corrupt_test_data(voters[1]->get_disk(), /*block=*/0, /*seed=*/2), 1);
  }
};

TEST_F(CorruptWriteWaitTest, BlocksOfTheWriteAreReadWithoutTheSilentVoter) {
  ASSERT_NO_FATAL_FAILURE(corrupt_unanswered_write());
  start_site({voters[0]});
  ASSERT_TRUE(write_chunk(1, 3));
  expect_read_without(*voters[0], /*chunk=*/0);
}

TEST_F(CorruptWriteWaitTest, OtherBlocksAreReadWithoutAManager) {
  ASSERT_NO_FATAL_FAILURE(corrupt_unanswered_write());
  start_site({&manager});
  expect_read_without(manager);
}

TEST_F(CorruptWriteWaitTest, OtherBlocksAreReadAfterTwoCorruptWritesToOneBlock) {
  voters[2]->crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(write_chunk(0, 3));
  ASSERT_NO_FATAL_FAILURE(corrupt_unanswered_write());
  ASSERT_EQ(corrupt_test_data(voters[1]->get_disk(), /*block=*/0, /*seed=*/3), 1);
  start_site({voters[0]});
  start_read(*volume, 1, acknowledged_seeds[1]);
  EXPECT_TRUE(wait_for_requests(60s));
  voters[0]->start();
  start_read(*volume, 0, /*seed=*/3);
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(CorruptWriteWaitTest, SavedBlocksAreReadAfterTheLossOfAVotersDisk) {
  ASSERT_NO_FATAL_FAILURE(corrupt_unanswered_write());
  voters[0]->get_disk().wipe();
  start_site({});
  ASSERT_TRUE(write_chunk(1, 3));
  start_read(*volume, 0, /*seed=*/1);
  const bool has_succeeded = wait_for_requests();
  EXPECT_EQ(pending_count, 0);
  run_expected_failure([&] { EXPECT_TRUE(has_succeeded); });
}

}  // namespace
}  // namespace steadydisk::sim
