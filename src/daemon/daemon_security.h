#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tls/secure_runtime.h"

namespace steadydisk {

// A daemon's credential, and who may connect to it. Everything is empty without TLS.
struct DaemonSecurity {
  tls::Credential::Pointer credential;
  std::vector<PeerRole> client_roles;
  std::vector<std::string> ticket_keys;
};

// Fails unless `tls_directory` holds the credential of `role` and any `name`, or is empty and each
// of `addresses`, which the daemon listens on or connects to, is local. Blocks.
Result<DaemonSecurity> load_daemon_security(const std::filesystem::path& tls_directory,
                                            PeerRole role, const std::optional<std::string>& name,
                                            const std::vector<std::string>& addresses);

}  // namespace steadydisk
