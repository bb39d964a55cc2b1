#include "replication/member/backlog_limit.h"
#include "sim/scenarios/device_stall_fixture.h"

namespace steadydisk::sim {
namespace {

// Five nodes, so that two devices are in 30% of the groups.
class LongStallTest : public DeviceStallFixture {
 protected:
  static constexpr Duration kWriteInterval = 200us;  // 25 MB/s for each device.

  LongStallTest() : DeviceStallFixture(/*node_count=*/5, /*device_size=*/uint64_t{16} << 30) {}

  SimulatedDisk& get_disk(size_t index) { return cluster.get_nodes()[index]->get_disk(); }
  size_t get_pending_bytes(size_t index) {
    return cluster.get_nodes()[index]->get_store()->get_pending_bytes();
  }
  void set_two_devices_hanging(bool is_hanging) {
    get_disk(0).set_hanging(is_hanging);
    get_disk(1).set_hanging(is_hanging);
  }
};

TEST_F(LongStallTest, NoWriteIsLateWhileTwoDevicesStallForSeconds) {
  run_writes(300ms, kWriteInterval);
  set_two_devices_hanging(true);
  world.schedule_event(2s, [&] {
    EXPECT_GT(get_pending_bytes(0), 2 * BacklogLimit::kBaseBytes);
    set_two_devices_hanging(false);
  });
  const std::vector<Duration> latencies = run_writes(2500ms, kWriteInterval);
  EXPECT_LT(latencies.back(), 10ms) << latencies.end() - std::ranges::lower_bound(latencies, 10ms)
                                    << " of " << latencies.size() << " writes were late";
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(LongStallTest, DeviceThatProgressesKeepsAShortBacklog) {
  get_disk(0).get_options().latency = {100ms, 100ms};
  size_t max_bytes = 0;
  for (int step = 0; step < 20; ++step) {
    run_writes(50ms, kWriteInterval / 4);
    max_bytes = std::max(max_bytes, get_pending_bytes(0));
  }
  EXPECT_GT(max_bytes, BacklogLimit::kBaseBytes);
  EXPECT_LT(max_bytes, BacklogLimit::kBaseBytes + (1 << 20));
}

TEST_F(LongStallTest, TwoSlowDevicesDoNotExhaustTheHedgeBudget) {
  run_writes(300ms, kWriteInterval);
  for (const size_t index : {0, 1}) {
    get_disk(index).get_options().latency = {12ms, 15ms};
  }
  const std::vector<Duration> latencies = run_writes(6s, kWriteInterval);
  EXPECT_LT(latencies.back(), 10ms) << latencies.end() - std::ranges::lower_bound(latencies, 10ms)
                                    << " of " << latencies.size() << " writes were late";
}

}  // namespace
}  // namespace steadydisk::sim
