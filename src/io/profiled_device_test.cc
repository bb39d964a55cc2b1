#include "io/profiled_device.h"

#include <gtest/gtest.h>

#include "base/histogram.h"
#include "simio/simulated_disk.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

class ProfiledDeviceTest : public testing::Test {
 public:
  Duration measure_flush(Duration timeout = 1s) {
    const Duration start_time = world.get_elapsed_time();
    is_done = false;
    device.flush([this](const Result<>&) { is_done = true; });
    world.run_until([this] { return is_done; }, timeout);
    return world.get_elapsed_time() - start_time;
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  SimulatedDisk disk{world, 1 << 20};
  ProfiledDevice device{process,
                        world.get_random("test"),
                        disk.open_device(process),
                        {DeviceProfile::kFiora, /*is_slow=*/true}};
  bool is_done = false;
};

TEST_F(ProfiledDeviceTest, AddsModelledDelayAndStalls) {
  LatencyHistogram latencies;
  int stall_count = 0;
  while (world.get_elapsed_time() < 400s) {
    const Duration latency = measure_flush();
    latencies.record(latency);
    stall_count += latency >= 20ms ? 1 : 0;
  }
  EXPECT_NEAR(latencies.get_quantile(0.5) / 1us, 5310, 90);
  EXPECT_NEAR(stall_count, 100, 30);
}

TEST_F(ProfiledDeviceTest, HoldsCompletionsWhileHung) {
  device.set_hung(true);
  measure_flush();
  EXPECT_FALSE(is_done);
  device.set_hung(false);
  EXPECT_FALSE(is_done);
  EXPECT_TRUE(world.run_until([this] { return is_done; }));
}

TEST(DeviceProfileTest, ParsesNames) {
  EXPECT_EQ(parse_device_profile("fiora").value(), DeviceProfile::kFiora);
  EXPECT_FALSE(parse_device_profile("ssd"));
}

}  // namespace
}  // namespace steadydisk
