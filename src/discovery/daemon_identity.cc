#include "discovery/daemon_identity.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"

namespace steadydisk {

std::vector<std::string> DaemonIdentity::select_relays(
    std::vector<std::string> node_addresses) const {
  constexpr size_t kRelayCount = 5;
  std::map<uint64_t, std::string> addresses_by_rank;
  for (std::string& address : node_addresses) {
    const std::string text = key + "@" + address;
    addresses_by_rank.emplace(compute_hash(std::as_bytes(std::span(text))), std::move(address));
  }
  std::vector<std::string> relays;
  for (auto& [rank, address] : addresses_by_rank) {
    if (relays.size() < kRelayCount) {
      relays.push_back(std::move(address));
    }
  }
  return relays;
}

}  // namespace steadydisk
