// A gateway or member that has not learned of a copied store still reaches the original.

#include "sim/scenarios/copied_store_fixture.h"

namespace steadydisk::sim {
namespace {

class UninformedPeerTest : public CopiedStoreTest {
 protected:
  using CopiedStoreTest::CopiedStoreTest;

  void set_partitioned(const Host& host, const Host& other_host, bool is_partitioned = true) {
    world.get_network().set_partitioned(host.get_name(), other_host.get_name(), is_partitioned);
  }
  void isolate_node(const NodeHost& host) {
    for (const auto& peer : cluster.get_nodes()) {
      set_partitioned(host, *peer, peer.get() != &host);
    }
    set_partitioned(host, manager);
    set_partitioned(host, get_gateway(0));
    world.get_network().set_partitioned(host.get_name(), "other", true);
  }
  NodeHost& find_node(const std::string& name) {
    return **std::ranges::find(cluster.get_nodes(), name,
                               [](const auto& host) { return host->get_name(); });
  }
};

TEST_F(UninformedPeerTest, FencedGatewayReadsNoOlderDataFromTheOriginalOfAnImage) {
  move_store_to_other_host(kHostFileIdentity);
  set_partitioned(get_gateway(0), manager);
  replace_isolated_original();
  ASSERT_EQ(get_status().degraded_group_count(), 0);
  set_partitioned(get_gateway(0), current_voter);
  isolate_host(lagging_voter.get_name());
  set_partitioned(get_gateway(1), lagging_voter);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
  const std::unique_ptr<Volume> fenced_volume = std::exchange(volume, open_export("v", 1));
  ASSERT_TRUE(write_chunk(0, 3));

  world.get_network().set_partitioned("gateway0", "other", false);
  set_partitioned(get_gateway(0), lagging_voter, false);
  start_read(*fenced_volume, 0, 3);
  EXPECT_FALSE(wait_for_requests(30s));
  set_partitioned(get_gateway(0), current_voter, false);
  wait_for_requests();
  EXPECT_THAT(last_errors, testing::ElementsAre(ErrorCode::kFenced));
}

TEST_F(UninformedPeerTest, GatewayReadsFromTheOtherVoters) {
  move_store_to_other_host(kHostFileIdentity);
  set_partitioned(get_gateway(0), manager);
  replace_isolated_original();
  world.get_network().set_partitioned("gateway0", "other", false);
  EXPECT_TRUE(verify_volume());
}

// The gateway's address of the node still works, as with a second name for its host.
TEST_F(UninformedPeerTest, GatewayReadsFromANodeThatAdvertisesAnotherAddress) {
  move_store_to_other_host();
  set_partitioned(get_gateway(0), manager);
  advertised_address = "alias:7100";
  start_other_process();
  world.run_for(5s);
  lagging_voter.crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(verify_volume());
}

TEST_F(UninformedPeerTest, ReadsDoNotWaitForTheHedgeBesideAnUninformedVoter) {
  set_partitioned(lagging_voter, manager);
  move_store_to_other_host(kHostFileIdentity);
  // The gateway then prefers the two voters that disagree.
  world.get_network().set_host_delay(current_voter.get_name(), 200us);
  const Instant start_time = process.get_time();
  for (int count = 0; count < 1000; ++count) {
    start_read(*volume, 0, 1);
    ASSERT_TRUE(wait_for_requests());
  }
  EXPECT_LT(process.get_time() - start_time, 2s);
}

TEST_F(UninformedPeerTest, GatewayReadsFromAMovedStoreOnceItHasTheAddress) {
  ASSERT_TRUE(verify_volume());
  set_partitioned(get_gateway(0), manager);
  move_store_to_other_host();
  ASSERT_TRUE(verify_volume());
  lagging_voter.crash(CrashKind::kPowerLoss);
  set_partitioned(get_gateway(0), manager, false);
  EXPECT_TRUE(verify_volume());
}

// A restored catalog would give the lagging voter the original's address again.
TEST_F(UninformedPeerTest, NoWriteOmitsBothTheOriginalAndAVoterThatHasHeardTheManager) {
  move_store_to_other_host();
  set_partitioned(get_gateway(0), manager);
  replace_isolated_original();
  isolate_host(lagging_voter.get_name());
  expect_write_to_wait_for_confirmation();
}

class UninformedMemberTest : public UninformedPeerTest {
 protected:
  UninformedMemberTest() : UninformedPeerTest(4) {}

  // Only the primary and the spare's original store the write. The voters then lose power, and the
  // primary stays down.
  void secure_write_on_original_spare() {
    const std::vector<NodeHost*> voters = list_voters();
    NodeHost& original = find_node(get_group().spare());
    primary = voters[0];
    copied_node_name = original.get_name();
    disk.restore_image(original.get_disk().get_image());
    set_partitioned(original, manager);
    voters[1]->get_disk().set_hanging(true);
    voters[2]->get_disk().set_hanging(true);
    ASSERT_TRUE(write_chunk(0, 2));
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    isolate_node(original);
    for (NodeHost* voter : voters) {
      voter->crash(CrashKind::kPowerLoss);
      voter->get_disk().set_hanging(false);
    }
    voters[1]->start();
    voters[2]->start();
    start_other_process();
    get_gateway(0).start();
    world.run_for(10s);
    volume = open_export("v");
  }

  NodeHost* primary = nullptr;
};

TEST_F(UninformedMemberTest, CopiedSpareDoesNotDenyAWriteOfItsOriginal) {
  ASSERT_NO_FATAL_FAILURE(secure_write_on_original_spare());
  start_read(*volume, 0, 2);
  EXPECT_FALSE(wait_for_requests(30s));
  EXPECT_TRUE(does_status_name_confirmation());
  primary->start();
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(UninformedMemberTest, ConfirmedMoveEndsTheWaitBesideACopiedSpare) {
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& original = find_node(get_group().spare());
  for (const auto& host : cluster.get_nodes()) {
    host->crash(CrashKind::kPowerLoss);
  }
  voters[1]->start();
  voters[2]->start();
  start_copy_of(original);
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

// The replacement is created before the copy starts, and hears no manager afterwards. With the
// copy's vote, it would become a voter that accepts the original.
TEST_F(UninformedMemberTest, CopyCommitsNoChangeOfMembership) {
  SimulatedNetwork& network = world.get_network();
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& original = *voters[0];
  NodeHost& replacement = find_node(get_group().spare());
  // The manager's change of membership waits until the copy completes a quorum.
  set_partitioned(*voters[1], *voters[2]);
  set_partitioned(original, *voters[1]);
  set_partitioned(original, *voters[2]);
  network.set_link_blocked(manager.get_name(), original.get_name(), true);
  ASSERT_TRUE(execute_request(
      fmt::format("change_nodes {{ names: '{}' action: DRAIN }}", voters[2]->get_name())));
  ASSERT_TRUE(
      world.run_until([&] { return replacement.get_store()->list_replicas().size() > 1; }, 5s));
  // The manager would otherwise reinstate this member in place of the silent original.
  set_partitioned(*voters[2], manager);
  world.run_for(200ms);
  network.set_link_blocked(manager.get_name(), replacement.get_name(), true);
  set_partitioned(get_gateway(0), manager);
  start_copy_of(original);
  network.reset_connections(original.get_name());
  isolate_node(original);
  while (get_registered_address() != "other:7100" && !does_status_name_confirmation() &&
         !exit_error) {
    world.run_for(10ms);
  }
  set_partitioned(*voters[2], manager, false);
  world.run_for(300ms);
  manager.crash(CrashKind::kKill);
  start_write(0, 2);
  EXPECT_FALSE(wait_for_requests(60s));
}

}  // namespace
}  // namespace steadydisk::sim
