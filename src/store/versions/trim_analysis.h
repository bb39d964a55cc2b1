#pragma once

#include "store/versions/version_map.h"

// What a trim would do to a replica's versions. StoredReplica describes each function.
namespace steadydisk {

bool can_trim_free_space(const VersionMap& versions, BlockRange blocks);
bool is_trim_retaining(const VersionMap& versions, BlockRange blocks, const GroupState& state);
BlockRange widen_trim(const VersionMap& versions, BlockRange blocks, Interval extent_numbers,
                      const GroupState& state);

}  // namespace steadydisk
