#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace steadydisk {

struct EtcdLogSummary {
  uint64_t cluster_id = 0;
  // The log has only the entries that `snapshot restore` writes, so the member has had no leader.
  bool is_unused = false;
};

// Reads the write-ahead log of a stopped member, for which no packaged tool of etcd has a command.
// Returns nothing if `data_directory` has no log with a readable cluster id.
std::optional<EtcdLogSummary> read_etcd_log(const std::filesystem::path& data_directory);

}  // namespace steadydisk
