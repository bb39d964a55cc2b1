#include "gateway/group/bulk_limiter.h"

#include <gtest/gtest.h>

#include "base/histogram.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

constexpr double kMaxRate = 44e6;

// Contended bulk writes to one group on each primary, through a FIFO link with an unlimited buffer.
class BulkFlow {
 public:
  BulkFlow(double link_rate, Duration latency, NodeId primary_count = 1)
      : link_rate_(link_rate), latency_(latency) {
    for (NodeId id = 1; id <= primary_count; ++id) {
      start_pieces(id);
    }
  }

  void repeat_sensitive_request(Duration interval) {
    limiter_.record_sensitive_request(process_.get_time());
    request_timer_.start(interval, [this, interval] { repeat_sensitive_request(interval); });
  }

  void set_latency(Duration latency) { latency_ = latency; }
  // Returns the bytes per second of the second after `warm_up`.
  double measure_rate(Duration warm_up) {
    world_.run_for(warm_up);
    completed_bytes.clear();
    queueing_delays = {};
    world_.run_for(1s);
    double total_bytes = 0;
    for (const auto& [id, bytes] : completed_bytes) {
      total_bytes += static_cast<double>(bytes);
    }
    return total_bytes;
  }
  Duration get_piece_duration() const {
    return std::chrono::duration_cast<Duration>(1s * limiter_.get_piece_bytes() / link_rate_);
  }

  LatencyHistogram queueing_delays;
  std::map<NodeId, size_t> completed_bytes;

 private:
  using Permits = std::list<std::optional<BulkLimiter::Permit>>;

  void start_pieces(NodeId id) {
    const BulkLimiter::Path path{id, true};
    while (permits_[id].size() < limiter_.get_group_piece_limit(path)) {
      const auto permit = permits_[id].emplace(permits_[id].end());
      permit->emplace(limiter_, path, limiter_.get_piece_bytes(),
                      [this, id, permit] { send_piece(id, permit); });
      if ((*permit)->is_granted()) {
        send_piece(id, permit);
      }
    }
  }

  void send_piece(NodeId id, Permits::iterator permit) {
    const Instant now = process_.get_time();
    queueing_delays.record(std::max(link_idle_time_, now) - now);
    link_idle_time_ = std::max(link_idle_time_, now) + get_piece_duration();
    const Duration jitter = world_.get_random().draw_duration(0us, 300us);
    process_.post_completion(link_idle_time_ + latency_ + jitter - now, [this, id, permit] {
      (*permit)->record_completion();
      permits_[id].erase(permit);
      completed_bytes[id] += limiter_.get_piece_bytes();
      start_pieces(id);
    });
  }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "gateway"};
  NodePool pool_{process_.get_runtime(), 1};  // Without a node's report, it counts as contended.
  BulkLimiter limiter_{pool_};
  double link_rate_;
  Duration latency_;
  Instant link_idle_time_;
  Timer request_timer_{process_};
  std::map<NodeId, Permits> permits_;
};

TEST(BulkLimiterTest, RateIsIndependentOfLatencyAndQueueIsBounded) {
  for (const double link_rate : {1250e6, 30e6, 12e6}) {
    for (const Duration latency : {400us, 1500us, 4500us, 20'000us}) {
      SCOPED_TRACE(fmt::format("link_rate={} latency_us={}", link_rate, latency / 1us));
      BulkFlow flow(link_rate, latency);
      const double rate = flow.measure_rate(2s);
      EXPECT_GT(rate, 0.75 * std::min(link_rate, kMaxRate));
      EXPECT_LT(rate, kMaxRate);
      const Duration max_delay =
          link_rate > kMaxRate ? 0us : 1ms + latency / 2 + flow.get_piece_duration();
      EXPECT_LE(flow.queueing_delays.get_quantile(0.99), max_delay + 10us);
    }
  }
}

TEST(BulkLimiterTest, PrimariesShareARateThatFallsWithTheGatewaysSmallRequests) {
  BulkFlow flow(10e9, 400us, 6);
  for (const auto& [request_interval, expected_rate] : {std::pair(10'000us, 6 * kMaxRate),
                                                        {125us, 164e6},
                                                        {20us, 87e6},
                                                        {10'000us, 6 * kMaxRate}}) {
    flow.repeat_sensitive_request(request_interval);
    EXPECT_NEAR(flow.measure_rate(300ms) / expected_rate, 1, 0.05);
    for (NodeId id = 1; id <= 6; ++id) {
      EXPECT_NEAR(static_cast<double>(flow.completed_bytes[id]) / expected_rate, 1.0 / 6, 0.02);
    }
  }
}

TEST(BulkLimiterTest, RecoversWhenThePathBecomesLonger) {
  BulkFlow flow(1250e6, 400us);
  EXPECT_GT(flow.measure_rate(1s), 0.9 * kMaxRate);
  flow.set_latency(4500us);
  EXPECT_GT(flow.measure_rate(11s), 0.9 * kMaxRate);
}

}  // namespace
}  // namespace steadydisk
