#pragma once

#include <string>
#include <vector>

#include "backup/direct_client.h"

namespace steadydisk::backup {

// Bytes of data in one copy.
struct SnapshotUsage {
  std::string name;
  uint64_t written_bytes = 0;    // That the previous snapshot lacks.
  uint64_t exclusive_bytes = 0;  // That deleting only this snapshot would free.
};

// Measures the snapshots of `volume`, oldest first, with background queries. Blocks.
Result<std::vector<SnapshotUsage>> measure_snapshots(const Environment& environment,
                                                     const std::string& volume);

}  // namespace steadydisk::backup
