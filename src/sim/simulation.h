#pragma once

#include <spdlog/common.h>

#include <cstdint>

#include "sim/cluster/feature.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

struct SimulationResult {
  Violation violation;
  uint64_t trace_hash = 0;
  uint64_t request_count = 0;  // Writes issued and reads completed.
};

// Runs a whole cluster through the scenario that `seed` draws, and checks it. The result depends
// only on `seed`, `required_features` and the code.
SimulationResult run_simulation(uint64_t seed,
                                spdlog::level::level_enum log_level = spdlog::level::off,
                                const FeatureSet& required_features = {});

}  // namespace steadydisk::sim
