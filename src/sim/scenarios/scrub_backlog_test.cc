#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class ScrubBacklogTest : public ClusterFixture {
 protected:
  ScrubBacklogTest() : ClusterFixture(3, /*device_size=*/64 << 20) {}
};

TEST_F(ScrubBacklogTest, OnePassRepairsMoreBlocksThanTheRepairQueueHolds) {
  constexpr uint64_t kVersionCount = 7;
  for (uint64_t seed = 2; seed <= kVersionCount; ++seed) {
    ASSERT_TRUE(execute_request(
        fmt::format("create_snapshots {{ names {{ volume: 'v' snapshot: 's{}' }} }}", seed)));
    ASSERT_TRUE(write_all_chunks(seed));
  }
  world.run_for(5s);
  NodeHost& node = *cluster.get_nodes()[0];
  node.crash(CrashKind::kKill);
  SimulatedDisk::Image image = node.get_disk().get_image();
  const Geometry geometry(cluster.get_scenario().device_size / kBlockSize);
  image.erase(image.lower_bound(geometry.first_slot), image.end());
  node.get_disk().restore_image(std::move(image));
  world.get_network().set_host_delay(node.get_name(), 10ms);
  node.start();
  world.run_for(60s);

  uint64_t repaired_count = 0;
  const proto::ClusterStatus status = get_status();
  for (const proto::NodeInfo& info : status.nodes()) {
    repaired_count += info.statistics().repaired_block_count();
  }
  EXPECT_EQ(repaired_count, kVersionCount * kBlocksPerExtent);
}

}  // namespace
}  // namespace steadydisk::sim
