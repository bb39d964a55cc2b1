#include "bench/report/statistics.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "bench/report/report.h"

namespace steadydisk::bench {
namespace {

using testing::HasSubstr;
using testing::Not;

Sample make_sample(Duration time, uint32_t disk_index, Operation operation, float latency_ms) {
  return {Instant(time), latency_ms, 0, 8192, disk_index, operation};
}

TEST(StatisticsTest, ComputesNearestRankQuantiles) {
  std::vector<float> values(1000);
  std::iota(values.rbegin(), values.rend(), 1.0F);
  const Distribution distribution = compute_distribution(values);
  EXPECT_EQ(distribution.p50, 500);
  EXPECT_EQ(distribution.p99, 990);
  EXPECT_EQ(distribution.p999, 999);
  EXPECT_EQ(distribution.maximum, 1000);
}

TEST(StatisticsTest, CountsEachLateDiskSecondOnceAndOnlyWithinThePhase) {
  const std::vector<Sample> samples = {
      make_sample(900ms, 0, Operation::kWrite, 500), make_sample(1100ms, 1, Operation::kWrite, 11),
      make_sample(1200ms, 1, Operation::kWrite, 30), make_sample(1300ms, 0, Operation::kRead, 99),
      make_sample(2100ms, 0, Operation::kWrite, 10), make_sample(2200ms, 2, Operation::kWrite, 70),
      make_sample(3000ms, 0, Operation::kWrite, 500)};
  const PhaseSummary summary = summarize_phase("", samples, {Instant(1s), Instant(3s)}, {0, 2});
  EXPECT_EQ(summary.late_disk_seconds_percent, 25);
  EXPECT_EQ(summary.writes.count, 3);
  EXPECT_EQ(summary.writes.maximum, 30);
  EXPECT_EQ(summary.worst_disk_index, 1);
  EXPECT_EQ(summary.iops, 2);
}

TEST(StatisticsTest, TailFiguresShowABadSecondThatThePhaseP99Hides) {
  std::vector<Sample> samples;
  for (int index = 0; index < 10'000; ++index) {
    const bool is_late = index >= 3000 && index < 3020;
    samples.push_back(make_sample(index * 1ms, 0, Operation::kWrite, is_late ? index - 2980 : 1));
  }
  const PhaseSummary summary = summarize_phase("", samples, {Instant(0s), Instant(10s)}, {0, 1});
  EXPECT_EQ(summary.writes.p99, 1);
  EXPECT_EQ(summary.writes.p9999, 38);
  EXPECT_EQ(summary.worst_second_write_p99, 29);
  EXPECT_EQ(summary.late_writes_per_million, 2000);
}

TEST(ReportTest, JudgesTargetsOnlyAtFullScale) {
  Report report;
  report.add_target("p99_ms", 2, Bound::kAtMost, 1);
  EXPECT_THAT(format_table(report), HasSubstr("MISSED"));
  report.is_full_scale = false;
  EXPECT_THAT(format_table(report), Not(HasSubstr("MISSED")));
}

TEST(ReportTest, MarksARunWithStolenTime) {
  Report report{.phases = {{.name = "idle", .stolen_cores = 0.1}}};
  EXPECT_THAT(format_table(report), Not(HasSubstr("STOLEN TIME")));
  EXPECT_FALSE(report.has_stolen_time());
  report.phases.push_back({.name = "storm", .stolen_cores = 0.11});
  EXPECT_THAT(format_table(report), HasSubstr("over 0.1 cores in: storm."));
  EXPECT_EQ(nlohmann::json::parse(format_json(report))["has_stolen_time"], true);
}

TEST(StatisticsTest, AnEmptyPhaseMeetsNoTarget) {
  const double p99 = summarize_phase("", {}, {Instant(1s), Instant(3s)}, {0, 2}).writes.p99;
  for (const Bound bound : {Bound::kAtMost, Bound::kBelow, Bound::kAtLeast}) {
    EXPECT_FALSE((Target{"p99", p99, bound, 1}.is_met()));
  }
}

}  // namespace
}  // namespace steadydisk::bench
