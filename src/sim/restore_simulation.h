#pragma once

#include "sim/simulation.h"

namespace steadydisk::sim {

// Repeatedly changes a cluster and restores a backup of etcd, which may be from any transaction and
// from before earlier restores, while hosts are down and commands run. Nothing may be lost.
SimulationResult run_restore_simulation(uint64_t seed, spdlog::level::level_enum log_level,
                                        bool has_shards);

}  // namespace steadydisk::sim
