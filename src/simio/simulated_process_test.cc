#include "simio/simulated_process.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

class SimulatedProcessTest : public testing::Test {
 protected:
  SimulatedWorld world;
  SimulatedProcess process{world, "host"};
  Timer timer{process};
  std::string order;
};

TEST_F(SimulatedProcessTest, TimerFiresAtItsDeadline) {
  timer.start(5ms, [&] { order += "t"; });
  ASSERT_TRUE(world.run_until([&] { return order == "t"; }));
  EXPECT_EQ(world.get_elapsed_time(), 5ms);
}

TEST_F(SimulatedProcessTest, ResumedProcessSeesCompletionsThenTimersThenDeferredCallbacks) {
  process.set_paused(true);
  process.defer([&] { order += "d"; });
  timer.start(1ms, [&] { order += "t"; });
  process.post_completion(2ms, [&] { order += "c"; });
  world.run_for(1s);
  EXPECT_EQ(order, "");
  process.set_paused(false);
  world.run_for(1ms);
  EXPECT_EQ(order, "ctd");
}

TEST_F(SimulatedProcessTest, CrashDropsCallbacks) {
  timer.start(1ms, [&] { order += "t"; });
  process.post_completion(1ms, [&] { order += "c"; });
  process.crash();
  process.defer([&] { order += "d"; });
  process.restart();
  process.defer([&] { order += "new"; });
  world.run_for(1s);
  EXPECT_EQ(order, "new");
}

TEST_F(SimulatedProcessTest, ClockJumpFiresTimersEarly) {
  timer.start(1h, [&] { order += "t"; });
  process.advance_clock(1h);
  world.run_for(1ms);
  EXPECT_EQ(order, "t");
}

}  // namespace
}  // namespace steadydisk
