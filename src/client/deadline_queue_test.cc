#include "client/deadline_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

TEST(DeadlineQueueTest, RunsEachDeadlineAtItsLastStartUnlessCancelled) {
  SimulatedWorld world;
  SimulatedProcess process(world, "client");
  DeadlineQueue queue(process);
  std::deque<Deadline> deadlines;
  std::map<size_t, Instant> expected_times;
  std::map<size_t, Instant> actual_times;
  for (size_t index = 0; index < 500; ++index) {
    deadlines.emplace_back(queue, [&, index] { actual_times[index] = process.get_time(); });
  }
  for (int step = 0; step < 3000; ++step) {
    const size_t index = world.get_random().draw_below(deadlines.size());
    const Duration delay = world.get_random().draw_duration(1ms, 1s);
    deadlines[index].start(delay);
    expected_times[index] = process.get_time() + delay;
    if (step % 3 == 0) {
      deadlines[index].cancel();
      expected_times.erase(index);
    }
  }
  world.run_for(2s);
  ASSERT_EQ(actual_times.size(), expected_times.size());
  for (const auto& [index, time] : expected_times) {
    EXPECT_GE(actual_times[index], time);
    EXPECT_LT(actual_times[index], time + 100us);
  }
}

}  // namespace
}  // namespace steadydisk
