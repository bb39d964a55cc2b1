#include <gmock/gmock.h>

#include "sim/cluster/random_choice.h"
#include "sim/scenarios/cluster_fixture.h"
#include "store/test_corruption.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// The version of one block in the volume and in its snapshot "s" has seed 2. It is intact only on
// a node that is down, and corrupt on another. The third voter holds the older version of seed 1.
class LostBlockTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kChunk = 3;
  static constexpr BlockNumber kBlock = kChunk * kChunkBlocks + 5;

  LostBlockTest() : ClusterFixture(5) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    const std::vector<NodeHost*> voters = list_voters();
    corrupt_node = voters[0];
    intact_node = voters[1];
    // Hanging the spare nodes' disks keeps a replacement from receiving a third copy.
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().set_hanging(node.get() != corrupt_node && node.get() != intact_node);
    }
    voters[2]->crash(CrashKind::kPowerLoss);
    ASSERT_TRUE(write_all_chunks(2));
    ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
    world.run_for(2s);
    intact_node->crash(CrashKind::kPowerLoss);
    ASSERT_EQ(corrupt_test_data(corrupt_node->get_disk(), kBlock, 2), 1);
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().set_hanging(false);
    }
    voters[2]->start();
    world.run_for(30s);
  }

  Result<proto::AdminReply> remove_node(const NodeHost& node, bool is_forced) {
    return execute_request(fmt::format("change_nodes {{ names: '{}' action: REMOVE force: {} }}",
                                       node.get_name(), is_forced));
  }
  void declare_disk_lost() {
    ASSERT_TRUE(remove_node(*intact_node, /*is_forced=*/true));
    world.run_for(20s);
  }
  proto::VolumeInfo get_volume(const std::string& name) {
    return execute_request("list_volumes { name: '" + name + "' }").value().volumes(0);
  }
  void start_revert() {
    volume.reset();
    ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
    ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
    world.run_for(20s);
  }
  void attach_volume(const std::string& name) {
    ASSERT_FALSE(get_volume(name).has_copy());
    ASSERT_TRUE(execute_request("attach_volumes { names: '" + name + "' gateway: 'gateway0' }"));
    volume = open_export(name);
  }
  std::string get_causes() { return fmt::format("{}", fmt::join(get_status().causes(), "; ")); }

  void expect_only_block_fails(Volume& source) {
    Seeds seeds;
    seeds.fill(2);
    start_reads(source, seeds);
    wait_for_requests();
    EXPECT_EQ(pending_count, 0);
    EXPECT_THAT(last_errors, ElementsAre(ErrorCode::kCorruption));
    for (const BlockNumber block : {kBlock - 1, kBlock, kBlock + 1}) {
      std::optional<bool> is_read;
      source.read(uint64_t{block} * kBlockSize, kBlockSize,
                  [&](const auto& buffers) { is_read = buffers.has_value(); });
      ASSERT_TRUE(world.run_until([&] { return is_read.has_value(); }, 60s));
      EXPECT_EQ(is_read, block != kBlock) << "block=" << block;
    }
  }

  NodeHost* corrupt_node = nullptr;
  NodeHost* intact_node = nullptr;
};

TEST_F(LostBlockTest, IntactVersionsSurviveTheLossOfTheirOnlySource) {
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  corrupt_node->crash(CrashKind::kPowerLoss);
  for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
    if (chunk != kChunk) {
      start_read(*volume, chunk, 2);
    }
  }
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(LostBlockTest, ReadWaitsForTheSilentCopyWhichThenRepairsEveryMember) {
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.causes(),
              Contains(HasSubstr(fmt::format("offsets {}, are corrupt and wait for {}",
                                             kBlock * kBlockSize, intact_node->get_name()))));
  EXPECT_FALSE(remove_node(*intact_node, /*is_forced=*/false));
  for (NodeHost* voter : list_voters()) {
    voter->crash(CrashKind::kPowerLoss);
    voter->start();
  }
  start_read(*volume, kChunk, 2);
  world.run_for(60s);
  EXPECT_EQ(pending_count, 1);

  intact_node->start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(LostBlockTest, LostBlockFailsOnEveryMemberUntilItIsOverwritten) {
  declare_disk_lost();
  expect_only_block_fails(*volume);
  EXPECT_THAT(get_causes(), HasSubstr(fmt::format("1 blocks of volume v or its snapshots, first "
                                                  "at byte offsets {}, have no intact copy",
                                                  kBlock * kBlockSize)));

  // The next member copies placeholders, and its log lists a member that has been deleted.
  ASSERT_TRUE(execute_request(
      fmt::format("change_nodes {{ names: '{}' action: DRAIN }}", corrupt_node->get_name())));
  world.run_for(30s);
  corrupt_node->crash(CrashKind::kKill);
  ASSERT_TRUE(remove_node(*corrupt_node, /*is_forced=*/false));
  for (NodeHost* voter : list_voters()) {
    voter->crash(CrashKind::kPowerLoss);
    voter->start();
  }
  expect_only_block_fails(*volume);
  const proto::ClusterStatus status = get_status();
  for (const proto::NodeInfo& node : status.nodes()) {
    EXPECT_EQ(node.statistics().corrupt_block_count(), 0) << node.name();
  }

  ASSERT_TRUE(write_chunk(kChunk, 3));
  EXPECT_TRUE(verify_volume());
  expect_only_block_fails(*open_export("v@s"));
  world.run_for(1s);
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
  world.run_for(10s);
  EXPECT_EQ(get_status().health(), "ok") << get_causes();
}

TEST_F(LostBlockTest, ReplacementOfADeadVoterAdoptsTheLoss) {
  declare_disk_lost();
  expect_only_block_fails(*volume);
  list_voters().front()->crash(CrashKind::kPowerLoss);
  world.run_for(30s);
  EXPECT_THAT(get_causes(), HasSubstr("have no intact copy"));
  expect_only_block_fails(*volume);
}

TEST_F(LostBlockTest, LossOutlastsARestartOfAllVotersButADeadOne) {
  declare_disk_lost();
  expect_only_block_fails(*volume);
  const std::vector<NodeHost*> voters = list_voters();
  for (NodeHost* node : voters) {
    node->crash(CrashKind::kPowerLoss);
  }
  voters[1]->start();
  voters[2]->start();
  world.run_for(30s);
  EXPECT_THAT(get_causes(), HasSubstr("have no intact copy"));
  expect_only_block_fails(*volume);
}

TEST_F(LostBlockTest, CloneWaitsForTheSilentCopyAndThenInheritsTheLoss) {
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'c' origin { volume: 'v' snapshot: 's' } }"));
  world.run_for(20s);
  EXPECT_THAT(get_volume("c").copy().stall_cause(), HasSubstr(intact_node->get_name()));

  declare_disk_lost();
  attach_volume("c");
  expect_only_block_fails(*volume);
  EXPECT_THAT(get_causes(), HasSubstr("1 blocks of volume c"));
  acknowledged_seeds.fill(2);
  ASSERT_TRUE(write_chunk(kChunk, 3));
  EXPECT_TRUE(verify_volume());
}

TEST_F(LostBlockTest, CopyingCloneDoesNotReadAnOverwrittenBlockFromItsOrigin) {
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'c' origin { volume: 'v' snapshot: 's' } }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'c' gateway: 'gateway0' }"));
  volume = open_export("c");
  bool is_written = false;
  volume->write(
      uint64_t{kBlock} * kBlockSize,
      make_chunk(kChunk, 2).get_slice(size_t{kBlock % kChunkBlocks} * kBlockSize, kBlockSize),
      [&](const Result<>& result) { is_written = result.has_value(); });
  ASSERT_TRUE(world.run_until([&] { return is_written; }, 60s));
  ASSERT_TRUE(get_volume("c").has_copy());

  acknowledged_seeds.fill(2);
  EXPECT_TRUE(verify_volume());
}

TEST_F(LostBlockTest, RevertWaitsForTheSilentCopyAndThenRestoresTheLoss) {
  ASSERT_TRUE(write_all_chunks(3));
  start_revert();
  EXPECT_THAT(get_volume("v").copy().stall_cause(), HasSubstr(intact_node->get_name()));

  declare_disk_lost();
  attach_volume("v");
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
  for (NodeHost* voter : list_voters()) {
    voter->crash(CrashKind::kPowerLoss);
    voter->start();
  }
  world.run_for(20s);
  EXPECT_THAT(get_causes(), HasSubstr("1 blocks of volume v"));
  expect_only_block_fails(*volume);

  acknowledged_seeds.fill(2);
  ASSERT_TRUE(write_chunk(kChunk, 4));
  EXPECT_TRUE(verify_volume());
  world.run_for(10s);
  EXPECT_EQ(get_status().health(), "ok") << get_causes();
}

TEST_F(LostBlockTest, RevertRestoresTheDataOnceTheSilentCopyReturns) {
  ASSERT_TRUE(write_all_chunks(3));
  start_revert();
  intact_node->start();
  world.run_for(20s);
  attach_volume("v");
  acknowledged_seeds.fill(2);
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(LostBlockTest, ForcedRemovalRefusesANodeThatIsUpOrThatAGroupNeeds) {
  const std::vector<NodeHost*> voters = list_voters();
  EXPECT_FALSE(remove_node(*voters[0], /*is_forced=*/true));
  voters[0]->crash(CrashKind::kPowerLoss);
  voters[1]->crash(CrashKind::kPowerLoss);
  world.run_for(10s);
  const Result<proto::AdminReply> reply = remove_node(*voters[0], /*is_forced=*/true);
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("salvage"));
}

// The parameter seeds the faults. Odd seeds lose the intact copy for good.
class LostBlockFaultTest : public LostBlockTest, public testing::WithParamInterface<int> {
 protected:
  // Restarts and partitions the hosts other than `intact_node`.
  void inject_random_faults() {
    std::vector<Host*> hosts = cluster.get_hosts();
    std::erase(hosts, intact_node);
    std::erase(hosts, &get_gateway(0));
    for (int count = 0; count < 25; ++count) {
      Host& host = *draw_element(random_, hosts);
      const Duration duration = draw_log_uniform(random_, 1ms, 5s);
      if (random_.draw_chance(0.5)) {
        host.crash(CrashKind::kPowerLoss);
        world.schedule_event(duration, [&host] { host.start(); });
      } else {
        world.get_network().set_partitioned(host.get_name(),
                                            draw_element(random_, hosts)->get_name(), true);
        world.schedule_event(duration, [this] { world.get_network().heal_partitions(); });
      }
      world.run_for(draw_log_uniform(random_, 1ms, 2s));
    }
    world.run_for(60s);
  }

 private:
  Random random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(LostBlockFaultTest, CloneAndRevertEndWithTheDataOrAnError) {
  const bool is_lost = GetParam() % 2 == 1;
  ASSERT_TRUE(write_all_chunks(3));
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'c' origin { volume: 'v' snapshot: 's' } }"));
  start_revert();
  inject_random_faults();
  if (is_lost) {
    ASSERT_TRUE(remove_node(*intact_node, /*is_forced=*/true));
  } else {
    intact_node->start();
  }
  inject_random_faults();

  acknowledged_seeds.fill(2);
  for (const char* name : {"v", "c"}) {
    attach_volume(name);
    if (is_lost) {
      expect_only_block_fails(*volume);
      EXPECT_THAT(get_causes(), HasSubstr(fmt::format("blocks of volume {} ", name)));
    } else {
      EXPECT_TRUE(verify_volume());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostBlockFaultTest, testing::Range(0, 6));

}  // namespace
}  // namespace steadydisk::sim
