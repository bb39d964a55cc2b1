#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace steadydisk {

struct FormatOptions {
  std::optional<uint64_t> size_bytes;  // Creates a file, which must not exist.
  bool is_erase_permitted = false;
  bool is_extension = false;            // Adds shards in the unused space of a formatted device.
  std::optional<uint32_t> shard_count;  // Of the new shards. The default follows from their space.
};

struct FormattedDevice {
  uint64_t store_bytes = 0;   // Of all shards.
  uint64_t unused_bytes = 0;  // After the last shard.
  size_t shard_count = 0;
  size_t former_shard_count = 0;  // Of an extension.
};

// Writes empty block stores to a file or block device. It refuses a device that is mounted or in
// use, and one that holds data unless that is permitted. Blocks.
Result<FormattedDevice> format_device(const std::string& path, const FormatOptions& options);

}  // namespace steadydisk
