#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// `initial`, doubled `retry_count` times, up to `maximum`.
constexpr Duration compute_backoff(Duration initial, uint32_t retry_count, Duration maximum) {
  return std::min(initial * (int64_t{1} << std::min(retry_count, 20U)), maximum);
}

}  // namespace steadydisk
