#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// For the 32-bit duration fields of messages.
inline uint32_t count_microseconds(Duration duration) {
  return static_cast<uint32_t>(std::min<Duration>(duration, 1h) / 1us);
}

}  // namespace steadydisk
