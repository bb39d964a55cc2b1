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

void SpaceCredit::set_backups(const std::vector<Member>& backups) {
  for (Charge& charge : charges_) {
    if (!contains_member(backups, charge.backup.id)) {
      set_charge(charge, 0);
    }
  }
  std::erase_if(charges_,
                [&](const Charge& charge) { return !contains_member(backups, charge.backup.id); });
  for (const Member& backup : backups) {
    if (std::ranges::count(charges_, backup, &Charge::backup) == 0) {
      set_charge(charges_.emplace_back(Charge{backup}), charged_bytes_);
    }
  }
}

bool SpaceCredit::has_credit(NodeId node_id, size_t size) const {
  const auto charge = node_.uncommitted_bytes_by_peer.find(node_id);
  return charge == node_.uncommitted_bytes_by_peer.end() || charge->second + size <= limit_bytes_;
}

void SpaceCredit::charge_bytes(size_t size) {
  charged_bytes_ += size;
  for (Charge& charge : charges_) {
    set_charge(charge, charge.bytes + size);
  }
}

void SpaceCredit::release_bytes(size_t size) {
  charged_bytes_ -= size;
  for (Charge& charge : charges_) {
    set_charge(charge, std::min(charge.bytes, charged_bytes_));
  }
}

void SpaceCredit::release_backup(const Member& backup) {
  const auto charge = std::ranges::find(charges_, backup, &Charge::backup);
  if (charge != charges_.end()) {
    set_charge(*charge, 0);
  }
}

void SpaceCredit::set_charge(Charge& charge, size_t size) {
  node_.uncommitted_bytes_by_peer[charge.backup.node_id] += size - charge.bytes;
  charge.bytes = size;
}

}  // namespace steadydisk
