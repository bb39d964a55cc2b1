#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <string_view>

#include "sim/simulation.h"

namespace steadydisk::sim {

struct SeedRange {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  // A seed that uses more CPU time counts as hanging.
  std::chrono::seconds seed_timeout{60};
};

struct RunSummary {
  uint64_t passed_count = 0;
  uint64_t failed_count = 0;
  uint64_t request_count = 0;
  uint64_t trace_hash = 0;  // The sum over all seeds.
  std::map<std::string_view, uint64_t> rare_path_counts;
};

// Calls `run_seed` for each seed, in worker processes, and prints a line for each seed that fails,
// crashes or hangs. The calling process must have no other thread and no other child.
RunSummary run_seeds(const SeedRange& range,
                     absl::FunctionRef<SimulationResult(uint64_t)> run_seed);

}  // namespace steadydisk::sim
