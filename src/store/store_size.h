#pragma once

#include <string_view>

#include "store/persistence/superblock.h"

namespace steadydisk {

inline constexpr uint64_t kMinStoreBytes = Geometry::kMinBlockCount * kBlockSize;
inline constexpr uint64_t kMaxStoreBytes = Geometry::kMaxBlockCount * kBlockSize;

// Fails unless a store can use a file of `size_bytes`. The limit is a round 16 TiB, which is one
// block more than kMaxStoreBytes.
inline Result<> check_data_file_size(std::string_view path, uint64_t size_bytes) {
  if (size_bytes < kMinStoreBytes || size_bytes > kMaxStoreBytes + kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} would have {} bytes, but a store needs at least {} MiB and uses at most "
                      "{} TiB",
                      path, size_bytes, kMinStoreBytes >> 20, (kMaxStoreBytes + kBlockSize) >> 40);
  }
  return {};
}

}  // namespace steadydisk
