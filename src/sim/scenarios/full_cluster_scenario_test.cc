#include <gmock/gmock.h>

#include "group/layout.h"
#include "sim/scenarios/backup_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

// Adds the volume "filler", whose writes alternate between its 64 groups.
class FillerFixture : public BackupFixture {
 protected:
  using BackupFixture::BackupFixture;

  void SetUp() override {
    BackupFixture::SetUp();
    ASSERT_TRUE(execute_request(
        "create_volumes { names: 'filler' size_bytes: 549755813888 stripe_size_bytes: 4194304 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'filler' gateway: 'gateway0' }"));
    filler = open_export("filler");
  }

  static uint64_t get_filler_offset(uint32_t index) {
    return VolumeLayout{}.get_volume_block({index % 64, index / 64 * kChunkBlocks}) * kBlockSize;
  }
  bool extend_filler() {
    std::optional<Result<>> result;
    filler->write(get_filler_offset(filler_chunk_count), make_chunk(0, filler_chunk_count + 1),
                  [&](Result<> outcome) { result = std::move(outcome); });
    STEADYDISK_CHECK(world.run_until([&] { return result.has_value(); }, 60s));
    EXPECT_TRUE(*result || result->error().code == ErrorCode::kNoSpace);
    filler_chunk_count += *result ? 1 : 0;
    return result->has_value();
  }
  void fill_cluster() {
    while (extend_filler()) {
    }
    world.run_for(1s);
  }
  std::string get_failure(const std::string& request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    return reply ? "" : reply.error().message;
  }

  std::unique_ptr<Volume> filler;
  uint32_t filler_chunk_count = 0;
};

// Five nodes are at 82% of their write limit, and one has failed. The rebuild has filled the
// others.
class RebuildSpaceTest : public FillerFixture {
 protected:
  RebuildSpaceTest() : FillerFixture(5) {}

  void SetUp() override {
    FillerFixture::SetUp();
    const uint64_t limit_bytes = get_status().nodes(0).statistics().write_limit_bytes();
    while (kReplicaCount * (kExtentSize + uint64_t{filler_chunk_count} * kChunkBytes) <
           5 * limit_bytes * 82 / 100) {
      ASSERT_TRUE(extend_filler());
    }
    world.run_for(20s);
    failed_node.crash(CrashKind::kPowerLoss);
    world.run_for(20s);
    ASSERT_GT(get_status().used_bytes(), 4 * limit_bytes * 95 / 100);
  }

  void verify_filler() {
    for (uint32_t index = 0; index < filler_chunk_count; ++index) {
      ++pending_count;
      filler->read(
          get_filler_offset(index), kBlockSize, [=, this](Result<std::vector<Buffer>> buffers) {
            --pending_count;
            EXPECT_TRUE(std::ranges::equal(buffers.value().front().get_bytes(),
                                           make_chunk(0, index + 1).get_bytes().first(kBlockSize)));
          });
    }
    EXPECT_TRUE(verify_volume()) << fmt::format("{}", fmt::join(get_status().causes(), "; "));
  }

  NodeHost& failed_node = *cluster.get_nodes().back();
};

TEST_F(RebuildSpaceTest, ThirdCopiesYieldToWritesAndReturnWithTheNode) {
  const uint64_t degraded_count = get_status().degraded_group_count();
  for (uint32_t count = filler_chunk_count / 8; count > 0; --count) {
    ASSERT_TRUE(extend_filler()) << count << " writes remain";
  }
  EXPECT_GT(get_status().degraded_group_count(), degraded_count);
  EXPECT_EQ(get_status().single_copy_group_count(), 0);
  verify_filler();

  failed_node.start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  verify_filler();
}

TEST_F(RebuildSpaceTest, ReturningNodeRestoresTheQuorumOfEvictedGroups) {
  fill_cluster();
  cluster.get_nodes().front()->crash(CrashKind::kPowerLoss);
  world.run_for(5s);
  failed_node.start();
  verify_filler();
}

TEST_F(RebuildSpaceTest, WritesFailOnceOnlyOriginalCopiesRemain) {
  fill_cluster();
  const proto::ClusterStatus status = get_status();
  EXPECT_LT(status.degraded_group_count(), status.group_count() * 3 / 4);
  EXPECT_EQ(status.single_copy_group_count(), 0);
  verify_filler();
}

class UnfinalizedRebuildSpaceTest : public RebuildSpaceTest {
 protected:
  void SetUp() override {
    install_on_all_hosts(kRelease04Version);
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
    install_on_all_hosts(kNewestVersion);
    RebuildSpaceTest::SetUp();
    ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease04Version);
  }

  void install_on_all_hosts(FormatVersion version) {
    for (Host* host : cluster.get_hosts()) {
      host->crash(CrashKind::kKill);
      host->install_version(version);
      host->start();
    }
  }
};

TEST_F(UnfinalizedRebuildSpaceTest, GroupsKeepAQuorumWhenTheNodeReturnsAndAnotherFails) {
  fill_cluster();
  cluster.get_nodes().front()->crash(CrashKind::kPowerLoss);
  world.run_for(5s);
  failed_node.start();
  verify_filler();
}

// Restoring v@old needs 4 MiB on each node, because v@new retains the current contents.
class FullClusterOperationTest : public FillerFixture {
 protected:
  FullClusterOperationTest() : FillerFixture(3) {}

  void SetUp() override {
    FillerFixture::SetUp();
    ASSERT_EQ(get_failure("create_snapshots" + kOld), "");
    ASSERT_TRUE(write_all_chunks(2));
    ASSERT_EQ(get_failure("create_snapshots" + kNew), "");
  }

  proto::VolumeInfo get_volume(const std::string& name) {
    return execute_request("list_volumes { name: '" + name + "' }").value().volumes(0);
  }
  void fill_all_but_one_mebibyte() {
    fill_cluster();
    for (int count = 0; count < 16; ++count) {
      filler->write_zeroes(get_filler_offset(--filler_chunk_count), kChunkBytes,
                           [](const Result<>& result) { EXPECT_TRUE(result); });
    }
    world.run_for(1s);
  }
  // Leaves the nodes 1 MiB below the limit of a revert.
  void start_stalled_revert() {
    world.run_for(2s);  // For the nodes' reports.
    const proto::NodeInfo node = get_status().nodes(0);
    const uint64_t target_bytes =
        node.statistics().write_limit_bytes() - node.statistics().capacity_bytes() / 20 - (1 << 20);
    for (uint64_t used_bytes = node.statistics().used_bytes(); used_bytes < target_bytes;
         used_bytes += kChunkBytes) {
      ASSERT_TRUE(extend_filler());
    }
    world.run_for(1s);
    volume.reset();
    ASSERT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
    ASSERT_EQ(get_failure("revert_volumes" + kOld), "");
    world.run_for(5s);
    ASSERT_THAT(get_volume("v").copy().stall_cause(), HasSubstr("full"));
  }

  const std::string kOld = " { names { volume: 'v' snapshot: 'old' } }";
  const std::string kNew = " { names { volume: 'v' snapshot: 'new' } }";
};

TEST_F(FullClusterOperationTest, EachOperationIsRefusedAtOnceOrFinishes) {
  fill_cluster();
  volume.reset();
  for (const char* request :
       {"migrate_volumes { names: 'v' gateway: 'gateway1' }",
        "migrate_volumes { names: 'v' action: ABORT }",
        "migrate_volumes { names: 'v' gateway: 'gateway1' }",
        "migrate_volumes { names: 'v' action: FINISH }",
        "set_consistency_group { names: 'v' consistency_group: 'g' }",
        "detach_volumes { names: 'v' force: true }",
        "attach_volumes { names: 'v' gateway: 'gateway0' }", "detach_volumes { names: 'v' }"}) {
    EXPECT_EQ(get_failure(request), "");
  }
  const Duration start_time = world.get_elapsed_time();
  for (const std::string& request : std::vector<std::string>{
           "revert_volumes" + kOld, "create_snapshots { snapshot: 'more' }",
           "create_volumes { names: 'a' size_bytes: 4194304 }",
           "create_volumes { names: 'a' origin { volume: 'v' snapshot: 'old' } }",
           "resize_volume { name: 'v' size_bytes: 8388608 }"}) {
    EXPECT_THAT(get_failure(request), HasSubstr("space")) << request;
  }
  EXPECT_LT(world.get_elapsed_time() - start_time, 1s);
  EXPECT_THAT(import_stream(export_stream("old", "")).error().message, HasSubstr("space"));

  EXPECT_EQ(get_failure("delete_snapshots" + kOld), "");
  world.run_for(2s);
  EXPECT_TRUE(extend_filler());
}

TEST_F(FullClusterOperationTest, StalledRevertLeavesSpaceForOtherVolumes) {
  start_stalled_revert();
  for (uint64_t count = get_status().nodes(0).statistics().capacity_bytes() / 25 / kChunkBytes;
       count > 0; --count) {
    ASSERT_TRUE(extend_filler()) << count << " writes remain";
  }
}

// The manager keeps handing the groups of such a revert to other voters.
TEST_F(FullClusterOperationTest, StalledRevertStopsGrowing) {
  start_stalled_revert();
  world.run_for(40s);
  const uint64_t used_bytes = get_status().nodes(0).statistics().used_bytes();
  world.run_for(100s);
  EXPECT_EQ(get_status().nodes(0).statistics().used_bytes(), used_bytes);
}

TEST_F(FullClusterOperationTest, RevertThatAddsNoDataFinishesOnNearlyFullNodes) {
  ASSERT_TRUE(write_all_chunks(3));
  fill_all_but_one_mebibyte();
  volume.reset();
  ASSERT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
  ASSERT_EQ(get_failure("revert_volumes" + kNew), "");
  world.run_for(10s);
  EXPECT_FALSE(get_volume("v").has_copy());
}

TEST_F(FullClusterOperationTest, SmallRevertsFinishOnNearlyFullNodes) {
  // Each revert adds one chunk, because another snapshot retains the replaced one.
  const Seeds new_seeds = acknowledged_seeds;
  ASSERT_TRUE(write_chunk(0, 3));
  const std::string newest = " { names { volume: 'v' snapshot: 'newest' } }";
  ASSERT_EQ(get_failure("create_snapshots" + newest), "");
  ASSERT_TRUE(write_chunk(1, 4));
  const std::string last = " { names { volume: 'v' snapshot: 'last' } }";
  ASSERT_EQ(get_failure("create_snapshots" + last), "");
  fill_all_but_one_mebibyte();
  volume.reset();
  ASSERT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
  for (const std::string& selection : {newest, kNew}) {
    ASSERT_EQ(get_failure("revert_volumes" + selection), "");
    world.run_for(10s);
    ASSERT_FALSE(get_volume("v").has_copy()) << selection;
  }
  ASSERT_EQ(get_failure("attach_volumes { names: 'v' gateway: 'gateway0' }"), "");
  volume = open_export("v");
  acknowledged_seeds = new_seeds;
  EXPECT_TRUE(verify_volume());
}

// The revert of each volume adds one chunk to a node that is above the limit of a revert.
class SmallRevertsTest : public FullClusterOperationTest {
 protected:
  void create_volumes(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(
          get_failure(fmt::format("create_volumes {{ names: 's{}' size_bytes: 4194304 }}", index)),
          "");
      ASSERT_EQ(
          get_failure(fmt::format("attach_volumes {{ names: 's{}' gateway: 'gateway0' }}", index)),
          "");
      auto small_volume = open_export(fmt::format("s{}", index));
      for (const char* snapshot : {"old", "new"}) {
        small_volume->write(0, make_chunk(0, ++seed_),
                            [](const Result<>& result) { EXPECT_TRUE(result); });
        world.run_for(100ms);
        ASSERT_EQ(get_failure("create_snapshots" + select_snapshot(index, snapshot)), "");
      }
      small_volume.reset();
      ASSERT_EQ(get_failure(fmt::format("detach_volumes {{ names: 's{}' }}", index)), "");
    }
  }
  static std::string select_snapshot(int index, const char* snapshot) {
    return fmt::format(" {{ names {{ volume: 's{}' snapshot: '{}' }} }}", index, snapshot);
  }

 private:
  uint64_t seed_ = 100;
};

TEST_F(SmallRevertsTest, StalledRevertBlocksNoSmallOne) {
  ASSERT_NO_FATAL_FAILURE(create_volumes(1));
  start_stalled_revert();
  world.run_for(40s);
  ASSERT_EQ(get_failure("revert_volumes" + select_snapshot(0, "old")), "");
  world.run_for(10s);
  EXPECT_FALSE(get_volume("s0").has_copy());
}

TEST_F(SmallRevertsTest, SuccessiveOnesLeaveSpaceForOtherVolumes) {
  ASSERT_NO_FATAL_FAILURE(create_volumes(20));
  fill_all_but_one_mebibyte();
  for (int index = 0; index < 20; ++index) {
    get_failure("revert_volumes" + select_snapshot(index, "old"));
    world.run_for(2s);
  }
  EXPECT_TRUE(extend_filler());
}

TEST_F(FullClusterOperationTest, LargeRevertIsRefusedOnNearlyFullNodes) {
  fill_all_but_one_mebibyte();
  volume.reset();
  ASSERT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
  const std::string failure = get_failure("revert_volumes" + kOld);
  world.run_for(5s);
  EXPECT_TRUE(extend_filler());
  run_expected_failure([&] { EXPECT_THAT(failure, HasSubstr("space")); });
}

TEST_F(FullClusterOperationTest, StalledRevertCanBeAborted) {
  start_stalled_revert();
  EXPECT_THAT(get_failure("delete_snapshots" + kOld), HasSubstr("snapshot revert --abort v@old"));
  EXPECT_THAT(get_failure("abort_reverts" + kNew), HasSubstr("not to 'v@new'"));
  ASSERT_EQ(get_failure("abort_reverts" + kOld), "");
  EXPECT_TRUE(get_volume("v").is_revert_aborted());

  // The freed space must not let the revert continue.
  filler.reset();
  ASSERT_EQ(get_failure("detach_volumes { names: 'filler' }"), "");
  ASSERT_EQ(get_failure("delete_volumes { names: 'filler' }"), "");
  world.run_for(5s);
  ASSERT_EQ(get_failure("delete_snapshots" + kOld), "");
  ASSERT_EQ(get_failure("attach_volumes { names: 'v' gateway: 'gateway0' }"), "");
  volume = open_export("v");
  start_read(*volume, 0, 1);
  start_read(*volume, kChunkCount - 1, 2);
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(FullClusterOperationTest, StalledRevertFinishesOnceSpaceIsFreed) {
  start_stalled_revert();
  ASSERT_EQ(get_failure("delete_snapshots" + kNew), "");
  world.run_for(10s);
  EXPECT_THAT(get_failure("abort_reverts" + kOld), HasSubstr("no unfinished revert"));
  ASSERT_EQ(get_failure("attach_volumes { names: 'v' gateway: 'gateway0' }"), "");
  volume = open_export("v");
  acknowledged_seeds.fill(1);
  EXPECT_TRUE(verify_volume());
}

TEST_F(FullClusterOperationTest, RevertThatOnlyReplacesUnsharedDataFinishesOnFullNodes) {
  fill_all_but_one_mebibyte();
  volume.reset();
  ASSERT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = 2s;
  }
  // The live volume shares this snapshot's blocks, so the deletion frees nothing.
  ASSERT_EQ(get_failure("delete_snapshots" + kNew), "");
  ASSERT_EQ(get_failure("revert_volumes" + kOld), "");
  fill_cluster();
  ASSERT_THAT(get_volume("v").copy().stall_cause(), HasSubstr("full"));
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = {};
  }
  world.run_for(10s);
  ASSERT_EQ(get_failure("attach_volumes { names: 'v' gateway: 'gateway0' }"), "");
  volume = open_export("v");
  acknowledged_seeds.fill(1);
  EXPECT_TRUE(verify_volume());
}

TEST_F(FullClusterOperationTest, DeletingAStalledCloneReleasesItsOrigin) {
  // The filler takes the space that was free at the clone's admission.
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = 2s;
  }
  ASSERT_EQ(get_failure("create_volumes { names: 'a' origin { volume: 'v' snapshot: 'old' } }"),
            "");
  fill_cluster();
  world.run_for(10s);
  ASSERT_THAT(get_volume("a").copy().stall_cause(), HasSubstr("full"));
  EXPECT_THAT(get_failure("delete_snapshots" + kOld), HasSubstr("clones: a"));
  EXPECT_EQ(get_failure("delete_volumes { names: 'a' }"), "");
  EXPECT_EQ(get_failure("delete_snapshots" + kOld), "");
}

TEST_F(FullClusterOperationTest, ImportThatCannotBeUndoneCanBeAbandoned) {
  ASSERT_TRUE(import_stream(export_stream("old", "")));
  fill_all_but_one_mebibyte();
  ASSERT_EQ(import_stream(export_stream("new", "old")).error().code, ErrorCode::kNoSpace);
  fill_cluster();
  EXPECT_THAT(backup::abort_import(environment, "copy").error().message, HasSubstr("--no-undo"));

  ASSERT_TRUE(backup::abandon_import(environment, "copy"));
  EXPECT_EQ(get_failure("delete_snapshots { names { volume: 'copy' snapshot: 'old' } }"), "");
  EXPECT_EQ(get_failure("delete_volumes { names: 'copy' }"), "");
  world.run_for(2s);
  EXPECT_TRUE(extend_filler());
}

}  // namespace
}  // namespace steadydisk::sim
