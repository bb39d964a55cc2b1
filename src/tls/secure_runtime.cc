#include "tls/secure_runtime.h"

namespace steadydisk {

SecureRuntime::SecureRuntime(UringEventLoop& loop, tls::Credential::Pointer credential,
                             std::vector<PeerRole> client_roles,
                             const std::optional<NetworkProfile>& network_profile)
    : process_(loop) {
  if (network_profile) {
    profiled_network_.emplace(loop, process_.get_runtime().get_random("secure_runtime"),
                              get_transport());
    set_network_profile(*network_profile);
  }
  if (credential) {
    tls_.emplace(loop, get_link_network(), std::move(credential), std::move(client_roles));
  }
}

Runtime SecureRuntime::get_runtime() {
  const Runtime runtime = process_.get_runtime();
  return {runtime.loop, tls_ ? *tls_ : get_link_network(), runtime.random, runtime.versions};
}

Result<tls::Credential::Pointer> load_credential(const std::filesystem::path& tls_directory,
                                                 const std::vector<std::string>& addresses) {
  if (!tls_directory.empty()) {
    return tls::Credential::load_directory(tls_directory);
  }
  for (const std::string& address : addresses) {
    if (!is_loopback_address(address)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a loopback address, so it requires TLS: set tls_directory to a "
                        "credential from `steadydisk tls issue`",
                        address);
    }
  }
  return nullptr;
}

}  // namespace steadydisk
