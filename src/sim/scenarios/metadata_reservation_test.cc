#include <gmock/gmock.h>

#include "group/layout.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

// Stores of 16 MiB, whose metadata limit is 512 KiB.
class MetadataReservationTest : public ClusterFixture {
 protected:
  explicit MetadataReservationTest(size_t node_count = 3) : ClusterFixture(node_count, 16 << 20) {}

  Result<proto::AdminReply> create_thin_volume(uint64_t group_count) {
    return execute_request(fmt::format("create_volumes {{ names: 'thin' size_bytes: {} }}",
                                       group_count * kBlocksPerGroup * kBlockSize));
  }
  static std::string list_snapshots(int end_index, int step) {
    std::string names;
    for (int index = 0; index < end_index; index += step) {
      names += fmt::format("names {{ volume: 'thin' snapshot: 's{}' }} ", index);
    }
    return names;
  }
  void restart_node(NodeHost& node) {
    node.crash(CrashKind::kKill);
    node.start();
  }
  void expect_space_on_every_node() {
    const proto::ClusterStatus status = get_status();
    for (const proto::NodeInfo& node : status.nodes()) {
      EXPECT_LE(node.statistics().metadata_bytes(), node.statistics().metadata_limit_bytes())
          << node.name();
    }
    EXPECT_TRUE(write_chunk(0, 2));
    EXPECT_TRUE(verify_volume());
  }
};

// Snapshots of one request share a cut, which the deletion splits.
TEST_F(MetadataReservationTest, DeletionOfEverySecondSnapshotFitsTheStores) {
  constexpr int kSnapshotCount = 1200;
  ASSERT_TRUE(create_thin_volume(128));
  const Result<proto::AdminReply> reply =
      execute_request("create_snapshots {" + list_snapshots(kSnapshotCount, 1) + "}");
  EXPECT_THAT(reply ? "" : reply.error().message, HasSubstr("would reserve metadata_bytes="));
  EXPECT_TRUE(execute_request("delete_snapshots { if_exists: true " +
                              list_snapshots(kSnapshotCount, 2) + "}"));
  world.run_for(10s);
  expect_space_on_every_node();
  for (const auto& node : cluster.get_nodes()) {
    restart_node(*node);
  }
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(MetadataReservationTest, TermHistoryOfTheLargestVolumeFitsTheStores) {
  uint64_t group_count = 1024;
  while (!create_thin_volume(group_count)) {
    group_count -= 32;
  }
  for (size_t round = 0; round < GroupState::kMaxTermStarts; ++round) {
    for (const auto& node : cluster.get_nodes()) {
      restart_node(*node);
    }
    world.run_for(3s);
  }
  expect_space_on_every_node();
}

class MetadataRebuildTest : public MetadataReservationTest {
 protected:
  MetadataRebuildTest() : MetadataReservationTest(4) {}
};

TEST_F(MetadataRebuildTest, RebuildStopsBeforeSnapshotsFillTheSurvivors) {
  ASSERT_TRUE(write_all_chunks(0));  // Equally full nodes receive equal numbers of copies.
  world.run_for(10s);
  ASSERT_TRUE(create_thin_volume(128));
  Result<proto::AdminReply> reply;
  for (int index = 0; reply; ++index) {
    reply = execute_request(
        fmt::format("create_snapshots {{ names {{ volume: 'thin' snapshot: 's{}' }} }}", index));
  }
  ASSERT_THAT(reply.error().message, HasSubstr("metadata"));
  cluster.get_nodes().back()->crash(CrashKind::kPowerLoss);
  world.run_for(20s);
  EXPECT_GT(get_status().degraded_group_count(), 0);
  expect_space_on_every_node();
}

TEST_F(MetadataRebuildTest, StatusWarnsBeforeTheReservationStopsARebuild) {
  ASSERT_TRUE(create_thin_volume(128));
  EXPECT_LT(get_status().used_fraction_after_failure(), 0.5);
  ASSERT_FALSE(execute_request("create_snapshots {" + list_snapshots(1200, 1) + "}"));
  const proto::ClusterStatus status = get_status();
  EXPECT_GT(status.used_fraction_after_failure(), 0.85);
  EXPECT_THAT(status.causes(), testing::Contains(HasSubstr("remaining metadata space")));
}

}  // namespace
}  // namespace steadydisk::sim
