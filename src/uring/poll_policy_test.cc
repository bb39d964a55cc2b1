#include "uring/poll_policy.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr Duration kMaxPollDuration = 500us;
constexpr Instant kStartTime{1h};

void record_waits(PollPolicy& policy, Duration duration) {
  for (int count = 0; count < 16; ++count) {
    policy.record_wait(duration);
  }
}

// Advances `now` past a long yield and the suspension that follows, and returns the suspension.
Duration measure_suspension(PollPolicy& policy, Instant& now) {
  const Instant start_time = now += 3ms;
  policy.record_yield(now - 3ms, now);
  while (!policy.should_poll(now, now)) {
    now += 1ms;
  }
  return now - start_time;
}

TEST(PollPolicyTest, PollsForABoundedTimeAndOnlyWhileEventsAreFrequent) {
  PollPolicy policy(kMaxPollDuration);
  record_waits(policy, 1s);
  EXPECT_FALSE(policy.should_poll(kStartTime, kStartTime));
  record_waits(policy, 100us);
  EXPECT_TRUE(policy.should_poll(kStartTime, kStartTime + kMaxPollDuration - 1us));
  EXPECT_FALSE(policy.should_poll(kStartTime, kStartTime + kMaxPollDuration));
}

TEST(PollPolicyTest, NeverPollsWithAZeroBound) {
  PollPolicy policy(0s);
  record_waits(policy, 0s);
  EXPECT_FALSE(policy.should_poll(kStartTime, kStartTime));
}

TEST(PollPolicyTest, BacksOffWhileLongYieldsRecur) {
  PollPolicy policy(kMaxPollDuration);
  Instant now = kStartTime;
  for (const Duration expected_suspension : {16ms, 64ms, 256ms, 1024ms, 4000ms, 4000ms}) {
    EXPECT_EQ(measure_suspension(policy, now), expected_suspension);
  }
  for (const Instant end_time = now + PollPolicy::kRecoveryPollDuration; now < end_time;
       now += 10us) {
    policy.record_yield(now, now + 10us);
  }
  EXPECT_EQ(measure_suspension(policy, now), PollPolicy::kMinSuspension);
}

}  // namespace
}  // namespace steadydisk
