#include "gateway/dispatch/dispatch_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "gateway/dispatch/base_latency.h"

namespace steadydisk {
namespace {

constexpr size_t kQueuedCost = 2 * get_transfer_cost(kMaxPieceBytes);

// Flows with unlimited demand share one FIFO server, which a fixed delay follows.
class DispatchWindowTest : public testing::Test {
 protected:
  struct Flow {
    DispatchWindow window;
    size_t request_bytes;
    double served_cost = 0;
  };
  struct Summary {
    double utilization = 0;
    Duration max_latency{};
  };

  Flow& add_flow(size_t request_bytes) {
    return flows.emplace_back(Flow{{kQueuedCost, DispatchWindow::kBurstLimit}, request_bytes});
  }

  Summary run_flows(Duration duration) {
    Summary summary;
    for (Flow& flow : flows) {
      flow.served_cost = 0;
    }
    for (const Instant end_time = now_ + duration; now_ < end_time;
         now_ += time_per_cost * 20'000) {
      for (; !pieces_.empty() && pieces_.front().end_time <= now_; pieces_.pop_front()) {
        const auto& [flow, cost, start_time, piece_end_time] = pieces_.front();
        const Duration latency = now_ - start_time;
        flow->window.record_sample(
            {cost, flow->request_bytes, latency, base_latency_.record_latency(latency, now_),
             tolerated_delay, true, static_cast<double>(flows.size())},
            now_);
        flow->window.remove_piece(cost);
        flow->served_cost += static_cast<double>(cost);
        summary.utilization += static_cast<double>(cost) * time_per_cost / duration;
        summary.max_latency = std::max(summary.max_latency, latency);
      }
      if (has_unqueued_samples) {
        base_latency_.record_latency(fixed_delay, now_);
      }
      for (Flow& flow : flows) {
        start_pieces(flow);
      }
    }
    return summary;
  }

  Duration time_per_cost = 1ns;
  Duration fixed_delay = 500us;
  Duration tolerated_delay{};
  bool has_unqueued_samples = true;  // As other volumes' requests provide.
  std::list<Flow> flows;

 private:
  struct Piece {
    Flow* flow;
    size_t cost;
    Instant start_time;
    Instant end_time;
  };

  void start_pieces(Flow& flow) {
    const size_t cost = get_transfer_cost(std::min(flow.request_bytes, kMaxPieceBytes));
    while (flow.window.get_start_time(cost) <= now_) {
      flow.window.add_piece(cost, now_);
      idle_time_ = std::max(idle_time_, now_) + time_per_cost * static_cast<int64_t>(cost);
      pieces_.push_back({&flow, cost, now_, idle_time_ + fixed_delay});
    }
  }

  Instant now_{1h};
  Instant idle_time_;
  BaseLatency base_latency_;
  std::deque<Piece> pieces_;
};

TEST_F(DispatchWindowTest, FillsThePathWithABoundedQueueAtAnyRoundTrip) {
  time_per_cost = 4ns;
  add_flow(1 << 20);
  for (const Duration delay : {500us, 4500us, 12'000us, 500us}) {
    fixed_delay = delay;
    run_flows(6s);
    const Summary summary = run_flows(1s);
    EXPECT_GT(summary.utilization, 0.95) << "delay_us=" << delay / 1us;
    EXPECT_LT(summary.max_latency, delay * 5 / 4 + 1500us) << "delay_us=" << delay / 1us;
  }
}

TEST_F(DispatchWindowTest, ToleratedDelayLengthensTheQueueByAsMuch) {
  add_flow(1 << 20);
  run_flows(1s);
  const Duration initial_latency = run_flows(100ms).max_latency;
  tolerated_delay = 1ms;
  run_flows(1s);
  EXPECT_NEAR((run_flows(100ms).max_latency - initial_latency) / 1.0ms, 1, 0.2);
}

TEST_F(DispatchWindowTest, LaterFlowsGetSimilarRatesAndAddLittleDelay) {
  add_flow(1 << 20);
  run_flows(1s);
  while (flows.size() < 30) {
    add_flow(1 << 20);
  }
  run_flows(2s);
  const Summary summary = run_flows(1s);
  // One piece of each flow would queue for 2.2 ms.
  EXPECT_LT(summary.max_latency, fixed_delay + 1100us);
  EXPECT_GT(summary.utilization, 0.7);
  const auto [slowest, fastest] = std::ranges::minmax_element(flows, {}, &Flow::served_cost);
  EXPECT_GT(slowest->served_cost, 0.4 * fastest->served_cost);
}

TEST_F(DispatchWindowTest, SmallRequestsKeepTheirRateBesideManyLargeFlows) {
  const Flow& small_flow = add_flow(8 << 10);
  while (flows.size() < 30) {
    add_flow(1 << 20);
  }
  run_flows(2s);
  run_flows(1s);
  EXPECT_GT(small_flow.served_cost, 0.4e9);
  EXPECT_LT(small_flow.served_cost, 0.65e9);
  EXPECT_GT(std::ranges::min_element(flows, {}, &Flow::served_cost)->served_cost, 0.29e9 / 30);
  EXPECT_GT(flows.back().served_cost, 0.4e9 / 30);
}

TEST_F(DispatchWindowTest, LastingOverloadLeavesOnePieceOfEachFlowInFlight) {
  time_per_cost = 100ns;
  has_unqueued_samples = false;
  tolerated_delay = 1ms;
  while (flows.size() < 50) {
    add_flow(256 << 10);
  }
  run_flows(5min);
  const Summary summary = run_flows(10s);
  EXPECT_GT(summary.utilization, 0.99);
  EXPECT_LT(summary.max_latency, 55 * time_per_cost * int64_t{get_transfer_cost(kMaxPieceBytes)});
}

// The limit after 2 s of 8 KiB requests at 20,000 a second, each with 1 ms of jitter.
size_t compute_limit_under_jitter(bool is_excess, Duration path_latency, size_t node_count = 1) {
  DispatchWindow window(kQueuedReadCost, DispatchWindow::kBurstLimit);
  window.record_arrival(get_transfer_cost(8 << 10), /*has_backlog=*/is_excess, Instant(1h));
  for (Instant now(1h); now < Instant(1h + 2s); now += 50us) {
    window.record_sample({.cost = get_transfer_cost(8 << 10),
                          .request_bytes = 8 << 10,
                          .latency = path_latency * 5 / 4 + 1ms,
                          .base_latency = path_latency,
                          .path_latency = path_latency,
                          .node_count = node_count},
                         now);
  }
  return window.get_limit();
}

TEST(DispatchWindowJitterTest, JitterThrottlesOnlyAnExcessFlowOnAShortPath) {
  EXPECT_LT(compute_limit_under_jitter(/*is_excess=*/true, 200us), kQueuedReadCost);
  EXPECT_EQ(compute_limit_under_jitter(/*is_excess=*/false, 200us), DispatchWindow::kBurstLimit);
  EXPECT_EQ(compute_limit_under_jitter(/*is_excess=*/true, 2ms), DispatchWindow::kBurstLimit);
}

TEST(DispatchWindowJitterTest, ExcessFlowKeepsAQueueAtEachNode) {
  EXPECT_LT(compute_limit_under_jitter(/*is_excess=*/true, 200us, /*node_count=*/3),
            kQueuedReadCost);
  EXPECT_EQ(compute_limit_under_jitter(/*is_excess=*/true, 200us, /*node_count=*/12),
            DispatchWindow::kBurstLimit);
}

}  // namespace
}  // namespace steadydisk
