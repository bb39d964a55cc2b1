#pragma once

#include <grpcpp/server_context.h>

#include <map>
#include <mutex>

#include "tls/credential_reloader.h"

namespace steadydisk::api {

// Knows the verified identity of each connection's client. Like every daemon, it reads its TLS
// directory again each second. Thread-safe.
class Authenticator {
 public:
  // Without a `credential` there is no TLS, and every caller is an administrator.
  explicit Authenticator(tls::Credential::Pointer credential) : reloader_(std::move(credential)) {}

  // `peer` is the ServerContext::peer() of the connection's calls, and is never reused.
  void add_peer(const std::string& peer, const PeerIdentity& identity);
  void remove_peer(const std::string& peer);
  // Fails if the caller's certificate is revoked, or its connection has closed.
  Result<PeerIdentity> identify_caller(const grpc::ServerContext& context);

 private:
  tls::CredentialReloader reloader_;
  std::mutex mutex_;
  std::map<std::string, PeerIdentity> identities_;  // By peer.
};

}  // namespace steadydisk::api
