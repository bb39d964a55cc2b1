#pragma once

#include "group/block_changes.h"
#include "store/versions/version_map.h"

namespace steadydisk {

// Answers `query` from memory. It skips every extent that has no version above the base, and stops
// after a few of the others, which bounds its CPU time and the size of the answer.
// From `base_end` on, a block without a version may have data in a clone's origin.
BlockChanges scan_changes(const VersionMap& versions, const ChangeQuery& query,
                          BlockNumber base_end);

}  // namespace steadydisk
