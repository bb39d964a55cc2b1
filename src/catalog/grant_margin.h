#pragma once

#include <cstdint>

namespace steadydisk {

// The largest step of a grant that reaches its gateway before it has committed.
inline constexpr uint64_t kLostGrantMargin = 1000;
// No release gives a gateway a grant that is this far above the last committed one.
inline constexpr uint64_t kLostGrantReach = 2 * kLostGrantMargin;
// A joint revert starts this far above its prepared grant, where a restored catalog that has only
// the prepared grant issues no other.
inline constexpr uint64_t kRevertStartMargin = uint64_t{1} << 19;

}  // namespace steadydisk
