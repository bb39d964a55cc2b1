#include "replication/member/revert_budget.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr uint64_t kMaxGroupBytes = 16 << 20;
// Each of three voters can lead, so one volume's revert takes about 1.5% of a store's capacity.
constexpr uint64_t kCapacityPerBudgetByte = 200;

}  // namespace

void RevertBudget::track_revert(const GroupHead& head) {
  if (std::exchange(attachment_, head.fence.attachment) != head.fence.attachment ||
      !head.is_reverting()) {
    used_bytes_ = 0;
  }
}

bool RevertBudget::has_space(uint64_t size_bytes, uint64_t capacity_bytes,
                             uint32_t group_count) const {
  const uint64_t group_bytes = capacity_bytes / kCapacityPerBudgetByte / std::max(group_count, 1U);
  return used_bytes_ + size_bytes <= std::min(group_bytes, kMaxGroupBytes);
}

}  // namespace steadydisk
