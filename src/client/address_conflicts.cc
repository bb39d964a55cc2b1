#include "client/address_conflicts.h"

#include <utility>

#include "discovery/address_hash.h"

namespace steadydisk {

void AddressConflicts::set_own_address(NodeId node_id, std::string_view address) {
  const uint32_t hash = hash_address(address);
  const uint32_t previous_hash = std::exchange(own_hashes_[node_id], hash);
  if (previous_hash != 0 && previous_hash != hash) {
    ++revision_;
    forget_reported_addresses(node_id);
  }
  for (const auto& [reporter_id, address_hashes] : reported_hashes_) {
    compare_address(reporter_id, address_hashes, node_id, hash);
  }
}

void AddressConflicts::set_reported_addresses(NodeId reporter_id,
                                              std::vector<uint32_t> address_hashes) {
  for (const auto& [node_id, own_hash] : own_hashes_) {
    compare_address(reporter_id, address_hashes, node_id, own_hash);
  }
  reported_hashes_[reporter_id] = std::move(address_hashes);
}

void AddressConflicts::forget_reported_addresses(NodeId reporter_id) {
  reported_hashes_.erase(reporter_id);
  revision_ += std::erase_if(conflicts_,
                             [&](const auto& conflict) { return conflict.first == reporter_id; });
}

void AddressConflicts::compare_address(NodeId reporter_id,
                                       const std::vector<uint32_t>& address_hashes, NodeId node_id,
                                       uint32_t own_hash) {
  const uint32_t hash = node_id < address_hashes.size() ? address_hashes[node_id] : 0;
  if (hash != 0 && own_hash != 0 && hash != own_hash) {
    conflicts_.emplace(reporter_id, node_id);
  } else {
    conflicts_.erase({reporter_id, node_id});
  }
}

}  // namespace steadydisk
