#pragma once

#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// The defects of one host's link. Zero disables each.
struct NetworkProfile {
  Duration delay{};  // Added to what the host sends. The other fields apply to both directions.
  double loss_probability = 0;  // Of each packet.
  // The endpoints use jumbo frames, and the link silently drops the packets above this size.
  uint32_t max_packet_bytes = 0;
  uint64_t bits_per_second = 0;  // Shared by the host's connections.

  bool operator==(const NetworkProfile&) const = default;
};

}  // namespace steadydisk
