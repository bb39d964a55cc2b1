#include <string>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class ScrubCoverageTest : public ClusterFixture {
 protected:
  ScrubCoverageTest() : ClusterFixture(3, /*device_size=*/64 << 20, /*scrub_interval=*/20s) {}

  // The fixture's requests then go to this volume.
  void create_written_volume(uint64_t seed) {
    const std::string name = fmt::format("v{}", seed);
    ASSERT_TRUE(execute_request("create_volumes { names: '" + name + "' size_bytes: 4194304 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: '" + name + "' gateway: 'gateway0' }"));
    volume = open_export(name);
    ASSERT_TRUE(write_all_chunks(seed));
  }

  // Corrupts the first node's copy of the last block that was written with `seed`.
  void corrupt_last_block(uint64_t seed) {
    const Buffer expected = make_test_data({kBlocksPerExtent - 1, 1}, seed);
    SimulatedDisk& disk = cluster.get_nodes()[0]->get_disk();
    size_t corrupt_count = 0;
    for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
      if (std::ranges::equal(contents.get_bytes(), expected.get_bytes())) {
        disk.corrupt_block(slot * kBlockSize);
        ++corrupt_count;
      }
    }
    ASSERT_EQ(corrupt_count, 1);
  }

  bool has_found_corruption() {
    const proto::ClusterStatus status = get_status();
    return std::ranges::any_of(status.nodes(), [](const proto::NodeInfo& node) {
      return node.statistics().corrupt_block_count() > 0;
    });
  }
};

TEST_F(ScrubCoverageTest, NewVolumesDoNotKeepThePassFromEnding) {
  for (uint64_t seed = 2; seed < 60 && !has_found_corruption(); ++seed) {
    create_written_volume(seed);
    if (seed > 2) {
      ASSERT_TRUE(
          execute_request(fmt::format("detach_volumes {{ names: 'v{}' force: true }}", seed - 1)));
      ASSERT_TRUE(execute_request(fmt::format("delete_volumes {{ names: 'v{}' }}", seed - 1)));
    }
    if (seed == 20) {
      corrupt_last_block(1);
    }
    world.run_for(2s);
  }
  EXPECT_TRUE(has_found_corruption());
}

TEST_F(ScrubCoverageTest, NodeThatRestartsOftenReachesItsNewestCopy) {
  create_written_volume(2);
  create_written_volume(3);
  world.run_for(2s);
  NodeHost& node = *cluster.get_nodes()[0];
  node.crash(CrashKind::kKill);
  corrupt_last_block(3);
  for (int count = 0; count < 30; ++count) {
    node.start();
    world.run_for(10s);
    if (has_found_corruption()) {
      return;
    }
    node.crash(CrashKind::kKill);
  }
  FAIL() << "30 runs of half a scrub_interval have not found the corrupt block";
}

}  // namespace
}  // namespace steadydisk::sim
