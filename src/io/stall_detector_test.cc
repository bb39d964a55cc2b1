#include "io/stall_detector.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr Instant kStart{1s};

TEST(StallDetectorTest, ReportsOnlyALongIterationThatEndedAfterTheStartTime) {
  StallDetector detector;
  detector.record_iteration(kStart, kStart + 1ms);
  EXPECT_EQ(detector.get_stall_count(), 0);
  detector.record_iteration(kStart + 2ms, kStart + 7ms);
  EXPECT_EQ(detector.get_stall_count(), 1);
  EXPECT_EQ(detector.get_stall_duration_since(kStart + 6ms), 5ms);
  EXPECT_EQ(detector.get_stall_duration_since(kStart + 8ms), 0ms);
}

TEST(StallDetectorTest, CountsAnOverdueTimerOnceAndJoinsConsecutiveStalls) {
  StallDetector detector;
  detector.record_iteration(kStart, kStart + 5ms);
  detector.record_iteration(kStart, kStart + 9ms);
  detector.record_iteration(kStart, kStart + 9100us);
  EXPECT_EQ(detector.get_stall_count(), 2);
  EXPECT_EQ(detector.get_stall_duration_since(kStart), 9ms);
  EXPECT_EQ(detector.get_iteration_latency().get_maximum(), 5ms);
}

}  // namespace
}  // namespace steadydisk
