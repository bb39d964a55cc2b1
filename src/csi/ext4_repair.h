#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

// Every function blocks. A change needs an unmounted device, and ends at its first I/O error.
namespace steadydisk::csi {

// It keeps these values unless the primary superblock is ext4's. e2fsck could then revive the
// backup superblock of an earlier file system.
struct SuperblockState {
  bool lacks_journal = false;
  bool has_recorded_error = false;
  uint64_t free_bytes = 0;  // A lower bound.
};

Result<SuperblockState> read_superblock_state(const std::string& device_path);
// Fails if the repair needs an operator. Call it only after the kernel has replayed the journal,
// because e2fsck empties that even if the replay's writes fail.
Result<> repair_recorded_error(const std::string& device_path);
// Repairs what a crash has left of a file system without a journal, and then adds one if it fits.
// Returns whether it has.
Result<bool> repair_and_add_journal(const std::string& device_path);

}  // namespace steadydisk::csi
