#include "gateway/group/spread_policy.h"

#include <gtest/gtest.h>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

class SpreadPolicyTest : public testing::Test {
 protected:
  SpreadPolicyTest() {
    policy.set_loops(/*loop_count=*/6, [this] { return other_busy_time; });
  }

  // The load needs `core_count` cores, of which the control loop keeps a quarter when it has help.
  // Returns for how long it had.
  Duration run_load(Duration duration, int operations_per_ms, double core_count) {
    const auto scale_step = [](double factor) {
      return std::chrono::duration_cast<Duration>(1ms * factor);
    };
    Duration spread_duration{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (int index = 0; index < operations_per_ms; ++index) {
        policy.record_operation(8192);
      }
      const auto loop_count = static_cast<double>(policy.get_used_loop_count());
      now += 1ms;
      process.get_stall_detector().record_iteration(
          now - scale_step(std::min(1.0, core_count / (loop_count > 0 ? 4 : 1))), now);
      other_busy_time += scale_step(std::min(loop_count, 0.75 * core_count));
      spread_duration += loop_count > 0 ? 1ms : 0ms;
    }
    return spread_duration;
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "gateway"};
  Instant now = process.get_time();
  Duration other_busy_time{};
  SpreadPolicy policy{process, {}};
};

TEST_F(SpreadPolicyTest, LoadBelowSaturationStaysOnOneLoop) {
  EXPECT_EQ(run_load(10s, 15, 0.85), 0s);
}

TEST_F(SpreadPolicyTest, ShortSaturationSpreadsASteadyLoadOnlyBriefly) {
  run_load(1s, 15, 0.8);
  run_load(20ms, 15, 1);
  EXPECT_EQ(policy.get_used_loop_count(), 2);
  EXPECT_FALSE(policy.should_offload_replies());
  EXPECT_LE(run_load(10s, 15, 0.8), 60ms);
}

TEST_F(SpreadPolicyTest, BurstIsSpreadAtOnceAndUntilItEnds) {
  run_load(1s, 5, 0.3);
  EXPECT_GE(run_load(5s, 100, 0.9), 5s - 7ms);
  EXPECT_LE(run_load(5s, 5, 0.3), 100ms);
}

TEST_F(SpreadPolicyTest, SaturatedLoopRarelyTriesToWorkAlone) {
  run_load(10s, 20, 1);
  EXPECT_GE(run_load(60s, 20, 1), 60s - 100ms);
  EXPECT_LE(run_load(5s, 5, 0.3), 100ms);
}

TEST_F(SpreadPolicyTest, LoopCountFollowsTheLoad) {
  run_load(20ms, 200, 3);
  EXPECT_EQ(policy.get_used_loop_count(), 4);
  run_load(20ms, 400, 6);
  EXPECT_EQ(policy.get_used_loop_count(), 6);
  EXPECT_TRUE(policy.should_offload_replies());
  run_load(200ms, 60, 1);
  EXPECT_EQ(policy.get_used_loop_count(), 2);
  EXPECT_FALSE(policy.should_offload_replies());
}

}  // namespace
}  // namespace steadydisk
