#include "group/layout.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// Three nodes are 75% full. While one is down, a guest trims its data and writes as much elsewhere.
class CatchUpSpaceTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kUpperOffset = kGroupsPerStripe * kExtentSize * 16;

  explicit CatchUpSpaceTest(uint64_t device_size = 128 << 20) : ClusterFixture(3, device_size) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    ASSERT_TRUE(execute_request("create_volumes { names: ['a', 'b'] size_bytes: 1073741824 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: ['a', 'b'] gateway: 'gateway0' }"));
    const uint64_t capacity_bytes =
        get_status().nodes(0).statistics().write_limit_bytes() / 95 * 100;
    data_bytes = (capacity_bytes * 3 / 4 - kExtentSize) / kChunkBytes * kChunkBytes;
  }

  void write_data(Volume& target, uint64_t first_offset, uint64_t size_bytes, bool is_trim) {
    const auto on_done = [this](const Result<>& result) {
      --pending_count;
      EXPECT_TRUE(result);
    };
    for (uint64_t offset = first_offset; offset < first_offset + size_bytes;
         offset += kChunkBytes) {
      ++pending_count;
      if (is_trim) {
        target.write_zeroes(offset, kChunkBytes, on_done);
      } else {
        target.write(offset, make_chunk(0, offset + 1), on_done);
      }
      ASSERT_TRUE(wait_for_requests());
    }
  }

  void move_data_without_node(uint64_t other_volume_bytes) {
    const std::unique_ptr<Volume> source = open_export("a");
    write_data(*source, kUpperOffset, data_bytes, /*is_trim=*/false);
    world.run_for(2s);
    returning_node.crash(CrashKind::kKill);
    world.run_for(2s);
    write_data(*source, kUpperOffset, data_bytes, /*is_trim=*/true);
    world.run_for(2s);
    write_data(*source, 0, data_bytes - other_volume_bytes, /*is_trim=*/false);
    write_data(*open_export("b"), 0, other_volume_bytes, /*is_trim=*/false);
  }

  void expect_catch_up_without_refused_write() {
    returning_node.start();
    for (uint32_t index = 0; index < 500; ++index) {
      ASSERT_TRUE(write_chunk(index % kChunkCount, index + 2)) << "index=" << index;
      world.run_for(10ms);
    }
    EXPECT_EQ(wait_until_healthy(), std::nullopt);
    EXPECT_TRUE(verify_volume());
  }

  NodeHost& returning_node = *cluster.get_nodes().back();
  uint64_t data_bytes = 0;
};

TEST_F(CatchUpSpaceTest, TrimsAtHigherBlocksFreeSpaceFirst) {
  move_data_without_node(0);
  expect_catch_up_without_refused_write();
}

TEST_F(CatchUpSpaceTest, TrimsOfAnotherVolumeFreeSpaceFirst) {
  move_data_without_node(8 * kExtentSize);
  expect_catch_up_without_refused_write();
}

// On this device, the margin below the write limit starts above 90%.
class LargeCatchUpSpaceTest : public CatchUpSpaceTest {
 protected:
  LargeCatchUpSpaceTest() : CatchUpSpaceTest(/*device_size=*/256 << 20) {}
};

TEST_F(LargeCatchUpSpaceTest, NodeStaysBelowTheLimitForSnapshots) {
  move_data_without_node(0);
  returning_node.start();
  double max_fraction = 0;
  for (int count = 0; count < 2000; ++count) {
    world.run_for(1ms);
    if (returning_node.get_store() != nullptr) {
      const StoreStatistics store = returning_node.get_store()->get_statistics();
      max_fraction = std::max(max_fraction, static_cast<double>(store.used_bytes) /
                                                static_cast<double>(store.capacity_bytes));
    }
  }
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_LT(max_fraction, 0.9);
}

TEST_F(LargeCatchUpSpaceTest, SecondCopyIsTransferredOnceAlthoughItGrowsAbove85Percent) {
  constexpr uint64_t kMissedBytes = 4 * kExtentSize;  // The lower half is new.
  const std::unique_ptr<Volume> target = open_export("a");
  const uint64_t limit_bytes = get_status().nodes(0).statistics().write_limit_bytes();
  const uint64_t size_bytes = (limit_bytes * 85 / 95 - kExtentSize) / kChunkBytes * kChunkBytes;
  constexpr uint64_t kStripeBytes = kGroupsPerStripe * kExtentSize;
  write_data(*target, 2 * kStripeBytes, size_bytes, /*is_trim=*/false);
  world.run_for(2s);
  returning_node.crash(CrashKind::kKill);
  for (uint64_t index = 0; index < kMissedBytes / kExtentSize; ++index) {
    write_data(*target, index * kStripeBytes, kExtentSize, /*is_trim=*/false);
  }
  world.run_for(3s);
  cluster.get_nodes().front()->crash(CrashKind::kKill);
  returning_node.start();
  world.run_for(20s);
  uint64_t received_bytes = 0;
  for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
    received_bytes += node.statistics().rebuild_received_bytes();
  }
  EXPECT_EQ(received_bytes, kMissedBytes);
}

TEST_F(CatchUpSpaceTest, OverwritesAreTransferredOnceAt87Percent) {
  constexpr uint64_t kMissedBytes = 2 * kExtentSize;
  const std::unique_ptr<Volume> target = open_export("a");
  const uint64_t limit_bytes = get_status().nodes(0).statistics().write_limit_bytes();
  const uint64_t size_bytes = (limit_bytes * 87 / 95 - kExtentSize) / kChunkBytes * kChunkBytes;
  write_data(*target, 0, size_bytes, /*is_trim=*/false);
  world.run_for(2s);
  returning_node.crash(CrashKind::kKill);
  write_data(*target, 0, kMissedBytes, /*is_trim=*/false);
  world.run_for(3s);
  returning_node.start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  world.run_for(1s);
  uint64_t received_bytes = 0;
  for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
    received_bytes += node.statistics().rebuild_received_bytes();
  }
  EXPECT_EQ(received_bytes, kMissedBytes);
}

}  // namespace
}  // namespace steadydisk::sim
