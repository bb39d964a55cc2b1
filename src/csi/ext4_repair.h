#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

// Every function blocks. A change needs an unmounted device, and ends at its first I/O error.
namespace steadydisk::csi {

// The smallest journal has 1,024 blocks of 4 KiB, and may take half of the free space. Without one,
// fsync skips an inode that background writeback has only copied to its buffer.
inline constexpr uint64_t kMinBytesForJournal = uint64_t{8} << 20;

// It keeps these values unless the primary superblock is ext4's. e2fsck could then revive the
// backup superblock of an earlier file system.
struct SuperblockState {
  bool lacks_journal = false;
  bool has_recorded_error = false;
  uint64_t size_bytes = 0;
  uint64_t free_bytes = 0;  // A lower bound.
};

Result<SuperblockState> read_superblock_state(const std::string& device_path);
// Fails if the repair needs an operator. Call it only after the kernel has replayed the journal,
// because e2fsck empties that even if the replay's writes fail.
Result<> repair_recorded_error(const std::string& device_path);
// Repairs what a crash has left of a file system without a journal, and then adds one. Fails with
// kFailedPrecondition if that does not fit into the `device_bytes`.
Result<> repair_and_add_journal(const std::string& device_path, uint64_t device_bytes);

}  // namespace steadydisk::csi
