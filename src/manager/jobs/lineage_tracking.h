#pragma once

#include <cstdint>
#include <string>

#include "catalog/catalog.pb.h"

// Maintains the objects that a LineageRecord expects in the repository. A listing's omission never
// shrinks that set. See journal/bug-prune-trusts-listing.md.
namespace steadydisk {

// False if release 0.3.0, or a catalog that a restore has lost, may have recorded other backups.
bool is_tracking_current(const proto::LineageRecord& lineage, const proto::ClusterRecord& cluster);
// Declares that the repository may have backups that the record lacks. It keeps the known ones.
void restart_tracking(proto::LineageRecord& lineage, int64_t unix_seconds);

void record_backup(proto::LineageRecord& lineage, uint64_t job_number);
void record_failed_backup(proto::LineageRecord& lineage, uint64_t job_number);
void record_corrupt_backup(proto::LineageRecord& lineage, uint64_t job_number);
void record_prune(proto::LineageRecord& lineage, uint64_t job_number,
                  const proto::JobResult::PrunedLineage& pruned);

// For LineageState.first_indexed_job_number.
uint64_t get_first_indexed_job(const proto::LineageRecord& lineage);
proto::LineageState make_lineage_state(const proto::LineageRecord& lineage, int64_t unix_seconds);

}  // namespace steadydisk
