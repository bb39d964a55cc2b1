#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "io/profiled_network.h"
#include "tls/tls_network.h"
#include "uring/process_runtime.h"

namespace steadydisk {

// The production Runtime of one event loop, with TLS if there is a credential.
class SecureRuntime {
 public:
  // `credential` may be null. Listeners accept clients that have one of `client_roles`. A
  // `network_profile` applies to the runtime's connections, and not to get_transport().
  SecureRuntime(UringEventLoop& loop, tls::Credential::Pointer credential,
                std::vector<PeerRole> client_roles = {},
                const std::optional<NetworkProfile>& network_profile = std::nullopt);

  // The constructor must have received a profile.
  void set_network_profile(const NetworkProfile& profile) {
    profiled_network_.value().set_profile(profile);
  }

  Runtime get_runtime();
  // The network below TLS.
  Network& get_transport() { return process_.get_runtime().network; }

 private:
  Network& get_link_network() { return profiled_network_ ? *profiled_network_ : get_transport(); }

  ProcessRuntime process_;
  std::optional<ProfiledNetwork> profiled_network_;
  std::optional<TlsNetwork> tls_;
};

// Loads the credential of a process that listens on or connects to `addresses`. An empty
// `tls_directory` gives null, and fails unless every address is local to this machine. Blocks.
Result<tls::Credential::Pointer> load_credential(const std::filesystem::path& tls_directory,
                                                 const std::vector<std::string>& addresses);

}  // namespace steadydisk
