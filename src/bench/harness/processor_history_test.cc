#include "bench/harness/processor_history.h"

#include <gtest/gtest.h>

#include <cmath>
#include <sstream>

namespace steadydisk::bench {
namespace {

TEST(ProcessorHistory, AveragesOverTheEnclosingSamples) {
  ProcessorHistory history;
  Instant time{};
  for (const char* line : {"cpu 0 0 0 0 0 0 0 0 0 0", "cpu 900 0 0 0 0 0 0 900 0 0",
                           "cpu 1200 10 200 5000 700 30 60 1000 0 0"}) {
    std::istringstream statistics(line);
    history.record_sample(std::exchange(time, time + 2s), statistics);
  }

  PhaseSummary phase{.interval = {Instant(2500ms), Instant(3500ms)}};
  history.describe_phase(phase);
  EXPECT_DOUBLE_EQ(phase.busy_cores, 3);
  EXPECT_DOUBLE_EQ(phase.stolen_cores, 0.5);

  PhaseSummary unsampled_phase{.interval = {Instant(3s), Instant(5s)}};
  history.describe_phase(unsampled_phase);
  EXPECT_TRUE(std::isnan(unsampled_phase.busy_cores));
}

}  // namespace
}  // namespace steadydisk::bench
