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

}  // namespace
}  // namespace steadydisk
