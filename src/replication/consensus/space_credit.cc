#include "replication/consensus/space_credit.h"

#include <algorithm>

namespace steadydisk {
namespace {

// With one of n nodes unavailable, at most 2 * (n - 2) limits wait for one backup. The reserve
// therefore covers six nodes, and more once kMaxLimitBytes applies.
constexpr uint64_t kLimitsPerReserve = 10;
constexpr uint64_t kMaxLimitBytes = uint64_t{32} << 20;

}  // namespace

SpaceCredit::SpaceCredit(NodeContext& node)
    : node_(node),
      limit_bytes_(std::min(node.store.get_statistics().reserve_bytes / kLimitsPerReserve,
                            kMaxLimitBytes)) {}

void SpaceCredit::set_backups(std::vector<Member> backups) {
  const size_t size = charged_bytes_;
  set_charged_bytes(0);
  backups_ = std::move(backups);
  set_charged_bytes(size);
}

bool SpaceCredit::has_credit(NodeId node_id, size_t size) const {
  const auto charge = node_.uncommitted_bytes_by_peer.find(node_id);
  return charge == node_.uncommitted_bytes_by_peer.end() || charge->second + size <= limit_bytes_;
}

void SpaceCredit::set_charged_bytes(size_t size) {
  for (const Member& backup : backups_) {
    node_.uncommitted_bytes_by_peer[backup.node_id] += size - charged_bytes_;
  }
  charged_bytes_ = size;
}

}  // namespace steadydisk
