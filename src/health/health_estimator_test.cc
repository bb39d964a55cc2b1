#include "health/health_estimator.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "base/random.h"

namespace steadydisk {
namespace {

constexpr NodeId kNodeCount = 12;
constexpr NodeId kVictimId = 3;
constexpr Duration kHealthy = 200us;
using NodeIds = std::set<NodeId>;

class HealthEstimatorTest : public testing::Test {
 protected:
  HealthEstimatorTest() { sample_victim(1s, kHealthy); }

  // Samples every node every 10 ms. Returns those that were slow at any time.
  NodeIds sample_nodes(Duration duration, const std::function<Duration(NodeId)>& get_sample) {
    NodeIds slow_ids;
    for (const Instant end_time = now + duration; now < end_time; now += 10ms) {
      for (NodeId id = 1; id <= kNodeCount; ++id) {
        estimator.record_sample(id, now, get_sample(id));
        if (estimator.get_estimate(id).is_slow()) {
          slow_ids.insert(id);
        }
      }
    }
    return slow_ids;
  }
  NodeIds sample_victim(Duration duration, Duration sample, double probability = 1) {
    return sample_nodes(duration, [&](NodeId id) {
      return id == kVictimId && random.draw_chance(probability) ? sample : kHealthy;
    });
  }

  HealthEstimator estimator;
  const NodeEstimate& victim = estimator.get_estimate(kVictimId);
  Instant now{1h};
  Random random{1};
};

TEST_F(HealthEstimatorTest, DetectsAConstantDelayAndItsEnd) {
  EXPECT_EQ(sample_victim(120ms, 2ms), NodeIds{kVictimId});
  EXPECT_TRUE(victim.signal.is_constantly_late());
  EXPECT_EQ(victim.late_delay, 2ms);
  sample_victim(1min, 2ms);
  EXPECT_FALSE(victim.signal.is_inconclusive());
  sample_victim(100ms, kHealthy);
  EXPECT_TRUE(victim.is_slow() && victim.signal.is_inconclusive());
  sample_victim(200ms, kHealthy);
  EXPECT_FALSE(victim.is_slow());
}

TEST_F(HealthEstimatorTest, ThreeVeryLongSamplesSuffice) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(victim.is_slow());
    estimator.record_sample(kVictimId, now += 500ms, 500ms);
  }
  EXPECT_TRUE(victim.is_slow());
}

TEST_F(HealthEstimatorTest, KeepsAnIntermittentlyLateNodeSlow) {
  EXPECT_EQ(sample_victim(3s, 4ms, 0.1), NodeIds{kVictimId});
  for (int count = 0; count < 600; ++count) {
    sample_victim(100ms, 4ms, 0.1);
    ASSERT_TRUE(victim.is_slow());
  }
  EXPECT_FALSE(victim.signal.is_constantly_late());
}

TEST_F(HealthEstimatorTest, TimeWithoutSamplesChangesNoVerdict) {
  sample_victim(1s, 10ms);
  now += 1h;
  sample_victim(10ms, kHealthy);
  EXPECT_TRUE(victim.is_slow());
}

TEST_F(HealthEstimatorTest, ToleratesSinglePauses) {
  for (int count = 0; count < 100; ++count) {
    now += 1s;
    EXPECT_EQ(sample_victim(10ms, 1s), NodeIds());
    EXPECT_TRUE(victim.signal.is_inconclusive());
    EXPECT_EQ(sample_victim(2s, kHealthy), NodeIds());
    EXPECT_FALSE(victim.signal.is_inconclusive());
  }
}

TEST_F(HealthEstimatorTest, ToleratesRepeatedBurstsOfShortDelays) {
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(sample_victim(80ms, 3ms), NodeIds());
    ASSERT_EQ(sample_victim(200ms, kHealthy), NodeIds());
  }
}

TEST_F(HealthEstimatorTest, FindsNoSlowNodeInAUniformlySlowOrErraticCluster) {
  EXPECT_EQ(sample_nodes(10s, [](NodeId) { return 40ms; }), NodeIds());
  EXPECT_EQ(sample_victim(1s, kHealthy), NodeIds());
  const auto draw_sample = [&](NodeId) { return random.draw_duration(0ms, 30ms); };
  EXPECT_EQ(sample_nodes(1min, draw_sample), NodeIds());
  const auto draw_spike = [&](NodeId) { return random.draw_chance(0.05) ? 10ms : kHealthy; };
  EXPECT_EQ(sample_nodes(1min, draw_spike), NodeIds());
}

TEST_F(HealthEstimatorTest, FindsSlowNodesThatAreEachOthersReferences) {
  const auto get_sample = [](NodeId id) { return id == 5 || id == 6 ? 10ms : kHealthy; };
  EXPECT_EQ(sample_nodes(120ms, get_sample), (NodeIds{5, 6}));
}

TEST_F(HealthEstimatorTest, OverloadLengthensTheTimeoutAndHidesSmallDelays) {
  EXPECT_EQ(estimator.get_timeout(victim, now, 2500us), 2500us);
  for (int count = 0; count < 500; ++count) {
    estimator.record_commit_latency(now, 40ms);
  }
  EXPECT_GT(estimator.get_commit_latency(now), 10ms);
  EXPECT_GT(estimator.get_timeout(victim, now, 2500us), 200ms);
  EXPECT_EQ(sample_victim(400ms, 5ms), NodeIds());
  sample_victim(5s, kHealthy);
  EXPECT_LE(estimator.get_commit_latency(now), 10ms);
  EXPECT_EQ(estimator.get_timeout(victim, now, 2500us), 2500us);
}

TEST_F(HealthEstimatorTest, LongCommitsLengthenTheTimeToAVerdict) {
  for (int count = 0; count < 500; ++count) {
    estimator.record_commit_latency(now, 4ms);
  }
  EXPECT_EQ(sample_victim(450ms, 5ms), NodeIds());
  EXPECT_EQ(sample_victim(300ms, 5ms), NodeIds{kVictimId});
}

TEST_F(HealthEstimatorTest, QueuedRoundTripsDoNotHideTheQueueingOfCommits) {
  sample_nodes(100ms, [](NodeId id) { return id % 6 == 0 ? kHealthy : 1500us; });
  for (int count = 0; count < 500; ++count) {
    estimator.record_commit_latency(now, 4ms);
  }
  EXPECT_GT(estimator.get_timeout(victim, now, 2500us), 15ms);
  sample_nodes(100ms, [](NodeId) { return 1500us; });  // A long network without a queue.
  EXPECT_LT(estimator.get_timeout(victim, now, 2500us), 4ms);
}

}  // namespace
}  // namespace steadydisk
