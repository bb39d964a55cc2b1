#pragma once

#include <filesystem>

#include "base/result.h"

// Replaces the data of an etcd member with a backup that has the restore marker, so no manager can
// lead that catalog unwarned. The functions block, change nothing if the backup is unusable, and
// return the new name of the former data directory, which is empty if there was none.
namespace steadydisk {

// For the member that `host_directory`/etcd.env describes. Fails while it or the manager runs.
Result<std::filesystem::path> restore_control_host(const std::filesystem::path& host_directory,
                                                   const std::filesystem::path& backup_path);

// Stops the cluster's etcd and managers, and starts them on the backup.
Result<std::filesystem::path> restore_local_cluster(const std::filesystem::path& cluster_directory,
                                                    const std::filesystem::path& backup_path);

}  // namespace steadydisk
