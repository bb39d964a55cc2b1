#include "replication/member/fetch_window.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// 16 fills fetch from one source through a FIFO link with an unlimited buffer.
class LinkModel {
 public:
  LinkModel(Duration reply_duration, Duration round_trip, Duration foreground_delay = 400us)
      : reply_duration_(reply_duration),
        round_trip_(round_trip),
        foreground_delay_(foreground_delay) {
    for (auto& slot : slots_) {
      request_slot(slot);
    }
    world_.run_for(5s);
  }
  ~LinkModel() { lifetime_.reset(); }

  double get_utilization() const { return 1.0 * reply_count_ * reply_duration_ / 5s; }

  Instant get_time() const { return process_.get_time(); }

  FetchWindow window;
  Duration max_queueing_delay{};

 private:
  using Slot = std::optional<FetchWindow::Slot>;

  void request_slot(Slot& slot) {
    slot.emplace(window, false, lifetime_.bind([&] { send_fetch(slot); }));
    if (slot->is_granted()) {
      send_fetch(slot);
    }
  }

  void send_fetch(Slot& slot) {
    const Instant now = process_.get_time();
    max_queueing_delay = std::max(max_queueing_delay, link_idle_time_ - now);
    link_idle_time_ = std::max(link_idle_time_, now) + reply_duration_;
    timers_.emplace_back(process_).start(link_idle_time_ + round_trip_ - now, [&, now] {
      ++reply_count_;
      window.record_reply(process_.get_time() - now, foreground_delay_, process_.get_time());
      request_slot(slot);
    });
  }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "node"};
  Duration reply_duration_;
  Duration round_trip_;
  Duration foreground_delay_;
  Instant link_idle_time_;
  uint32_t reply_count_ = 0;
  std::list<Timer> timers_;
  std::array<Slot, 16> slots_;
  Lifetime lifetime_;
};

TEST(FetchWindowTest, FillsALinkWithoutFillingItsBuffer) {
  // Steps of 64 KiB at 1 Gbit/s, 100 Mbit/s and 20 Mbit/s.
  for (const Duration reply_duration : {500us, 5000us, 25000us}) {
    const LinkModel link(reply_duration, 200us);
    EXPECT_GT(link.get_utilization(), 0.9);
    EXPECT_LE(link.max_queueing_delay, 2ms + reply_duration);
  }
}

TEST(FetchWindowTest, SlowDevicesDoNotPermitALongNetworkQueue) {
  const LinkModel link(25ms, 200us, /*foreground_delay=*/200ms);
  EXPECT_GT(link.get_utilization(), 0.9);
  EXPECT_LE(link.max_queueing_delay, 50ms);
}

TEST(FetchWindowTest, OpensOnALongFastLink) {
  const LinkModel link(50us, 10ms);
  EXPECT_GE(link.window.get_limit(), 16);
}

TEST(FetchWindowTest, DoesNotTakeBusyThreadsForANetworkQueue) {
  for (const Duration foreground_delay : {600us, 2700us}) {
    LinkModel link(20us, 100us);
    const size_t initial_limit = link.window.get_limit();
    for (int reply = 0; reply < 200; ++reply) {
      link.window.record_reply(3400us, foreground_delay, link.get_time());
    }
    EXPECT_EQ(link.window.get_limit(), foreground_delay < 1ms ? 1 : initial_limit);
  }
}

TEST(FetchWindowTest, GrantsCriticalSlotsFirst) {
  FetchWindow window;
  std::optional<FetchWindow::Slot> first(std::in_place, window, false, [] {});
  const FetchWindow::Slot ordinary(window, false, [] {});
  const FetchWindow::Slot critical(window, true, [] {});
  first.reset();
  EXPECT_TRUE(critical.is_granted());
  EXPECT_FALSE(ordinary.is_granted());
}

}  // namespace
}  // namespace steadydisk
