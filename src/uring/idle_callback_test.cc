#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "uring/uring_event_loop.h"

namespace steadydisk {
namespace {

TEST(IdleCallbackTest, EachRunsOnlyAfterAllReadyEvents) {
  const auto loop = UringEventLoop::create().value();
  std::string order;
  Timer timer(*loop);
  const std::function<void(int)> start_timers = [&](int count) {
    timer.start(0ns, [&, count] {
      order += 't';
      if (count > 1) {
        start_timers(count - 1);
      }
    });
  };
  loop->run_when_idle([&] {
    order += '1';
    start_timers(2);
  });
  loop->run_when_idle([&] {
    order += '2';
    loop->stop();
  });
  start_timers(3);
  loop->run();
  EXPECT_EQ(order, "ttt1tt2");
}

}  // namespace
}  // namespace steadydisk
