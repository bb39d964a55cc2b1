#pragma once

#include <string>

#include "bench/harness/load_run.h"

// The traffic and the figures of database disks, for the scenario and for external load.
namespace steadydisk::bench {

// The log, an eighth of the disk, must hold a write of 1 MiB.
inline const DiskOptions kDatabaseDiskOptions{
    .unit_bytes = kSectorBytes, .minimum_size_bytes = 8 << 20, .has_dedicated_thread = true};

// Starts `traffic` and one scan on each of `disks`.
void start_database_traffic(LoadRun& run, const DatabaseTraffic& traffic, DiskRange disks);

// Call after finish_run(). Adds the log writes' targets for each of `phase_names`, which are
// consecutive, and for their checkpoints.
void report_databases(Report& report, const LoadRun& run, DiskRange disks,
                      const std::vector<std::string>& phase_names);

}  // namespace steadydisk::bench
