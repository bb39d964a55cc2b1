#pragma once

#include <map>
#include <string>

#include "worker/attempt.h"

namespace steadydisk::worker {

// A corrupt pack damages each backup that references it: earlier ones, increments and copies. Adds
// those to the attempt's damaged_backup_ids. `messages` has, by lineage, the errors of the failed
// reads, which name the keys of the corrupt packs. Blocks.
void report_shared_damage(Attempt& attempt, const std::map<std::string, std::string>& messages);

}  // namespace steadydisk::worker
