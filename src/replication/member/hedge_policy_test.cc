#include "replication/member/hedge_policy.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr size_t kSmallBytes = 8 << 10;
constexpr size_t kLargeBytes = 128 << 10;

// Evenly spread over 200 us above `minimum`. Every `stall_period`th takes 20 ms.
void record_writes(HedgePolicy& policy, size_t data_bytes, Duration minimum,
                   int stall_period = 1000) {
  for (int count = 1; count <= 64; ++count) {
    policy.record_write(data_bytes,
                        count % stall_period == 0 ? 20ms : minimum + 200us * count / 64);
  }
}

TEST(HedgePolicyTest, RoundTripAddsToTheDelayOnce) {
  HedgePolicy policy;
  record_writes(policy, kSmallBytes, 400us);
  const Duration local_delay = policy.get_delay(kSmallBytes);
  EXPECT_GT(local_delay, 600us);
  EXPECT_LT(local_delay, 1ms);
  record_writes(policy, kSmallBytes, 400us + 2400us);
  EXPECT_GE(policy.get_delay(kSmallBytes), local_delay + 2400us);
  EXPECT_LE(policy.get_delay(kSmallBytes), local_delay + 2400us * 9 / 8);
}

TEST(HedgePolicyTest, StallsAndLargeWritesDoNotDelayTheHedgeOfSmallOnes) {
  HedgePolicy policy;
  record_writes(policy, kSmallBytes, 400us, /*stall_period=*/5);
  record_writes(policy, kLargeBytes, 8ms);
  EXPECT_LT(policy.get_delay(kSmallBytes), 1100us);
  EXPECT_GT(policy.get_delay(kLargeBytes), 8200us);
}

TEST(HedgePolicyTest, HedgesOneWriteInEightWhenAllAreLate) {
  HedgePolicy policy;
  ASSERT_TRUE(policy.take_budget(HedgePolicy::kMaxEntryCount));
  int hedged_count = 0;
  for (int count = 0; count < 8000; ++count) {
    policy.record_write(kSmallBytes, 20ms);
    hedged_count += policy.take_budget(1) ? 1 : 0;
  }
  EXPECT_EQ(hedged_count, 1000);
}

TEST(HedgePolicyTest, OnlyAHedgeThatHalvedTheLatencyIsRefunded) {
  HedgePolicy policy;
  ASSERT_TRUE(policy.take_budget(HedgePolicy::kMaxEntryCount));
  policy.record_secured_commit(10ms, 15ms);
  EXPECT_FALSE(policy.take_budget(1));
  policy.record_secured_commit(2ms, 15ms);
  EXPECT_TRUE(policy.take_budget(1));
  EXPECT_FALSE(policy.take_budget(1));
}

}  // namespace
}  // namespace steadydisk
