#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "base/result.h"
#include "group/layout.h"

namespace steadydisk::bench {

// The generated contents of one group. Every block is zeros, which a sparse store does not keep.
struct GroupHistory {
  VolumeLayout layout;
  uint64_t volume_bytes = 0;
  uint32_t group_index = 0;
  // The start of each extent of the volume that is left to the load generator.
  uint64_t skipped_bytes = 0;
  // After each of the group's first `night_count` snapshots, 5% of its 8 KiB pages are rewritten.
  uint32_t night_count = 0;
};

inline constexpr double kNightlyRewriteFraction = 0.05;

// Merges those versions into the store at `path`, whose node is stopped. Writing them through a
// gateway would take hours. The versions depend only on the group's id, so its members agree.
// Each group must have applied an entry before its first snapshot and after its last.
Result<> write_history(const std::filesystem::path& path,
                       const std::map<GroupId, GroupHistory>& histories);

}  // namespace steadydisk::bench
