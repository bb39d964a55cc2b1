#pragma once

#include <cstdint>

namespace steadydisk {

// The largest step of a grant that reaches its gateway before it has committed.
inline constexpr uint64_t kLostGrantMargin = 1000;
// No release gives a gateway a grant that is this far above the last committed one.
inline constexpr uint64_t kLostGrantReach = 2 * kLostGrantMargin;
// The step of each grant of a joint revert. A restored catalog can raise the grant of a volume
// whose groups are silent, but never this far, so a later merge still finds their RevertIntent.
inline constexpr uint64_t kJointRevertMargin = uint64_t{1} << 19;

}  // namespace steadydisk
