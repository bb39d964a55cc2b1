#include <gtest/gtest.h>

#include "sched/paced_scheduler.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// A thread that is idle only when the test says so.
class BusyLoop final : public EventLoop {
 public:
  explicit BusyLoop(EventLoop& loop) : loop_(loop) {}

  Instant get_time() const override { return loop_.get_time(); }
  std::chrono::system_clock::time_point get_wall_time() const override { return {}; }
  TimerId start_timer(Instant deadline, Callback<> callback) override {
    return loop_.start_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId id) override { loop_.cancel_timer(id); }
  void post(Callback<> callback) override { defer(std::move(callback)); }
  void defer(Callback<> callback) override { loop_.defer(std::move(callback)); }
  void run_when_idle(Callback<> callback) override { idle_callback_ = std::move(callback); }

  void run_idle_iteration() {
    if (idle_callback_) {
      std::exchange(idle_callback_, nullptr)();
    }
  }

 private:
  EventLoop& loop_;
  Callback<> idle_callback_;
};

class IdlePriorityTest : public testing::Test {
 protected:
  static constexpr size_t kStepCost = 50'000;
  static constexpr uint64_t kRate = 100'000'000;

  IdlePriorityTest() { record_foreground_load(); }

  void submit_steps(int count) {
    for (; count > 0; --count) {
      scheduler.submit_step(WorkClass::kRebuild, kStepCost, [this](auto) { ++step_count; });
    }
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  BusyLoop loop{process};
  PacedScheduler scheduler{loop, {.mode = PacingMode::kFixedRate, .fixed_rate = kRate}};
  Timer load_timer{loop};
  int step_count = 0;

 private:
  void record_foreground_load() {
    scheduler.record_foreground_latency(DeviceOperation::kWrite, 300us);
    load_timer.start(10ms, [this] { record_foreground_load(); });
  }
};

TEST_F(IdlePriorityTest, EachIdleIterationRunsOneContinuationOrStep) {
  bool is_continued = false;
  submit_steps(4);
  scheduler.continue_step([&] { is_continued = true; });
  world.run_for(2ms);
  EXPECT_FALSE(is_continued);
  loop.run_idle_iteration();
  EXPECT_TRUE(is_continued);
  EXPECT_EQ(step_count, 0);
  loop.run_idle_iteration();
  EXPECT_EQ(step_count, 1);
}

TEST_F(IdlePriorityTest, ThreadThatIsNeverIdleRunsOnlyTheFloor) {
  submit_steps(2000);
  world.run_for(1s);
  EXPECT_NEAR(step_count * kStepCost, 50e6, 1e6);
}

TEST_F(IdlePriorityTest, OnlyTheFirstContinuationWaitsOnAThreadThatIsNeverIdle) {
  int continuation_count = 0;
  scheduler.continue_step([&] { ++continuation_count; });
  world.run_for(6ms);
  EXPECT_EQ(continuation_count, 1);
  scheduler.continue_step([&] { ++continuation_count; });
  EXPECT_EQ(continuation_count, 2);
}

TEST_F(IdlePriorityTest, WaitingForTheThreadCostsNoRate) {
  submit_steps(4000);
  for (int count = 0; count < 2500; ++count) {
    world.run_for(400us);
    loop.run_idle_iteration();
  }
  EXPECT_NEAR(step_count * kStepCost, kRate, 1e6);
}

TEST_F(IdlePriorityTest, StepsDoNotWaitWithoutForegroundLoad) {
  submit_steps(2000);
  load_timer.cancel();
  world.run_for(200ms);
  step_count = 0;
  world.run_for(500ms);
  EXPECT_NEAR(2 * step_count * kStepCost, kRate, 1e6);
}

}  // namespace
}  // namespace steadydisk
