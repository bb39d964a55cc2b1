#pragma once

#include "catalog/catalog.pb.h"

// Tells a scheduled snapshot that a request has deleted from one that its run has yet to take.
namespace steadydisk {

// Call before `snapshot` is erased.
void record_deleted_run(proto::VolumeRecord& volume, const proto::SnapshotRecord& snapshot);
bool is_run_deleted(const proto::VolumeRecord& volume, const proto::Schedule& schedule,
                    const std::string& snapshot_name);

}  // namespace steadydisk
