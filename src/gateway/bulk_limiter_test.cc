#include "gateway/bulk_limiter.h"

#include <gtest/gtest.h>

#include "base/histogram.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

constexpr double kMaxRate = 44e6;

// One group's contended bulk writes, through a FIFO link with an unlimited buffer.
class BulkFlow {
 public:
  BulkFlow(double link_rate, Duration latency) : link_rate_(link_rate), latency_(latency) {
    start_pieces();
  }

  void set_latency(Duration latency) { latency_ = latency; }
  // Returns the bytes per second of the second after `warm_up`.
  double measure_rate(Duration warm_up) {
    world_.run_for(warm_up);
    completed_bytes_ = 0;
    queueing_delays = {};
    world_.run_for(1s);
    return static_cast<double>(completed_bytes_);
  }
  Duration get_piece_duration() const {
    return std::chrono::duration_cast<Duration>(1s * limiter_.get_piece_bytes() / link_rate_);
  }

  LatencyHistogram queueing_delays;

 private:
  using Permits = std::list<std::optional<BulkLimiter::Permit>>;
  static constexpr BulkLimiter::Path kPath{1, true};

  void start_pieces() {
    while (permits_.size() < limiter_.get_group_piece_limit(kPath)) {
      const auto permit = permits_.emplace(permits_.end());
      permit->emplace(limiter_, kPath, limiter_.get_piece_bytes(),
                      [this, permit] { send_piece(permit); });
      if ((*permit)->is_granted()) {
        send_piece(permit);
      }
    }
  }

  void send_piece(Permits::iterator permit) {
    const Instant now = process_.get_time();
    queueing_delays.record(std::max(link_idle_time_, now) - now);
    link_idle_time_ = std::max(link_idle_time_, now) + get_piece_duration();
    const Duration jitter = world_.get_random().draw_duration(0us, 300us);
    process_.post_completion(link_idle_time_ + latency_ + jitter - now, [this, permit] {
      (*permit)->record_completion();
      permits_.erase(permit);
      completed_bytes_ += limiter_.get_piece_bytes();
      start_pieces();
    });
  }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "gateway"};
  NodePool pool_{process_.get_runtime(), 1};  // Without a node's report, it counts as contended.
  BulkLimiter limiter_{pool_};
  double link_rate_;
  Duration latency_;
  Instant link_idle_time_;
  size_t completed_bytes_ = 0;
  Permits permits_;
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

TEST(BulkLimiterTest, RecoversWhenThePathBecomesLonger) {
  BulkFlow flow(1250e6, 400us);
  EXPECT_GT(flow.measure_rate(1s), 0.9 * kMaxRate);
  flow.set_latency(4500us);
  EXPECT_GT(flow.measure_rate(11s), 0.9 * kMaxRate);
}

}  // namespace
}  // namespace steadydisk
