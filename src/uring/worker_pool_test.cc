#include "uring/worker_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>
#include <semaphore>

namespace steadydisk {
namespace {

TEST(WorkerPoolTest, RunsUrgentJobsFirstAndThenTheNewest) {
  constexpr int kThreadCount = 3;
  std::latch blocked_threads(kThreadCount);
  std::latch finished_jobs(4);
  std::counting_semaphore<kThreadCount> permits(0);
  std::vector<int> order;
  WorkerPool pool("test", kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    pool.submit_job(
        [&] {
          blocked_threads.count_down();
          permits.acquire();
        },
        /*is_urgent=*/true);
  }
  blocked_threads.wait();
  for (int index = 0; index < 4; ++index) {
    pool.submit_job(
        [&, index] {
          order.push_back(index);
          finished_jobs.count_down();
        },
        /*is_urgent=*/index == 1);
  }
  permits.release();
  finished_jobs.wait();
  permits.release(kThreadCount - 1);
  EXPECT_THAT(order, testing::ElementsAre(1, 3, 2, 0));
}

}  // namespace
}  // namespace steadydisk
