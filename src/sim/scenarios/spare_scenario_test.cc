#include <gmock/gmock.h>

#include "replication/member/hedge_policy.h"
#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"
#include "store/test_corruption.h"

namespace steadydisk::sim {
namespace {

class SpareScenarioTest : public ClusterFixture {
 protected:
  explicit SpareScenarioTest(size_t node_count = 5, uint64_t device_size = 32 << 20)
      : ClusterFixture(node_count, device_size) {}

  void create_volume() { ClusterFixture::SetUp(); }
  void SetUp() override {
    create_volume();
    voters = list_voters();
    spare = find_spare();
    ASSERT_NE(spare, nullptr);
  }

  static StoredReplica* find_member(NodeHost& node) {
    const auto replicas = node.get_store() != nullptr ? node.get_store()->list_replicas()
                                                      : std::vector<StoredReplica*>{};
    return replicas.empty() ? nullptr : replicas.front();
  }
  void expect_secured_write_to_survive_loss_of_primary() {
    voters = list_voters();
    ASSERT_TRUE(write_chunk(1, 1));
    ASSERT_TRUE(secure_write(*voters[0]));
    power_off_site();
    start_site(voters[0]);
    EXPECT_TRUE(verify_volume());
  }
  NodeHost* find_spare() {
    for (const auto& node : cluster.get_nodes()) {
      const StoredReplica* member = find_member(*node);
      if (member != nullptr && member->get_metadata().is_spare) {
        return node.get();
      }
    }
    return nullptr;
  }

  void stall_disk(NodeHost& node) {
    stalled_images_[&node] = node.get_disk().get_image();
    node.get_disk().set_hanging(true);
  }
  void resume_disk(NodeHost& node) {
    stalled_images_.erase(&node);
    node.get_disk().set_hanging(false);
  }
  // Afterwards only `durable_voter` and the spare have an acknowledged write to chunk 0 on disk.
  bool secure_write(NodeHost& durable_voter) {
    for (NodeHost* voter : voters) {
      if (voter != &durable_voter) {
        stall_disk(*voter);
      }
    }
    start_write(0, kSecuredSeed);
    return wait_for_requests(10ms);
  }
  // A stalled disk keeps nothing that it has received since its stall.
  void power_off(NodeHost& node) {
    node.crash(CrashKind::kPowerLoss);
    if (stalled_images_.contains(&node)) {
      node.get_disk().restore_image(stalled_images_.at(&node));
      resume_disk(node);
    }
  }
  void power_off_site() {
    volume.reset();
    for (const auto& node : cluster.get_nodes()) {
      power_off(*node);
    }
    for (Host* host : cluster.get_hosts()) {
      host->crash(CrashKind::kPowerLoss);
    }
  }
  void start_site(const NodeHost* missing_node = nullptr) {
    for (Host* host : cluster.get_hosts()) {
      if (host != missing_node) {
        host->start();
      }
    }
    volume = open_export("v");
  }
  // Returns an image that is older than the manager's record of the store.
  SimulatedDisk::Image save_old_image(NodeHost& node) {
    SimulatedDisk::Image image = node.get_disk().get_image();
    node.crash(CrashKind::kKill);
    node.start();
    world.run_for(5s);
    EXPECT_TRUE(write_chunk(1, 1));
    EXPECT_EQ(wait_until_healthy(), std::nullopt);
    return image;
  }

  static constexpr uint64_t kSecuredSeed = 2;
  std::vector<NodeHost*> voters;  // The primary first.
  NodeHost* spare = nullptr;

 private:
  std::map<NodeHost*, SimulatedDisk::Image> stalled_images_;
};

enum class Role : uint8_t { kDurableVoter, kStalledVoter, kSpare };
enum class Failure : uint8_t { kMissing, kEmptyDisk, kOldDisk, kCorruptWrite };

// The parameters are the index of the voter that stores the write, and one member's failure.
class SecuredWriteTest : public SpareScenarioTest,
                         public testing::WithParamInterface<std::tuple<int, Role, Failure>> {};

TEST_P(SecuredWriteTest, SurvivesASitePowerLossAndTheFailureOfOneMember) {
  const auto [durable_index, role, failure] = GetParam();
  NodeHost& durable_voter = *voters[durable_index];
  NodeHost& victim = role == Role::kSpare          ? *spare
                     : role == Role::kDurableVoter ? durable_voter
                                                   : *voters[1 - durable_index];
  const SimulatedDisk::Image image =
      failure == Failure::kOldDisk ? save_old_image(victim) : SimulatedDisk::Image{};
  ASSERT_TRUE(secure_write(durable_voter));
  power_off_site();
  if (failure == Failure::kCorruptWrite) {
    ASSERT_EQ(corrupt_test_data(victim.get_disk(), /*block=*/0, kSecuredSeed),
              role == Role::kStalledVoter ? 0 : 1);
  } else if (failure != Failure::kMissing) {
    victim.get_disk().restore_image(image);
  }
  start_site(failure == Failure::kMissing ? &victim : nullptr);
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(write_chunk(1, 3));
  victim.start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(
    Members, SecuredWriteTest,
    testing::Combine(testing::Range(0, 2),
                     testing::Values(Role::kDurableVoter, Role::kStalledVoter, Role::kSpare),
                     testing::Values(Failure::kMissing, Failure::kEmptyDisk, Failure::kOldDisk,
                                     Failure::kCorruptWrite)));

// The parameter is true if the spare's copy is corrupt and the primary is missing.
class DoubtfulSecuredWriteTest : public SpareScenarioTest,
                                 public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SpareScenarioTest::SetUp());
    ASSERT_TRUE(secure_write(*voters[0]));
    power_off_site();
    missing_node = GetParam() ? voters[0] : spare;
    NodeHost& corrupt_node = GetParam() ? *spare : *voters[0];
    ASSERT_EQ(corrupt_test_data(corrupt_node.get_disk(), /*block=*/0, kSecuredSeed), 1);
    start_site(missing_node);
    start_reads(*volume, acknowledged_seeds);
    world.run_for(90s);
    ASSERT_EQ(pending_count, 1);
  }

  NodeHost* missing_node = nullptr;
};

TEST_P(DoubtfulSecuredWriteTest, IsRepairedWhenTheReplacedMemberReturns) {
  missing_node->start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_P(DoubtfulSecuredWriteTest, NeverYieldsThePreviousDataIfTheOtherDiskIsLost) {
  missing_node->get_disk().wipe();
  missing_node->start();
  wait_for_requests();
  EXPECT_THAT(last_errors, testing::ElementsAre(ErrorCode::kCorruption));
  ASSERT_TRUE(write_chunk(0, 3));
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Copies, DoubtfulSecuredWriteTest, testing::Bool());

TEST_F(SpareScenarioTest, ReadsReturnTheWriteAfterTheLossOfThePrimaryThatStoredIt) {
  world.get_network().set_partitioned(voters[0]->get_name(), voters[2]->get_name(), true);
  ASSERT_TRUE(secure_write(*voters[0]));
  power_off(*voters[0]);
  voters[0]->get_disk().wipe();
  resume_disk(*voters[2]);  // It lacks the write, and is now the only voter that can read.
  start_reads(*volume, acknowledged_seeds);
  world.run_for(500ms);
  resume_disk(*voters[1]);
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(write_chunk(1, 3));
}

// The spare no longer has the first write, and the primary has its only intact copy.
TEST_F(SpareScenarioTest, VoterAdoptsTheSecuredWriteThatFollowsItsDoubtfulWrite) {
  stall_disk(*voters[2]);
  ASSERT_TRUE(write_chunk(1, 3));
  ASSERT_TRUE(secure_write(*voters[0]));
  power_off_site();
  ASSERT_EQ(corrupt_test_data(voters[1]->get_disk(), kChunkBlocks, /*seed=*/3), 1);
  voters[1]->get_disk().get_options().extra_read_delay = 5ms;  // Offers precede the substitute.
  start_site(voters[0]);
  start_reads(*volume, acknowledged_seeds);
  world.run_for(60s);
  EXPECT_EQ(pending_count, 1);
  voters[0]->start();
  EXPECT_TRUE(wait_for_requests());
}

// Only a hedged position tells the restarted primary and the third voter about the write.
TEST_F(SpareScenarioTest, VoterWithAnOldDiskRecordsTheSecuredWriteAgain) {
  const SimulatedDisk::Image image = save_old_image(*voters[1]);
  ASSERT_TRUE(secure_write(*voters[1]));
  const LogPosition position = find_member(*voters[1])->get_metadata().hedged_position;
  power_off(*voters[1]);
  voters[1]->get_disk().restore_image(image);
  voters[1]->start();
  world.run_for(2s);
  const ReplicaMetadata& metadata = find_member(*voters[1])->get_metadata();
  ASSERT_FALSE(metadata.restart);
  EXPECT_GE(metadata.hedged_position, position);
  power_off_site();
  start_site(spare);
  EXPECT_TRUE(verify_volume());
}

TEST_F(SpareScenarioTest, WritesStallWhileTwoVotersAreUnreachable) {
  SimulatedNetwork& network = world.get_network();
  const std::vector<std::function<void(NodeHost&, bool)>> faults = {
      [](NodeHost& node, bool is_active) { node.get_process().set_paused(is_active); },
      [](NodeHost& node, bool is_active) {
        is_active ? node.crash(CrashKind::kKill) : node.start();
      },
      [&](NodeHost& node, bool is_active) {  // It still receives the entries.
        for (const Host* host : cluster.get_hosts()) {
          network.set_link_blocked(node.get_name(), host->get_name(), is_active);
        }
      }};
  for (const auto& set_fault : faults) {
    voters = list_voters();
    set_fault(*voters[1], true);
    set_fault(*voters[2], true);
    start_write(0, acknowledged_seeds[0] + 1);
    EXPECT_FALSE(wait_for_requests(20s));
    ASSERT_EQ(pending_count, 1);
    set_fault(*voters[1], false);
    set_fault(*voters[2], false);
    EXPECT_TRUE(wait_for_requests());
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
}

TEST_F(SpareScenarioTest, WritesStallAtTheBacklogLimitWithOneVoterDeadAndAnotherStalled) {
  voters[2]->crash(CrashKind::kKill);
  stall_disk(*voters[1]);
  size_t write_count = 0;
  do {
    start_write(write_count % kChunkCount, 2 + write_count);
  } while (wait_for_requests(5s) && ++write_count <= HedgePolicy::kMinEntryCount);
  EXPECT_GT(write_count, 0);
  EXPECT_LE(write_count, HedgePolicy::kMinEntryCount);
  resume_disk(*voters[1]);
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(verify_volume());
}

// The parameter is the index of the voter that stores the writes.
class LongSecuredLogTest : public SpareScenarioTest, public testing::WithParamInterface<int> {
 protected:
  LongSecuredLogTest() : SpareScenarioTest(5, /*device_size=*/uint64_t{16} << 30) {}
};

TEST_P(LongSecuredLogTest, SurvivesASitePowerLossAndTheLossOfItsVoter) {
  NodeHost& durable_voter = *voters[GetParam()];
  ASSERT_TRUE(secure_write(durable_voter));
  for (uint32_t count = 0; count < 450; ++count) {
    start_write(count % kChunkCount, 3 + count);
    ASSERT_TRUE(wait_for_requests(10ms)) << "count=" << count;
  }
  power_off_site();
  const Duration start_time = world.get_elapsed_time();
  start_site(&durable_voter);
  EXPECT_TRUE(verify_volume());
  EXPECT_LT(world.get_elapsed_time() - start_time, 10s);
  EXPECT_TRUE(write_chunk(1, 2));
  durable_voter.start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Voters, LongSecuredLogTest, testing::Values(0, 1));

// An election needs two working devices, so the primary must stay where it is.
class HungPrimaryTest : public SpareScenarioTest {
 protected:
  // The credit for uncommitted data grows with the device.
  HungPrimaryTest() : SpareScenarioTest(5, /*device_size=*/uint64_t{4} << 30) {}

  void expect_writes_to_continue() {
    for (uint32_t count = 0; count < 60; ++count) {
      start_write(count % kChunkCount, 2 + count);
      ASSERT_TRUE(wait_for_requests(1s)) << "count=" << count;
      world.run_for(100ms);
    }
    std::ranges::for_each(voters, [&](NodeHost* voter) { resume_disk(*voter); });
    EXPECT_TRUE(verify_volume());
  }
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SpareScenarioTest::SetUp());
    stall_disk(*voters[0]);
  }
};

TEST_F(HungPrimaryTest, WritesContinueWhileABackupsDeviceHangsToo) {
  stall_disk(*voters[1]);
  expect_writes_to_continue();
}

TEST_F(HungPrimaryTest, WritesContinueWhileABackupIsDown) {
  voters[1]->crash(CrashKind::kKill);
  expect_writes_to_continue();
}

TEST_F(HungPrimaryTest, WritesContinueWhileASnapshotWaitsForItsCommit) {
  stall_disk(*voters[1]);
  proto::AdminRequest request;
  request.mutable_create_snapshots()->set_snapshot("s");
  cluster.send_admin_request(request, [](const auto&) {});
  expect_writes_to_continue();
}

TEST_F(HungPrimaryTest, WritesResumeInAGroupThatWasIdleWhenTheDevicesHung) {
  stall_disk(*voters[1]);
  for (NodeHost* node : {voters[0], voters[1]}) {
    // Stands in for the writes of the node's other groups.
    find_member(*node)->set_metadata(find_member(*node)->get_metadata());
  }
  world.run_for(3s);
  expect_writes_to_continue();
}

TEST_F(HungPrimaryTest, PrimaryMovesOnceTwoDevicesWork) {
  stall_disk(*voters[1]);
  start_write(0, 2);
  world.run_for(3s);
  resume_disk(*voters[1]);
  world.run_for(5s);
  EXPECT_NE(get_group().primary(), voters[0]->get_name());
  resume_disk(*voters[0]);
}

TEST_F(SpareScenarioTest, WritesStallWhileOnlyOneOfTheFourDevicesWorks) {
  stall_disk(*spare);
  ASSERT_FALSE(secure_write(*voters[0]) || wait_for_requests(20s));
  resume_disk(*voters[1]);
  EXPECT_TRUE(wait_for_requests());
}

// The parameter is true if the spare returns, and false if the missing voter does.
class MissingHoldersTest : public SpareScenarioTest, public testing::WithParamInterface<bool> {};

TEST_P(MissingHoldersTest, StatusNamesBothAndEitherEndsTheWait) {
  ASSERT_TRUE(secure_write(*voters[0]));
  power_off_site();
  for (Host* host : cluster.get_hosts()) {
    if (host != voters[0] && host != spare) {
      host->start();
    }
  }
  world.run_for(30s);
  EXPECT_THAT(get_status().causes(),
              testing::Contains(testing::HasSubstr(fmt::format(
                  "wait for one of {}, {}", voters[0]->get_name(), spare->get_name()))));
  start_site(GetParam() ? voters[0] : spare);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Holders, MissingHoldersTest, testing::Bool());

// The parameter is the index of the voter that restarts.
class SilentSpareTest : public SpareScenarioTest, public testing::WithParamInterface<int> {};

TEST_P(SilentSpareTest, VoterRestartsBesideThePrimaryAlone) {
  NodeHost& restarted_node = *voters[GetParam()];
  for (const auto& node : cluster.get_nodes()) {
    if (node.get() != voters[0] && node.get() != &restarted_node) {
      power_off(*node);
    }
  }
  world.run_for(6s);
  power_off(restarted_node);
  restarted_node.start();
  ASSERT_TRUE(write_chunk(0, 3));
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Voters, SilentSpareTest, testing::Values(1, 2));

// A backup confirms a hedge only once it has received each earlier entry.
TEST_F(SpareScenarioTest, SpareCoversTwoHungDevicesAfterASnapshotUpdate) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(secure_write(*voters[0]));
  world.run_for(1s);
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
  world.run_for(100ms);
  start_write(1, 2);
  EXPECT_TRUE(wait_for_requests(100ms));
}

// The parameter is true if padding takes 80% of the backups' metadata space.
class SpareMetadataTest : public SpareScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  SpareMetadataTest() : SpareScenarioTest(/*node_count=*/4, /*device_size=*/8 << 20) {}
};

TEST_P(SpareMetadataTest, SpareCoversTwoHungDevicesAfterTwoSnapshotUpdates) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'a' }"));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'b' }"));
  for (NodeHost* node : {voters[1], voters[2]}) {
    BlockStore& store = *node->get_store();
    const uint64_t padding_bytes =
        GetParam() ? store.get_statistics().metadata_limit_bytes / 5 * 4 : 0;
    store.set_node_metadata(store.get_node_metadata() + std::string(padding_bytes, '\0'));
  }
  world.run_for(1s);
  ASSERT_TRUE(write_chunk(0, 2));
  stall_disk(*voters[1]);
  stall_disk(*voters[2]);
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(execute_request(
        fmt::format("delete_snapshots {{ names {{ volume: 'v' snapshot: '{}' }} }}", name)));
    world.run_for(600ms);
  }
  // A leader has one update of a group in flight, so its successor sends the second.
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  ASSERT_TRUE(
      world.run_until([&] { return find_member(*voters[0])->get_log_tail().size() == 2; }, 20s));
  world.run_for(100ms);
  start_write(1, 2);
  const auto expect_reply = [&] { EXPECT_TRUE(wait_for_requests(5s)); };
  GetParam() ? run_expected_failure(expect_reply) : expect_reply();
  resume_disk(*voters[1]);
  EXPECT_TRUE(wait_for_requests());
}

INSTANTIATE_TEST_SUITE_P(Usages, SpareMetadataTest, testing::Bool());

TEST_F(SpareScenarioTest, NextAttachmentAndSnapshotContainASecuredWrite) {
  ASSERT_TRUE(secure_write(*voters[0]));
  std::ranges::for_each(voters, [&](NodeHost* voter) { power_off(*voter); });
  voters[1]->start();
  voters[2]->start();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
  volume = open_export("v", 1);
  EXPECT_TRUE(verify_volume());
  const Seeds snapshot_seeds = acknowledged_seeds;
  ASSERT_TRUE(write_chunk(0, 3));
  voters[0]->start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway1' }"));
  const auto snapshot = open_export("v@s", 1);
  start_reads(*snapshot, snapshot_seeds);
  EXPECT_TRUE(verify_volume());
}

TEST_F(SpareScenarioTest, DrainedSpareKeepsItsWriteUntilTwoVotersHaveIt) {
  ASSERT_TRUE(secure_write(*voters[0]));
  proto::AdminRequest request;
  request.mutable_change_nodes()->add_names(spare->get_name());
  request.mutable_change_nodes()->set_action(proto::ChangeNodes::DRAIN);
  cluster.send_admin_request(request, [](const auto&) {});
  world.run_for(5s);
  power_off_site();
  voters[0]->get_disk().wipe();
  start_site();
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(world.run_until([&] { return find_member(*spare) == nullptr; }, 90s));
}

TEST_F(SpareScenarioTest, EmptySpareLetsNoVoterElectWithoutTheMissingPrimary) {
  ASSERT_TRUE(secure_write(*voters[0]));
  power_off_site();
  spare->get_disk().wipe();
  start_site(voters[0]);
  EXPECT_FALSE(verify_volume());
  voters[0]->start();
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(SpareScenarioTest, OldSpareLetsNoVoterElectWithoutTheMissingPrimary) {
  const SimulatedDisk::Image image = save_old_image(*spare);
  ASSERT_TRUE(secure_write(*voters[0]));
  power_off_site();
  spare->get_disk().restore_image(image);
  start_site(voters[0]);
  EXPECT_FALSE(verify_volume());
  voters[0]->start();
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(SpareScenarioTest, ReplacementOfADeadSpareSecuresWrites) {
  spare->crash(CrashKind::kPowerLoss);
  world.run_for(90s);
  ASSERT_NE(find_spare(), nullptr);
  expect_secured_write_to_survive_loss_of_primary();
}

}  // namespace
}  // namespace steadydisk::sim
