#include "wire/peak_request_rate.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(PeakRequestRateTest, ExpiredPeakFallsToTheHighestLaterReport) {
  const Instant start_time;
  PeakRequestRate peak;
  peak.record_rate(10'001, start_time);
  peak.record_rate(50, start_time + 50ms);
  peak.record_rate(10'000, start_time + 100ms);
  peak.record_rate(50, start_time + 200ms);
  EXPECT_EQ(peak.get_rate(start_time + 249ms), 10'001);
  EXPECT_EQ(peak.get_rate(start_time + 250ms), 10'000);
  EXPECT_EQ(peak.get_rate(start_time + 350ms), 50);
  EXPECT_EQ(peak.get_rate(start_time + 450ms), 0);
}

TEST(PeakRequestRateTest, ReportReplacesOnlyThatOfItsSource) {
  const Instant start_time;
  PeakRequestRate peak;
  peak.record_rate(10'000, start_time, /*source_id=*/1);
  peak.record_rate(500, start_time + 50ms, /*source_id=*/2);
  EXPECT_EQ(peak.get_rate(start_time + 50ms), 10'000);
  peak.record_rate(50, start_time + 100ms, /*source_id=*/1);
  EXPECT_EQ(peak.get_rate(start_time + 100ms), 500);
}

}  // namespace
}  // namespace steadydisk
