#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/result.h"

// Replaces the data of an etcd member with a backup that has the restore marker, so no manager can
// lead that catalog unwarned. The functions block, and change nothing if the backup is unusable.
namespace steadydisk {

struct EtcdRestore {
  std::filesystem::path former_directory;  // The former data's new name. Empty if there was none.
  // Members accept each other only with the same backup and number. It skips the numbers with which
  // this host has used the backup.
  uint64_t restore_number = 0;
};

// For the member that `host_directory`/etcd.env describes. Fails while it or the manager runs,
// and without `min_restore_number` if etcd has other members.
Result<EtcdRestore> restore_control_host(const std::filesystem::path& host_directory,
                                         const std::filesystem::path& backup_path,
                                         std::optional<uint64_t> min_restore_number);

// Stops the cluster's etcd and managers, and starts them on the backup.
Result<EtcdRestore> restore_local_cluster(const std::filesystem::path& cluster_directory,
                                          const std::filesystem::path& backup_path);

}  // namespace steadydisk
