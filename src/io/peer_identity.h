#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace steadydisk {

// What a credential is for. docs/operations/security.md lists the permissions of each.
enum class PeerRole : uint8_t {
  kAdmin,
  kReadOnly,
  kManager,
  kNode,
  kGateway,
  kNbdClient,
  kEtcd,
  kApi,
  kProvisioner,
  kBackup,
  kWorker,
};

inline constexpr std::array<std::string_view, 11> kPeerRoleNames = {
    "admin", "read-only", "manager",     "node",   "gateway", "nbd-client",
    "etcd",  "api",       "provisioner", "backup", "worker"};

inline std::string_view get_role_name(PeerRole role) {
  return kPeerRoleNames[static_cast<size_t>(role)];
}

// The authenticated process or person at the other end of a connection.
struct PeerIdentity {
  PeerRole role = PeerRole::kReadOnly;
  std::string name;
  std::string serial_number;  // Of the certificate, in hexadecimal.

  // Such as "gateway 'host-7'".
  std::string format_identity() const {
    return std::string(get_role_name(role)) + " '" + name + "'";
  }
};

}  // namespace steadydisk
