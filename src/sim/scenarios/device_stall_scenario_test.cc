#include "sim/scenarios/device_stall_fixture.h"

namespace steadydisk::sim {
namespace {

using DeviceStallTest = DeviceStallFixture;

TEST_F(DeviceStallTest, NoWriteWaitsForAnyTwoStalledDevices) {
  run_writes(500ms);
  const auto& nodes = cluster.get_nodes();
  for (size_t first = 0; first < nodes.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      const auto set_hanging = [&](bool is_hanging) {
        nodes[first]->get_disk().set_hanging(is_hanging);
        nodes[second]->get_disk().set_hanging(is_hanging);
      };
      set_hanging(true);
      world.schedule_event(20ms, [&] { set_hanging(false); });
      EXPECT_LT(run_writes(30ms).back(), 3ms) << "first=" << first << " second=" << second;
      world.run_for(200ms);
    }
  }
}

TEST_F(DeviceStallTest, HedgeDelayFollowsALongerRoundTrip) {
  run_writes(500ms);
  world.get_network().get_options().latency = {1150us, 1250us};
  run_writes(1s);
  const uint64_t initial_count = count_hedged_entries();
  const size_t write_count = run_writes(1s).size();
  EXPECT_LT(count_hedged_entries() - initial_count, write_count / 100);
}

}  // namespace
}  // namespace steadydisk::sim
