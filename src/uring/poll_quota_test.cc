#include "uring/poll_quota.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(PollQuotaPolicyTest, QuotaMustCoverThePollersAndOneMoreCpuOrTheAffinity) {
  PollQuotaPolicy policy;
  EXPECT_TRUE(policy.evaluate_quota({}, /*affinity_count=*/32, /*poller_count=*/4));
  EXPECT_FALSE(policy.evaluate_quota({.cpu_count = 0.75}, 1, 1));
  EXPECT_TRUE(policy.evaluate_quota({.cpu_count = 1}, 1, 1));
  EXPECT_FALSE(policy.evaluate_quota({.cpu_count = 1}, 32, 0));
  EXPECT_TRUE(policy.evaluate_quota({.cpu_count = 2}, 32, 1));
  EXPECT_FALSE(policy.evaluate_quota({.cpu_count = 2}, 32, 2));
}

TEST(PollQuotaPolicyTest, ThrottlingEndsPollingUntilTheQuotaChanges) {
  PollQuotaPolicy policy;
  EXPECT_TRUE(policy.evaluate_quota({.cpu_count = 4, .throttled_period_count = 7}, 32, 1));
  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(policy.evaluate_quota({.cpu_count = 4, .throttled_period_count = 8}, 32, 1));
  }
  EXPECT_TRUE(policy.evaluate_quota({.cpu_count = 8, .throttled_period_count = 8}, 32, 1));
}

}  // namespace
}  // namespace steadydisk
