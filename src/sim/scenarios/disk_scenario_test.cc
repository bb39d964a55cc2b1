#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The parameter is the index of the affected voter. Index 0 is the primary.
class ThreeNodeTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  ThreeNodeTest() : ClusterFixture(3) {}

  // Restarts the target_node from `image`, then shows that its copy can replace another voter's.
  void expect_recovery_from(const SimulatedDisk::Image& image) {
    const std::vector<NodeHost*> voters = list_voters();
    NodeHost& target_node = *voters[GetParam()];
    target_node.crash(CrashKind::kPowerLoss);
    target_node.get_disk().restore_image(image);
    target_node.start();
    EXPECT_TRUE(verify_volume());
    EXPECT_TRUE(write_chunk(0, 3));
    ASSERT_EQ(wait_until_healthy(), std::nullopt);

    voters[(GetParam() + 1) % 3]->crash(CrashKind::kPowerLoss);
    EXPECT_TRUE(write_chunk(1, 4));
    EXPECT_TRUE(verify_volume());
  }
};

TEST_P(ThreeNodeTest, ServesWithOneDeadNodeAndStallsWithTwo) {
  const std::vector<NodeHost*> voters = list_voters();
  voters[GetParam()]->crash(CrashKind::kPowerLoss);
  world.run_for(60s);
  EXPECT_TRUE(write_all_chunks(2));
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(get_status().health(), "degraded");

  voters[(GetParam() + 1) % 3]->crash(CrashKind::kPowerLoss);
  start_write(0, 3);
  EXPECT_FALSE(wait_for_requests(10s));
  EXPECT_EQ(get_status().health(), "unavailable");
  voters[GetParam()]->start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(verify_volume());
}

TEST_P(ThreeNodeTest, ReadmitsAnOldDisk) {
  const SimulatedDisk::Image old_image = list_voters()[GetParam()]->get_disk().get_image();
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(5s);
  expect_recovery_from(old_image);
}

TEST_P(ThreeNodeTest, ReadmitsAnEmptyDisk) { expect_recovery_from({}); }

TEST_P(ThreeNodeTest, OldDiskAndStaleVoterFormNoQuorum) {
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& rolled_back = *voters[GetParam()];
  NodeHost& stale = *voters[(GetParam() + 1) % 3];
  NodeHost& current = *voters[(GetParam() + 2) % 3];
  const SimulatedDisk::Image old_image = rolled_back.get_disk().get_image();
  stale.crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(5s);

  // The restart clears the gateway's watermark, so only the nodes can detect the rollback.
  volume.reset();
  for (Host* host : std::initializer_list<Host*>{&rolled_back, &current, &get_gateway(0)}) {
    host->crash(CrashKind::kPowerLoss);
  }
  rolled_back.get_disk().restore_image(old_image);
  rolled_back.start();
  stale.start();
  get_gateway(0).start();
  volume = open_export("v");
  start_reads(*volume, acknowledged_seeds);
  world.run_for(60s);
  EXPECT_EQ(pending_count, kChunkCount);

  current.start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Voters, ThreeNodeTest, testing::Values(0, 1, 2));

class CorruptionTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  CorruptionTest() : ClusterFixture(3, /*device_size=*/32 << 20, /*scrub_interval=*/10s) {}
};

TEST_P(CorruptionTest, CorruptLiveAndSnapshotBlocksAreNeverReturnedAndAreRepaired) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway0' }"));
  const Seeds snapshot_seeds = acknowledged_seeds;
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(1s);

  SimulatedDisk& disk = list_voters()[GetParam()]->get_disk();
  size_t corrupt_count = 0;
  for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
    const uint64_t word = *reinterpret_cast<const uint64_t*>(contents.data());
    const BlockRange block{static_cast<BlockNumber>(word % kBlocksPerExtent), 1};
    if (block.first % 8 == 0 &&
        std::ranges::equal(contents.get_bytes(), make_test_data(block, word >> 24).get_bytes())) {
      disk.corrupt_block(slot * kBlockSize);
      ++corrupt_count;
    }
  }
  ASSERT_EQ(corrupt_count, 2 * kBlocksPerExtent / 8);

  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_reads(*snapshot, snapshot_seeds);
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Voters, CorruptionTest, testing::Values(0, 1, 2));

class ScrubTest : public ClusterFixture {
 protected:
  ScrubTest() : ClusterFixture(3) {}
  uint64_t get_scrubbed_bytes() { return get_status().nodes(0).statistics().scrubbed_bytes(); }
};

TEST_F(ScrubTest, SmallStoreDoesNotSleepThroughTheInterval) {
  world.run_for(10s);
  const uint64_t initial_bytes = get_scrubbed_bytes();
  ASSERT_GT(initial_bytes, 0);
  world.run_for(70s);
  EXPECT_GT(get_scrubbed_bytes(), initial_bytes);
}

// The parameters are the index of the affected voter, and whether flushes fail or writes.
class DeviceErrorTest : public ClusterFixture,
                        public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  DeviceErrorTest() : ClusterFixture(4) {}
};

TEST_P(DeviceErrorTest, FailedCopyIsNotCountedIsReportedAndIsReplaced) {
  const auto [voter_index, is_flush] = GetParam();
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& target_node = *voters[voter_index];
  SimulatedDisk::Options& options = target_node.get_disk().get_options();
  (is_flush ? options.flush_error_probability : options.write_error_probability) = 1;

  voters[2]->get_disk().set_hanging(true);
  set_non_voter_disks_hanging(voters, true);
  start_write(0, 2);
  EXPECT_FALSE(wait_for_requests(400ms));
  set_non_voter_disks_hanging(voters, false);
  voters[2]->get_disk().set_hanging(false);
  EXPECT_TRUE(wait_for_requests());

  world.run_for(10s);
  EXPECT_THAT(get_status().causes(),
              testing::Contains(testing::HasSubstr(target_node.get_name() + " has failed")));
  EXPECT_THAT(list_voters(), testing::Not(testing::Contains(&target_node)));
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Errors, DeviceErrorTest,
                         testing::Combine(testing::Values(0, 1), testing::Bool()));

class FullClusterTest : public ClusterFixture {
 protected:
  FullClusterTest() : ClusterFixture(3, /*device_size=*/16 << 20) {}
};

TEST_F(FullClusterTest, ReadsTrimsFailsOverAndResumesWritesAfterADeletion) {
  uint64_t seed = 1;
  do {
    ASSERT_TRUE(execute_request(fmt::format("create_snapshots {{ snapshot: 's{}' }}", seed)));
  } while (write_all_chunks(++seed));
  ASSERT_THAT(last_errors, testing::ElementsAre(ErrorCode::kNoSpace));
  world.run_for(1s);
  EXPECT_FALSE(execute_request("create_snapshots { snapshot: 'refused' }"));

  list_voters().front()->crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(write_chunk(kChunkCount - 1, /*seed=*/0));
  EXPECT_TRUE(verify_volume());
  std::ranges::for_each(cluster.get_hosts(), &Host::start);

  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's1' }"));
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(write_chunk(0, ++seed));
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
