#pragma once

#include <optional>

#include "base/random.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

struct LoadedSuperblock {
  Superblock superblock;
  std::optional<uint64_t> stale_copy_index;
};

// Of a new store on as much of `size_bytes` as one can use.
Superblock make_empty_superblock(Random& random, uint64_t size_bytes);
// Writes an empty store that starts at `first_block`. Its superblocks are written last.
void format_store(StoreDevice& device, uint64_t first_block, const Superblock& superblock,
                  Callback<> on_done);

// Finds the current superblock, or formats a blank device if `format_if_blank` is set. It writes to
// no other device. A failed write goes to the device's failure handler instead.
void load_or_format_superblock(StoreDevice& device, Random& random, bool format_if_blank,
                               Callback<Result<LoadedSuperblock>> on_done);

}  // namespace steadydisk
