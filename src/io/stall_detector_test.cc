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

TEST(StallDetectorTest, ExtendsTheRequestsThatAStallHasDelayed) {
  StallDetector detector;
  detector.begin_iteration(kStart);
  EXPECT_EQ(detector.get_earliest_arrival_time(kStart + 1ms), kStart + 1ms);
  EXPECT_EQ(detector.get_earliest_arrival_time(kStart + 30ms), kStart);
  detector.record_iteration(kStart, kStart + 30ms);
  detector.begin_iteration(kStart + 31ms);
  EXPECT_EQ(detector.get_earliest_arrival_time(kStart + 31ms), kStart);
  detector.begin_iteration(kStart + 33ms);
  EXPECT_EQ(detector.get_earliest_arrival_time(kStart + 33ms), kStart + 33ms);

  EXPECT_EQ(detector.get_departure_time(kStart - 1ms), kStart - 1ms);
  EXPECT_EQ(detector.get_departure_time(kStart + 1ms), kStart + 30ms);
  EXPECT_EQ(detector.get_departure_time(kStart + 31ms), kStart + 31ms);
  EXPECT_EQ(detector.get_stall_overlap(kStart - 9ms, kStart + 4ms), 4ms);
  EXPECT_EQ(detector.get_stall_overlap(kStart - 9ms, kStart - 1ms), 0ms);
}

TEST(StallDetectorTest, ShortStallDoesNotHideAnEarlierLongOne) {
  StallDetector detector;
  detector.record_iteration(kStart, kStart + 30ms);
  detector.record_iteration(kStart + 31ms, kStart + 34ms);
  EXPECT_EQ(detector.get_stall_overlap(kStart, kStart + 35ms), 33ms);
  EXPECT_EQ(detector.get_stall_duration_since(kStart + 30'100us), 33ms);
  EXPECT_EQ(detector.get_departure_time(kStart + 1ms), kStart + 30ms);
}

TEST(StallDetectorTest, LoadTellsLongIterationsFromShortOnesOfEqualUtilization) {
  for (const Duration duration : {Duration(20us), Duration(1ms)}) {
    StallDetector detector;
    detector.start_detection(kStart);
    for (Instant time = kStart; time < kStart + 100ms; time += 2 * duration) {
      detector.record_iteration(time + duration, time + 2 * duration);
    }
    EXPECT_EQ(detector.get_load().utilization, 0.5);
    EXPECT_EQ(detector.get_load().mean_delay, duration / 4);
    detector.record_iteration(kStart + 1s, kStart + 1s);
    EXPECT_EQ(detector.get_load().utilization, 0);
  }
}

}  // namespace
}  // namespace steadydisk
