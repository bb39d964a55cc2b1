#pragma once

#include <algorithm>
#include <string_view>

#include "base/checksum.h"

namespace steadydisk {

// As in proto::DirectoryDigest.
inline uint32_t hash_address(std::string_view address) {
  return address.empty() ? 0 : std::max(1U, compute_checksum(std::as_bytes(std::span(address))));
}

}  // namespace steadydisk
