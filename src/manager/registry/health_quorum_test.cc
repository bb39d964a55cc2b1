#include "manager/registry/health_quorum.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr NodeId kVictimId = 9;

class HealthQuorumTest : public testing::Test {
 protected:
  // The observer has measured nodes 1 to `node_count`, and `delay` for the victim.
  proto::HealthReport& add_report(Duration delay, NodeId node_count = 12) {
    HealthEstimator estimator;
    Instant now;
    for (int round = 0; round < 20; ++round, now += 10ms) {
      for (NodeId id = 1; id <= node_count; ++id) {
        estimator.record_sample(id, now, {id == kVictimId ? delay : 100us});
      }
    }
    return reports_.emplace_back(make_health_report(estimator, now));
  }
  HealthVerdict get_verdict() const {
    std::vector<const proto::HealthReport*> reports;
    reports.reserve(reports_.size());
    for (const proto::HealthReport& report : reports_) {
      reports.push_back(&report);
    }
    return combine_reports(reports)[kVictimId];
  }

 private:
  std::deque<proto::HealthReport> reports_;
};

TEST_F(HealthQuorumTest, NeedsTwoObserversAndAMajorityOfThoseThatMeasuredTheNode) {
  add_report(1s);
  EXPECT_EQ(get_verdict().cause, SlowCause::kNone);
  add_report(10ms);
  add_report(100us);
  add_report(100us, /*node_count=*/kVictimId - 1);
  EXPECT_EQ(get_verdict().cause, SlowCause::kNetworkDelay);
  add_report(100us);
  EXPECT_EQ(get_verdict().cause, SlowCause::kNone);
  add_report(11ms);
  EXPECT_EQ(get_verdict().delay, 11ms);
}

TEST_F(HealthQuorumTest, IgnoresRepeatedEntriesAndUnknownCauses) {
  proto::HealthReport& report = add_report(10ms);
  const proto::HealthReport::SlowNode entry = report.slow_nodes(0);
  *report.add_slow_nodes() = entry;
  add_report(10ms).mutable_slow_nodes(0)->set_cause(200);
  EXPECT_EQ(get_verdict().cause, SlowCause::kNone);
}

TEST(HealthReportTest, OmitsASlowNodeWithoutARecentLateSample) {
  HealthEstimator estimator;
  Instant now;
  estimator.record_sample(1, now, {100us});
  for (int count = 0; count < 20; ++count) {
    estimator.record_sample(kVictimId, now += 1s, {count < 16 ? 10ms : 100us});
  }
  ASSERT_TRUE(estimator.get_estimate(kVictimId).is_slow());
  EXPECT_EQ(make_health_report(estimator, now).ByteSizeLong(), 0);
}

TEST_F(HealthQuorumTest, ReportOnAThousandNodesIsSmall) {
  EXPECT_LT(add_report(10ms, /*node_count=*/1000).ByteSizeLong(), 150);
}

}  // namespace
}  // namespace steadydisk
