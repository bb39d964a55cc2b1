#include "tls/credential_reloader.h"

#include <spdlog/spdlog.h>

namespace steadydisk::tls {

Result<Credential::Pointer> reload_credential(const Credential::Pointer& current) {
  const auto files = read_credential_files(current->get_files().directory);
  if (files == current->get_files()) {
    return current;
  }
  auto credential = files.and_then(Credential::parse_files);
  const std::string expected = current->get_info().identity.format_identity();
  if (credential && (*credential)->get_info().identity.format_identity() != expected) {
    return make_error(ErrorCode::kFailedPrecondition, "the new certificate is for {}, not for {}",
                      (*credential)->get_info().identity.format_identity(), expected);
  }
  return credential;
}

Credential::Pointer CredentialReloader::get_credential() {
  constexpr Duration kReloadInterval = 1s;
  const std::lock_guard lock(mutex_);
  if (const Instant now = std::chrono::steady_clock::now();
      credential_ && now >= next_reload_time_) {
    next_reload_time_ = now + kReloadInterval;
    const Result<Credential::Pointer> reloaded = reload_credential(credential_);
    const std::string message = reloaded ? "" : reloaded.error().message;
    if (std::exchange(error_message_, message) != message && !reloaded) {
      spdlog::warn("keeping the current TLS credential for gRPC: {}", message);
    }
    credential_ = reloaded.value_or(credential_);
  }
  return credential_;
}

}  // namespace steadydisk::tls
