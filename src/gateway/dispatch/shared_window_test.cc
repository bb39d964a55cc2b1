#include "gateway/dispatch/shared_window.h"

#include <gtest/gtest.h>

#include <list>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// Each flow tries to start one piece.
class SharedWindowTest : public testing::Test {
 protected:
  static constexpr size_t kCost = DispatchWindow::kBurstLimit / 4;

  struct Flow {
    Flow(SharedWindow& shared_window, EventLoop& event_loop)
        : window(shared_window), loop(event_loop) {
      member.set_excess_backlog(true);
    }
    void try_start_piece() {
      if (member.try_take_turn(kCost)) {
        reservation.emplace(window, kCost, loop.get_time());
      }
    }

    SharedWindow& window;
    EventLoop& loop;
    SharedWindow::Member member{window, [this] { try_start_piece(); }};
    std::optional<SharedWindow::Reservation> reservation;
  };

  Flow& add_flow() { return flows.emplace_back(window, process.get_runtime().loop); }
  void start_flows(size_t count) {
    while (flows.size() < count) {
      add_flow();
    }
    std::ranges::for_each(flows, &Flow::try_start_piece);
  }
  ptrdiff_t count_pieces() const {
    return std::ranges::count_if(flows,
                                 [](const Flow& flow) { return flow.reservation.has_value(); });
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "gateway"};
  SharedWindow window{process.get_runtime().loop};
  std::list<Flow> flows;
};

TEST_F(SharedWindowTest, FlowsNeedTurnsOnlyWhileThereAreMany) {
  while (flows.size() < SharedWindow::kFlowCount) {
    EXPECT_FALSE(add_flow().member.needs_turn());
  }
  EXPECT_TRUE(add_flow().member.needs_turn());
  EXPECT_TRUE(flows.front().member.needs_turn());
  flows.pop_back();
  EXPECT_FALSE(flows.front().member.needs_turn());
}

TEST_F(SharedWindowTest, TurnsFollowTheOrderOfArrival) {
  start_flows(12);
  EXPECT_EQ(count_pieces(), 4);
  flows.erase(std::next(flows.begin(), 4));
  flows.front().reservation.reset();
  flows.front().try_start_piece();
  window.grant_turns();
  EXPECT_EQ(count_pieces(), 4);
  EXPECT_FALSE(flows.front().reservation);
  EXPECT_TRUE(std::next(flows.begin(), 4)->reservation);
}

TEST_F(SharedWindowTest, StalledPiecesLeaveTheWindow) {
  start_flows(12);
  world.run_for(50ms);
  EXPECT_EQ(count_pieces(), 8);
  flows.front().reservation.reset();  // Its cost must not be released twice.
  window.grant_turns();
  EXPECT_EQ(count_pieces(), 7);
  world.run_for(50ms);
  EXPECT_EQ(count_pieces(), 11);
}

// One flow has unlimited demand, and its pieces meet delays that do not depend on the load.
class SharedWindowDelayTest : public SharedWindowTest {
 protected:
  struct Path {
    size_t request_bytes = 8 << 10;
    Duration delay{};
    Duration deferral_delay{};  // What a deferrable piece waits in addition.
  };

  // Returns the cost in flight once the limit has settled.
  size_t measure_cost_in_flight(Path path) {
    path_ = path;
    start_pieces();
    world.run_for(1900ms);
    return pieces_.size() * get_cost();
  }

 private:
  static constexpr Duration kBaseLatency = 400us;

  size_t get_cost() const {
    return get_transfer_cost(std::min(path_.request_bytes, kMaxPieceBytes));
  }

  void start_pieces() {
    while (member_.try_take_turn(get_cost())) {
      const auto piece = pieces_.emplace(pieces_.end(), window, get_cost(), loop_.get_time());
      const Duration latency =
          kBaseLatency + path_.delay + (piece->is_deferrable() ? path_.deferral_delay : 0ns);
      loop_.start_timer(loop_.get_time() + latency, [this, piece, latency] {
        piece->record_sample({get_cost(), path_.request_bytes, latency, kBaseLatency},
                             loop_.get_time());
        pieces_.erase(piece);
        window.grant_turns();
      });
    }
  }

  EventLoop& loop_ = process.get_runtime().loop;
  Path path_;
  SharedWindow::Member member_{window, [this] { start_pieces(); }};
  std::list<SharedWindow::Reservation> pieces_;
};

TEST_F(SharedWindowDelayTest, SmallRequestsMayQueueToShareTheirCosts) {
  EXPECT_GT(measure_cost_in_flight({.delay = 1500us}), 3 << 20);
  EXPECT_LT(measure_cost_in_flight({.delay = 5ms}), 1 << 20);
}

TEST_F(SharedWindowDelayTest, LargeRequestsKeepAShortQueue) {
  EXPECT_LT(measure_cost_in_flight({.request_bytes = 1 << 20, .delay = 1500us}), 256 << 10);
}

// With fewer pieces in flight than kFlowCount separate flows keep, slow nodes would be idle.
TEST_F(SharedWindowDelayTest, LongDelayLeavesOnePieceForEachFlow) {
  EXPECT_EQ(measure_cost_in_flight({.request_bytes = 1 << 20, .delay = 20ms}),
            SharedWindow::kFlowCount * get_transfer_cost(kMaxPieceBytes));
}

TEST_F(SharedWindowDelayTest, DeferralAtANodeIsNoQueueingDelay) {
  EXPECT_GT(measure_cost_in_flight({.delay = 1ms, .deferral_delay = 4ms}), 3 << 20);
}

}  // namespace
}  // namespace steadydisk
