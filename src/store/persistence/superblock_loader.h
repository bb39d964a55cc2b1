#pragma once

#include <optional>

#include "base/random.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

struct LoadedSuperblock {
  Superblock superblock;
  std::optional<uint64_t> stale_copy_index;
};

// Finds the current superblock, or formats a blank device if `format_if_blank` is set. It writes to
// no other device. A failed write goes to the device's failure handler instead.
void load_or_format_superblock(StoreDevice& device, Random& random, bool format_if_blank,
                               Callback<Result<LoadedSuperblock>> on_done);

}  // namespace steadydisk
