#include "cluster/local_credentials.h"

#include <absl/time/clock.h>

#include "encryption/provider/key_file.h"
#include "tls/certificate_authority.h"

namespace steadydisk {

Result<> prepare_credentials(const ClusterLayout& layout) {
  if (!layout.get_manifest().has_tls) {
    return {};
  }
  const std::filesystem::path authority = layout.get_tls_directory("ca");
  std::error_code ignored_error;
  Result<> result = std::filesystem::exists(authority, ignored_error)
                        ? Result<>()
                        : tls::create_authority(authority);
  std::vector<tls::CredentialRequest> requests = {{PeerRole::kAdmin, "admin"}};
  for (const ProcessId id : layout.list_process_ids()) {
    requests.push_back({tls::parse_role(id.get_role_name()).value(),
                        id.get_name(),
                        {layout.get_host(id).address}});
  }
  for (const tls::CredentialRequest& request : requests) {
    const std::filesystem::path directory = layout.get_tls_directory(request.name);
    const auto existing = tls::inspect_credential(directory);
    if (result && (!existing || existing->expiry_time < absl::Now())) {
      result = tls::issue_credential(authority, request, directory).map([](const auto&) {});
    }
  }
  return result;
}

Result<> prepare_key_file(const ClusterLayout& layout) {
  std::error_code ignored_error;
  return layout.get_manifest().is_encrypted &&
                 !std::filesystem::exists(layout.get_key_directory(), ignored_error)
             ? create_key_directories({layout.get_key_directory()})
             : Result<>();
}

}  // namespace steadydisk
