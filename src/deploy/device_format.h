#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace steadydisk {

struct FormatOptions {
  std::optional<uint64_t> size_bytes;  // Creates a file, which must not exist.
  bool is_erase_permitted = false;
};

struct FormattedSize {
  uint64_t store_bytes = 0;
  uint64_t unused_bytes = 0;  // The part of the device beyond the largest store.
};

// Writes an empty block store to a file or block device. It refuses a device that is mounted or in
// use, and one that holds data unless that is permitted. Blocks.
Result<FormattedSize> format_device(const std::string& path, const FormatOptions& options);

}  // namespace steadydisk
