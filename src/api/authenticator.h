#pragma once

#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_context.h>

#include <map>
#include <mutex>

#include "api/anonymous_connections.h"
#include "tls/credential_reloader.h"

namespace steadydisk::api {

// Mutual TLS 1.3 for a gRPC server. Like every daemon, it reads its TLS directory again each
// second. Thread-safe.
class Authenticator {
 public:
  // Without a `credential` there is no TLS, and every caller is an administrator.
  explicit Authenticator(tls::Credential::Pointer credential) : reloader_(std::move(credential)) {}

  // Call once. The server must not outlive this object.
  std::shared_ptr<grpc::ServerCredentials> make_server_credentials();
  // Fails if the caller's certificate is revoked, or has no role or no current authority.
  Result<PeerIdentity> identify_caller(const grpc::ServerContext& context);
  // Call before gRPC gets `descriptor`. The connection is anonymous until it has a valid caller.
  void add_connection(int descriptor);
  // Returns false if there is no anonymous connection, as without TLS.
  bool shut_down_anonymous_connection() { return anonymous_connections_.shut_down_oldest(); }

 private:
  Result<PeerIdentity> parse_identity(const std::string& certificate,
                                      const tls::Credential::Pointer& credential);

  tls::CredentialReloader reloader_;
  std::shared_ptr<grpc::ServerCredentials> server_credentials_;
  AnonymousConnections anonymous_connections_;
  std::mutex mutex_;
  // By the PEM text of a verified certificate. It saves parsing one for each request.
  std::map<std::string, PeerIdentity> identities_;
  tls::Credential::Pointer verifying_credential_;  // Of `identities_`.
};

}  // namespace steadydisk::api
