#include "sim/scenarios/copied_store_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

TEST_F(CopiedStoreTest, NoWriteIsAcknowledgedWhileAVoterAcceptsTheOriginal) {
  move_store_to_other_host();
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  replace_isolated_original();
  start_write(0, 3);
  EXPECT_FALSE(wait_for_requests(20s));
}

// A block-level image cannot be told from a disk that has moved.
TEST_F(CopiedStoreTest, OriginalOfAnImageServesNoOlderData) {
  move_store_to_other_host(kHostFileIdentity);
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  replace_isolated_original();
  ASSERT_TRUE(write_chunk(0, 3));
  leave_only_original_and_lagging_voter();
  run_expected_failure([&] { expect_no_older_data(); });
}

// The original commits a write after the copy is made, and its one backup never learns of the
// commit. That backup reaches the copy, and stops before it can win an election.
TEST_F(CopiedStoreTest, CopyDoesNotDropAWriteThatTheOriginalHasCommitted) {
  SimulatedNetwork& network = world.get_network();
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& original = *voters[0];
  NodeHost& holder = *voters[1];
  for (const Host* host : {&original, &holder}) {
    network.set_partitioned(host->get_name(), voters[2]->get_name(), true);
  }
  network.set_partitioned(original.get_name(), manager.get_name(), true);
  network.set_partitioned("other", holder.get_name(), true);
  copied_node_name = original.get_name();
  disk.restore_image(original.get_disk().get_image());
  ASSERT_TRUE(write_chunk(0, 2));
  original.crash(CrashKind::kPowerLoss);
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  start_other_process();
  world.run_for(5s);

  network.set_partitioned(holder.get_name(), manager.get_name(), true);
  network.set_partitioned("other", holder.get_name(), false);
  world.run_for(2s);
  holder.crash(CrashKind::kPowerLoss);
  get_gateway(0).start();
  world.run_for(10s);
  volume = open_export("v");
  start_read(*volume, 0, 2);
  EXPECT_FALSE(wait_for_requests(30s));
  EXPECT_TRUE(does_status_name_confirmation());
  network.heal_partitions();
  holder.start();
  EXPECT_TRUE(wait_for_requests());
}

// The removed voter could run, and form a quorum with the original.
TEST_F(CopiedStoreTest, ForcedRemovalOfAVoterGivesTheCopyNoVote) {
  move_store_to_other_host();
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  replace_isolated_original();
  EXPECT_FALSE(force_node_removal(lagging_voter));
  expect_write_to_wait_for_confirmation();
}

TEST_F(CopiedStoreTest, OriginalOfAnImageDoesNotRegainItsAddress) {
  move_store_to_other_host(kHostFileIdentity);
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

TEST_F(CopiedStoreTest, CopyWaitsAcrossRestartsAlthoughEveryVoterWasReachable) {
  copy_store_to_other_host();
  lagging_voter.crash(CrashKind::kPowerLoss);
  manager.crash(CrashKind::kKill);
  manager.start();
  start_other_process();
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

TEST_F(CopiedStoreTest, CopyAtTheSameAddressDoesNotVoteWithoutAManager) {
  move_store_to_other_host();
  manager.crash(CrashKind::kKill);
  start_other_process(kOtherFileIdentity + 1);
  world.run_for(30s);
  lagging_voter.crash(CrashKind::kPowerLoss);
  start_write(0, 2);
  EXPECT_FALSE(wait_for_requests(30s));
  manager.start();
  world.run_for(10s);
  expect_recovery_after_confirmation();
}

TEST_F(CopiedStoreTest, ConfirmationSurvivesACatalogRestore) {
  const auto backup = cluster.get_etcd().get_items();
  move_store_to_other_host();
  manager.crash(CrashKind::kKill);
  cluster.get_etcd().set_items(backup);
  manager.start();
  start_other_process();
  world.run_for(30s);
  lagging_voter.crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(CopiedStoreTest, ConfirmedCopyRestartsLikeAnyStore) {
  move_store_to_other_host();
  lagging_voter.crash(CrashKind::kPowerLoss);
  start_other_process();
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(CopiedStoreTest, WaitingCopyNeverReplacesItsOriginal) {
  disk.restore_image(first.get_disk().get_image());
  ASSERT_TRUE(write_all_chunks(2));
  start_other_process();
  expect_other_process_to_be_refused("another running process");

  first.crash(CrashKind::kKill);
  start_other_process();
  world.run_for(11min);
  EXPECT_NE(get_registered_address(), "other:7100");
  first.start();
  expect_other_process_to_be_refused("another running process");
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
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
  }

  NodeHost* silent_voter = nullptr;
  NodeHost* replacement = nullptr;
};

TEST_P(RetiredCopiedStoreTest, ConfirmationEndsTheWait) {
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

INSTANTIATE_TEST_SUITE_P(Clusters, RetiredCopiedStoreTest,
                         testing::Combine(testing::Values<size_t>(4, 5),
                                          testing::Values<size_t>(0, 1)));

class UnfinalizedCopyTest : public CopiedStoreTest {
 protected:
  void SetUp() override {
    create_old_catalog(kRelease02Version);
    CopiedStoreTest::SetUp();
  }
  void prepare_first_attachment() override {
    world.run_for(10s);
    image = first.get_disk().get_image();
    ASSERT_TRUE(execute_request("finalize_upgrade {}"));
  }

  SimulatedDisk::Image image;
};

TEST_F(UnfinalizedCopyTest, StoreThatNamesNoFileNeedsAManagerAfterTheFinalization) {
  world.run_for(5s);
  manager.crash(CrashKind::kKill);
  first.crash(CrashKind::kKill);
  first.get_disk().restore_image(image);
  first.start();
  world.run_for(10s);
  ASSERT_TRUE(write_chunk(0, 8));
  world.run_for(5s);

  lagging_voter.crash(CrashKind::kKill);
  start_write(0, 9);
  EXPECT_FALSE(wait_for_requests(30s));
  manager.start();
  lagging_voter.start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
