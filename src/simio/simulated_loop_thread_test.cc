#include "simio/simulated_loop_thread.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

class SimulatedLoopThreadTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = loop.listen("host:1",
                           [this](std::unique_ptr<Connection> connection) {
                             server = std::move(connection);
                             server->start({.on_data = [this](auto) { order += "r"; },
                                            .on_close = [](const Error&) {}});
                           })
                   .value();
    client = peer.connect("host:1");
    client->start({.on_data = [](auto) {}, .on_close = [this](const Error&) { order += "c"; }});
    world.run_for(1ms);
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "host"};
  SimulatedProcess peer{world, "peer"};
  SimulatedLoopThread thread{process};
  SimulatedProcess& loop = thread.get_loop();
  Timer main_timer{process};
  Timer thread_timer{loop};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> server;
  std::unique_ptr<Connection> client;
  std::string order;
};

TEST_F(SimulatedLoopThreadTest, StallStopsOnlyItsOwnTimersAndSockets) {
  thread_timer.start(1ms, [&] { order += "t"; });
  main_timer.start(5ms, [&] { order += "m"; });
  loop.stall_thread(10ms);
  client->send(Buffer::allocate_zeroed(1));
  world.run_for(9ms);
  EXPECT_EQ(order, "m");
  world.run_for(2ms);
  EXPECT_EQ(order, "mrt");
}

TEST_F(SimulatedLoopThreadTest, SharesThePausesAndTheClockOfItsProcess) {
  thread_timer.start(1h, [&] { order += "t"; });
  process.set_paused(true);
  process.advance_clock(1h);
  world.run_for(1s);
  EXPECT_EQ(order, "");
  EXPECT_EQ(loop.get_time(), process.get_time());
  process.set_paused(false);
  world.run_for(1ms);
  EXPECT_EQ(order, "t");
}

TEST_F(SimulatedLoopThreadTest, CrashesAndRestartsWithItsProcess) {
  thread_timer.start(1ms, [&] { order += "t"; });
  loop.stall_thread(1h);
  process.crash();
  world.run_for(1s);
  process.restart();
  loop.post([&] { order += "p"; });
  world.run_for(1s);
  EXPECT_EQ(order, "cp");
}

}  // namespace
}  // namespace steadydisk
