#pragma once

#include <map>
#include <string>

#include "worker/attempt.h"

namespace steadydisk::worker {

// Storage with checksums reports a corrupt pack as an I/O error, as an outage does. So a pack
// counts as damaged if it has been unreadable in several attempts, and the marker is readable.
// Blocks.
bool is_pack_unreadable(const Attempt& attempt, const Error& error);

// A corrupt pack damages each backup that references it: earlier ones, increments and copies. Adds
// those to the attempt's damaged_backup_ids. `messages` has, by lineage, the errors of the failed
// reads, which name the keys of the corrupt packs. Blocks.
void report_shared_damage(Attempt& attempt, const std::map<std::string, std::string>& messages);

// Reports the damage of a pack on which a standby's polls keep failing, as PackFailureHistory
// defines. Ignores other jobs. Blocks.
void record_standby_poll(Attempt& attempt, const Result<>& status);

}  // namespace steadydisk::worker
