#pragma once

#include <string_view>

#include "base/shard_limits.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

inline constexpr uint64_t kMinStoreBytes = Geometry::kMinBlockCount * kBlockSize;
inline constexpr uint64_t kMaxStoreBytes = Geometry::kMaxBlockCount * kBlockSize;
// A round 512 TiB, which is one block more for each shard than it can use.
inline constexpr uint64_t kMaxDeviceBytes = kMaxShardCount * (kMaxStoreBytes + kBlockSize);

// Fails unless a node can use a file of `size_bytes`.
inline Result<> check_data_file_size(std::string_view path, uint64_t size_bytes) {
  if (size_bytes < kMinStoreBytes || size_bytes > kMaxDeviceBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} would have {} bytes, but a store needs at least {} MiB and uses at most "
                      "{} TiB",
                      path, size_bytes, kMinStoreBytes >> 20, kMaxDeviceBytes >> 40);
  }
  return {};
}

}  // namespace steadydisk
