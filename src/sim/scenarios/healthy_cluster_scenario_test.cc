#include "sim/scenarios/gray_fixture.h"

namespace steadydisk::sim {
namespace {

// Noise and load that must not be taken for a fault.
using HealthyClusterTest = GrayFixture;

// Virtual machines on a software network. A pause above the gateway's timeout causes takeovers.
TEST_F(HealthyClusterTest, JitterAndShortPausesLeaveTheStatusOk) {
  world.get_network().get_options().latency = {1ms, 1500us, 0.01, 10ms};
  Random& random = world.get_random("test");
  for (Duration time = 0s; time < 20s; time += 100ms) {
    SimulatedProcess& process = cluster.get_nodes()[random.draw_below(8)]->get_process();
    world.schedule_event(time, [&process] { process.set_paused(true); });
    world.schedule_event(time + random.draw_duration(1ms, 30ms),
                         [&process] { process.set_paused(false); });
  }
  for (const Duration end_time = world.get_elapsed_time() + 20s;
       world.get_elapsed_time() < end_time;) {
    run_load(20ms);
    const proto::ClusterStatus status = get_status();
    ASSERT_EQ(fmt::format("{}{}", status.health(), fmt::join(status.causes(), "; ")), "ok");
  }
  EXPECT_GT(get_gateway(0).get_gateway()->get_statistics().takeover_request_count(), 0);
  EXPECT_EQ(count_handoffs(), 0);
}

TEST_F(HealthyClusterTest, DelayOfUnderASecondGetsNoVerdictFromTheManager) {
  victim.set_network_profile({.delay = 3ms});
  world.schedule_event(900ms, [this] { victim.set_network_profile({}); });
  for (int count = 0; count < 30; ++count) {
    run_load(100ms);
    ASSERT_EQ(list_slow_causes(), Causes());
  }
}

// No write waits for the busiest of three devices, so bulk writes keep a queue on it.
TEST_F(HealthyClusterTest, DeviceDelayCountsOnlyAtLowThroughput) {
  NodeHost& node = *list_voters()[0];
  const Buffer data = make_chunk(0, 1);
  const Duration end_time = world.get_elapsed_time() + 1600ms;
  const std::function<void(uint32_t)> write_repeatedly = [&](uint32_t chunk) {
    if (world.get_elapsed_time() < end_time) {
      volume->write(chunk * kChunkBytes, data, [&, chunk](const Result<>& result) {
        EXPECT_TRUE(result);
        write_repeatedly(chunk);
      });
    }
  };
  for (uint32_t chunk = 0; chunk < 4; ++chunk) {
    write_repeatedly(chunk);
  }
  node.get_disk().get_options().latency = {4ms, 4200us};
  for (int count = 0; count < 30; ++count) {  // An idle device still reports its last delay.
    world.run_for(100ms);
    EXPECT_EQ(list_slow_causes(), Causes());
  }
  EXPECT_EQ(count_handoffs(), 0);

  run_load(1s);
  EXPECT_EQ(list_slow_causes(), (Causes{{node.get_name(), "device"}}));
}

}  // namespace
}  // namespace steadydisk::sim
