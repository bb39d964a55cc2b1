#include "replication/member/revert_budget.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr uint64_t kMaxGroupBytes = 16 << 20;
// A node also stores what two other primaries add, so all reverts take about 1.5% of its capacity.
constexpr uint64_t kCapacityPerBudgetByte = 200;

}  // namespace

void RevertBudget::track_revert(const GroupHead& head) {
  if (std::exchange(attachment_, head.fence.attachment) != head.fence.attachment ||
      !head.is_reverting()) {
    node_.revert_excess_bytes -= std::exchange(used_bytes_, 0);
  }
}

bool RevertBudget::has_space(uint64_t size_bytes, uint32_t group_count) const {
  const uint64_t node_bytes = node_.store.get_statistics().capacity_bytes / kCapacityPerBudgetByte;
  const uint64_t group_bytes = std::min(node_bytes / std::max(group_count, 1U), kMaxGroupBytes);
  return used_bytes_ + size_bytes <= group_bytes &&
         node_.revert_excess_bytes + size_bytes <= node_bytes;
}

void RevertBudget::add_used_bytes(uint64_t size_bytes) {
  used_bytes_ += size_bytes;
  node_.revert_excess_bytes += size_bytes;
}

}  // namespace steadydisk
