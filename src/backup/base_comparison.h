#pragma once

#include <string>

#include "backup/change_walk.h"
#include "backup/direct_client.h"

namespace steadydisk::backup {

// A volume and the snapshot whose contents it should have.
struct VolumeAndBase {
  Volume& volume;
  std::string base_name;
  Volume* base = nullptr;  // Null, with an empty name, stands for the empty volume.
};

// Visits the changed ranges in which the volume or the base has data, and says whether the base
// has.
Result<> visit_candidates(const DirectClient& client, const VolumeAndBase& pair,
                          RangeVisitor visitor);

// Both block, and read only the blocks that were written since the base.

// The offset of a sector that differs. Contents decide, so a reverted volume has none.
Result<std::optional<uint64_t>> find_difference(const DirectClient& client,
                                                const VolumeAndBase& pair);
Result<> restore_base(const DirectClient& client, const VolumeAndBase& pair);

}  // namespace steadydisk::backup
