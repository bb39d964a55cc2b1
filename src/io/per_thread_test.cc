#include "io/per_thread.h"

#include <gmock/gmock.h>

#include "simio/simulated_loop_thread.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;

struct Counter {
  Counter(EventLoop& owner_loop, int initial_value) : loop(owner_loop), value(initial_value) {}
  ~Counter() { check_owner_thread(loop); }

  int add_value(int increment) {
    check_owner_thread(loop);
    return value += increment;
  }

  EventLoop& loop;
  int value;
  Timer timer{loop};
};

class PerThreadTest : public testing::Test {
 protected:
  PerThreadTest() {
    int value = 0;
    for (LoopThread* thread : std::vector<LoopThread*>{&first, &main, &second, &second}) {
      counters->add_instance(*thread, [&](Runtime runtime) {
        return std::make_unique<Counter>(runtime.loop, value += 10);
      });
    }
  }

  void start_gather() {
    counters->gather([](Counter& counter) { return counter.add_value(0); },
                     [this](std::vector<int> gathered) {
                       check_owner_thread(process);
                       values = std::move(gathered);
                     });
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "host"};
  CallingThread main{process.get_runtime()};
  SimulatedLoopThread first{process};
  SimulatedLoopThread second{process};
  std::optional<PerThread<Counter>> counters{process};
  std::vector<int> values;
};

TEST_F(PerThreadTest, GatherFollowsEarlierMessagesAndWaitsForAStalledThread) {
  first.get_loop().stall_thread(1s);
  counters->broadcast([](Counter& counter) { counter.add_value(1); });
  counters->post(2, [](Counter& counter) { counter.value *= 2; });
  start_gather();
  world.run_for(999ms);
  EXPECT_THAT(values, ElementsAre());
  world.run_for(2ms);
  EXPECT_THAT(values, ElementsAre(11, 21, 62, 41));
}

TEST_F(PerThreadTest, InstanceRepliesLater) {
  counters->call_async<std::unique_ptr<int>>(
      2,
      [](Counter& counter, Callback<std::unique_ptr<int>> reply) {
        counter.timer.start(5ms, [&counter, reply = std::move(reply)]() mutable {
          reply(std::make_unique<int>(counter.value));
        });
      },
      [this](std::unique_ptr<int> value) { values.push_back(*value); });
  counters->call(
      0, [](Counter& counter) { return counter.value; },
      [this](int value) { values.push_back(value); });
  world.run_for(1s);
  EXPECT_THAT(values, ElementsAre(10, 30));
}

TEST_F(PerThreadTest, DestructionDropsMessagesAndResults) {
  const Mailbox<Counter> mailbox = counters->get_mailbox(0);
  process.stall_thread(1s);
  start_gather();
  world.run_for(1ms);
  counters.reset();
  mailbox.post([](Counter&) { ADD_FAILURE() << "the instance has been destroyed"; });
  world.run_for(2s);
  EXPECT_THAT(values, ElementsAre());
}

TEST_F(PerThreadTest, UseFromAnotherThreadAborts) {
  const auto run_on_main_thread = [this](Callback<> callback) {
    process.post(std::move(callback));
    world.run_for(1ms);
  };
  run_on_main_thread([this] { EXPECT_EQ(counters->get_instance(1).value, 20); });
  EXPECT_DEATH(run_on_main_thread([this] { counters->get_instance(0); }), "does not own it");
  EXPECT_DEATH(run_on_main_thread([this] { first.get_loop().defer([] {}); }), "does not own it");
}

}  // namespace
}  // namespace steadydisk
