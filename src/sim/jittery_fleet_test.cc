#include "sim/jittery_fleet.h"

#include <gtest/gtest.h>

namespace steadydisk::sim {
namespace {

// `steadydisk_simulator --fleet 400` runs the full size.
TEST(JitteryFleetTest, NoGroupIsDegradedWithoutAFaultOrUnavailableWithoutARack) {
  JitteryFleet fleet(/*seed=*/1, /*node_count=*/30, spdlog::level::off);
  const JitteryFleet::Measurement healthy = fleet.run_load(9s);
  EXPECT_EQ(healthy.degraded_group_count, 0);
  EXPECT_EQ(healthy.install_count, 0);
  EXPECT_EQ(healthy.failed_request_count, 0);

  fleet.lose_rack();
  const JitteryFleet::Measurement outage = fleet.run_load(3s);
  EXPECT_GT(outage.degraded_group_count, 0);
  EXPECT_EQ(outage.unavailable_group_count, 0);
  EXPECT_EQ(outage.failed_request_count, 0);
  EXPECT_EQ(fleet.get_violation(), std::nullopt);
}

}  // namespace
}  // namespace steadydisk::sim
