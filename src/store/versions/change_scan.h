#pragma once

#include "group/block_changes.h"
#include "store/versions/version_map.h"

namespace steadydisk {

// Answers `query` from memory. It skips every extent that has no version above the base, and stops
// after a few of the others, which bounds its CPU time and the size of the answer.
BlockChanges scan_changes(const VersionMap& versions, const ChangeQuery& query);

}  // namespace steadydisk
