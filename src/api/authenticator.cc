#include "api/authenticator.h"

namespace steadydisk::api {

void Authenticator::add_peer(const std::string& peer, const PeerIdentity& identity) {
  const std::lock_guard lock(mutex_);
  identities_[peer] = identity;
}

void Authenticator::remove_peer(const std::string& peer) {
  const std::lock_guard lock(mutex_);
  identities_.erase(peer);
}

Result<PeerIdentity> Authenticator::identify_caller(const grpc::ServerContext& context) {
  const tls::Credential::Pointer credential = reloader_.get_credential();
  if (!credential) {
    return PeerIdentity{PeerRole::kAdmin};
  }
  const std::lock_guard lock(mutex_);
  const auto entry = identities_.find(context.peer());
  if (entry == identities_.end()) {
    return make_error(ErrorCode::kPermissionDenied, "the call has no open TLS connection");
  }
  if (credential->is_revoked(entry->second)) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of {} is revoked",
                      entry->second.format_identity());
  }
  return entry->second;
}

}  // namespace steadydisk::api
