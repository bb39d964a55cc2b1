#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "uring/uring_event_loop.h"

namespace steadydisk {
namespace {

TEST(ParallelTasksTest, RunsEveryTaskOnceAndConcurrently) {
  const auto loop = *UringEventLoop::create();
  for (const int task_count : {0, 2, 1000}) {
    std::vector<int> run_counts(task_count);
    std::latch first_two_tasks(2);
    const auto tasks = loop->start_tasks(
        task_count,
        [&](size_t index) {
          if (index < 2) {
            first_two_tasks.arrive_and_wait();
          }
          ++run_counts[index];
        },
        [&] { loop->stop(); });
    loop->run();
    EXPECT_EQ(std::ranges::count(run_counts, 1), task_count);
  }
}

TEST(ParallelTasksTest, DestroyedHandleCancelsTasksAndCallback) {
  const auto loop = *UringEventLoop::create();
  std::atomic<size_t> run_count = 0;
  bool is_done = false;
  loop->start_tasks(
          size_t{1} << 62, [&](size_t /*index*/) { ++run_count; }, [&] { is_done = true; })
      .reset();
  const size_t final_count = run_count;
  loop->post([&] { loop->stop(); });
  loop->run();
  EXPECT_FALSE(is_done);
  EXPECT_EQ(run_count, final_count);
}

}  // namespace
}  // namespace steadydisk
