#pragma once

#include <cstddef>
#include <cstdint>

namespace steadydisk {

// The manager refuses growth beyond these, which docs/reference/limits.md lists. A catalog that
// already exceeds one loads and serves as usual. Only tests change them.
struct ClusterLimits {
  // A group's state, which is one frame and one journal record, has 32 bytes for each.
  size_t snapshots_per_volume = 4096;
  // Together, these keep the catalog below etcd's default quota of 2 GiB.
  size_t snapshot_count = 2'000'000;
  size_t volume_count = 100'000;
  size_t group_count = 2'000'000;
  size_t node_count = 16'384;     // Of shards. Each store saves the addresses of all others.
  size_t node_id_count = 65'536;  // Replaced and removed stores keep their records.
  // A snapshot's record names each gateway that exports it, and must fit in half a transaction.
  size_t gateway_count = 3000;
  // All assignments of a gateway are one control frame.
  uint64_t assignment_bytes_per_gateway = uint64_t{48} << 20;
  size_t holds_per_snapshot = 1000;
};

}  // namespace steadydisk
