#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// Four nodes whose threads answer every event milliseconds late, as under saturating load. The
// parameter is the number of blocks that are contiguous on the devices.
class SaturatedRebuildTest : public ClusterFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  SaturatedRebuildTest() : ClusterFixture(4, 256 << 20) {}

  // Descending writes leave no two runs adjacent in both block and slot.
  void create_written_volume(const std::string& name) {
    constexpr uint32_t kVolumeBytes = 1 << 20;
    ASSERT_TRUE(execute_request(
        fmt::format("create_volumes {{ names: '{}' size_bytes: {} }}", name, kVolumeBytes)));
    ASSERT_TRUE(
        execute_request(fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway0' }}", name)));
    const std::unique_ptr<Volume> target = open_export(name);
    const Buffer data = make_test_data({0, GetParam()}, 1);
    for (uint64_t end = kVolumeBytes; end > 0; end -= data.size()) {
      ++pending_count;
      target->write(end - data.size(), data, [this](const Result<>&) { --pending_count; });
    }
    ASSERT_TRUE(wait_for_requests());
  }

  void write_continuously(uint32_t block) {
    volume->write(uint64_t{block} * kBlockSize, make_test_data({block, 1}, 2),
                  [this, block](const Result<>&) { write_continuously(block); });
  }

  double sum_used_bytes(const std::vector<NodeHost*>& nodes) {
    double used_bytes = 0;
    for (NodeHost* node : nodes) {
      used_bytes += static_cast<double>(node->get_store()->get_statistics().used_bytes);
    }
    return used_bytes;
  }
};

TEST_P(SaturatedRebuildTest, RestoresTheFloorRateInDataBytes) {
  for (int index = 0; index < 64; ++index) {
    ASSERT_NO_FATAL_FAILURE(create_written_volume(fmt::format("data-{}", index)));
  }
  const std::vector<NodeHost*> survivors = list_voters();
  for (const auto& node : cluster.get_nodes()) {
    if (std::ranges::count(survivors, node.get()) == 0) {
      node->crash(CrashKind::kKill);
    }
    node->get_process().set_max_wake_delay(4ms);
  }
  for (uint32_t block = 0; block < 8; ++block) {
    write_continuously(block);
  }
  const double initial_bytes = sum_used_bytes(survivors);
  ASSERT_TRUE(world.run_until([&] { return sum_used_bytes(survivors) > initial_bytes + 8e6; }));

  const double start_bytes = sum_used_bytes(survivors);
  world.run_for(250ms);
  const double rate = (sum_used_bytes(survivors) - start_bytes) / 0.25 / 3;
  EXPECT_GT(rate, 20e6);
  EXPECT_EQ(get_status().rebuild_limit(), "saturated node thread");
}

INSTANTIATE_TEST_SUITE_P(RunBlockCounts, SaturatedRebuildTest, testing::Values(1, 2, 16));

}  // namespace
}  // namespace steadydisk::sim
