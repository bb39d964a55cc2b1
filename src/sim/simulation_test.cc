#include "sim/simulation.h"

#include <gtest/gtest.h>

#include <csignal>

#include "sim/seed_runner.h"

namespace steadydisk::sim {
namespace {

TEST(SimulationTest, TraceDependsOnlyOnTheSeed) {
  const uint64_t first_hash = run_simulation(1).trace_hash;
  EXPECT_NE(run_simulation(2).trace_hash, first_hash);
  EXPECT_EQ(run_simulation(1).trace_hash, first_hash);
}

TEST(SeedRunnerTest, CountsViolationsCrashesAndHangsAndRunsTheRemainingSeeds) {
  const auto run_seed = [](uint64_t seed) {
    if (seed == 2 || seed == 3) {
      std::raise(seed == 2 ? SIGKILL : SIGPROF);
    }
    return SimulationResult{seed == 4 ? Violation("expected") : std::nullopt};
  };
  const RunSummary summary =
      run_seeds({.first_seed = 1, .seed_count = 10, .job_count = 2}, run_seed);
  EXPECT_EQ(summary.failed_count, 3);
  EXPECT_EQ(summary.passed_count, 7);
}

}  // namespace
}  // namespace steadydisk::sim
