#pragma once

namespace steadydisk {

// The CopyProgress.operation of a revert that has not started. It can still vanish without a
// record.
inline constexpr const char* kPendingRevertOperation = "pending revert";

}  // namespace steadydisk
