#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"

namespace steadydisk {

// The values are part of the control protocol.
enum class SlowCause : uint8_t {
  kNone,
  kDevice,
  kCpu,
  kNetworkDelay,  // Every round trip is late.
  kPacketLoss,    // Some round trips are late.
  kBandwidth,     // Large messages take much longer than small ones.
  kPacketSize,    // Only small messages arrive.
  kCount,
};

// The value of NodeInfo.slow_cause. Empty for kNone.
std::string_view get_cause_name(SlowCause cause);
// Completes "node N is slow: ". `delay` is the measurement that showed the cause.
std::string describe_cause(SlowCause cause, Duration delay);

}  // namespace steadydisk
