#include "gateway/group/congestion_limit.h"

#include <gtest/gtest.h>

#include <list>

namespace steadydisk {
namespace {

constexpr size_t kPieceBytes = 128 << 10;

class CongestionLimitTest : public testing::Test {
 protected:
  using Charges = std::list<CongestionLimit::Charge>;

  void fill_flow(CongestionLimit::Flow& flow, Charges& charges) const {
    while (flow.has_capacity()) {
      charges.emplace_back(flow, kPieceBytes, now_);
    }
  }
  // Completes the pieces that are in flight, and replaces each as far as the limit allows.
  void run_round_trip(Duration latency) {
    fill_flow(flow_, charges_);
    now_ += latency;
    for (size_t count = charges_.size(); count > 0; --count) {
      charges_.front().record_completion(now_);
      charges_.pop_front();
      fill_flow(flow_, charges_);
    }
  }

  Instant now_;
  CongestionLimit limit_;
  CongestionLimit::Flow flow_{limit_};
  Charges charges_;
};

TEST_F(CongestionLimitTest, SlowPiecesLowerItToTheMinimumAndFastOnesRestoreIt) {
  run_round_trip(10s);
  EXPECT_EQ(limit_.get_bytes(), CongestionLimit::kInitialBytes / 2);
  run_round_trip(10s);
  EXPECT_EQ(limit_.get_bytes(), CongestionLimit::kMinBytes);
  for (int count = 0; count < 3; ++count) {
    run_round_trip(1ms);
  }
  EXPECT_GT(limit_.get_bytes(), 2 * CongestionLimit::kInitialBytes);
  charges_.clear();
  EXPECT_EQ(limit_.get_bytes(), CongestionLimit::kInitialBytes);
}

TEST_F(CongestionLimitTest, DoesNotGrowWhileItLimitsNothing) {
  charges_.emplace_back(flow_, kPieceBytes, now_);
  for (int count = 0; count < 1000; ++count) {
    CongestionLimit::Charge(flow_, kPieceBytes, now_).record_completion(now_ + 1ms);
  }
  EXPECT_EQ(limit_.get_bytes(), CongestionLimit::kInitialBytes);
}

TEST_F(CongestionLimitTest, BlockedFlowLeavesAnotherItsShare) {
  fill_flow(flow_, charges_);
  CongestionLimit::Flow other_flow(limit_);
  Charges other_charges;
  fill_flow(other_flow, other_charges);
  EXPECT_EQ(other_charges.size() * kPieceBytes, CongestionLimit::kInitialBytes / 2);
}

}  // namespace
}  // namespace steadydisk
