#include "daemon/daemon_security.h"

#include "config/address.h"

namespace steadydisk {
namespace {

// The policies in src/access then decide on each message.
std::vector<PeerRole> list_client_roles(PeerRole server_role) {
  switch (server_role) {
    case PeerRole::kManager:
      return {PeerRole::kAdmin, PeerRole::kReadOnly,    PeerRole::kNode,   PeerRole::kGateway,
              PeerRole::kApi,   PeerRole::kProvisioner, PeerRole::kBackup, PeerRole::kWorker};
    case PeerRole::kNode:
      return {PeerRole::kAdmin,   PeerRole::kManager, PeerRole::kNode,
              PeerRole::kGateway, PeerRole::kBackup,  PeerRole::kWorker};
    case PeerRole::kReadOnly:  // The exporter.
      return {PeerRole::kAdmin, PeerRole::kReadOnly, PeerRole::kBackup};
    default:
      return {};
  }
}

}  // namespace

Result<DaemonSecurity> load_daemon_security(const std::filesystem::path& tls_directory,
                                            PeerRole role, const std::optional<std::string>& name,
                                            const std::vector<std::string>& addresses) {
  const auto credential = check_addresses(addresses).and_then(
      [&] { return load_credential(tls_directory, addresses); });
  if (!credential || !*credential) {
    return credential.map([](const auto&) { return DaemonSecurity(); });
  }
  const PeerIdentity& identity = (*credential)->get_info().identity;
  const PeerIdentity expected{role, name.value_or(identity.name)};
  const bool has_role =
      identity.role == role || (identity.role == PeerRole::kBackup && role == PeerRole::kReadOnly);
  if (!has_role || identity.name != expected.name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "tls_directory {} holds the credential of {}, but this is {}",
                      tls_directory.string(), identity.format_identity(),
                      expected.format_identity());
  }
  const auto ticket_keys = role != PeerRole::kManager && role != PeerRole::kNode
                               ? std::vector<std::string>()
                               : tls::read_ticket_keys(tls_directory);
  return ticket_keys.map([&](const std::vector<std::string>& keys) {
    return DaemonSecurity{*credential, list_client_roles(role), keys};
  });
}

}  // namespace steadydisk
