#pragma once

#include "base/random.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

// Finds the current superblock, or formats a blank device if `format_if_blank` is set. On success
// both copies are durable and equal. A failed write goes to the device's failure handler instead.
void load_or_format_superblock(StoreDevice& device, Random& random, bool format_if_blank,
                               Callback<Result<Superblock>> on_done);

}  // namespace steadydisk
