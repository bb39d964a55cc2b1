#pragma once

#include "base/version.h"
#include "restore/volume_evidence.h"

namespace steadydisk {

// Updates `records`, which has only an id for a volume that the catalog does not know. Returns
// false if such a volume lacks a group. Sets incomplete_merge unless two voters of each group have
// answered.
bool merge_volume(VolumeRecords& records, const VolumeEvidence& evidence, int64_t unix_seconds,
                  FormatVersion cluster_version, bool is_from_backup);

// For a creation or resize that is known to have finished. The recorded groups get generation zero,
// because they may have been placed again first.
void presume_groups_ready(VolumeRecords& records);

// Starts the revert in each volume that is prepared for one which has started in another.
void complete_joint_reverts(std::map<uint64_t, VolumeRecords>& volumes,
                            FormatVersion cluster_version);

}  // namespace steadydisk
