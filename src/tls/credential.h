#pragma once

#include <memory>
#include <set>
#include <string>

#include "tls/certificate.h"
#include "tls/credential_files.h"

namespace steadydisk::tls {

// The checked contents of a TLS directory. It is immutable, so threads may share it.
class Credential {
 public:
  using Pointer = std::shared_ptr<const Credential>;

  // Fails unless the key matches the certificate, and the authority accepts the certificate now.
  static Result<Pointer> parse_files(CredentialFiles files);
  // Blocks.
  static Result<Pointer> load_directory(const std::filesystem::path& directory);

  const CredentialFiles& get_files() const { return files_; }
  const CertificateInfo& get_info() const { return info_; }
  // Allows TLS 1.3 only, and no session resumption.
  SSL_CTX& get_context() const { return *context_; }
  bool is_revoked(const PeerIdentity& peer) const { return revoked_.contains(peer.serial_number); }
  // For the peer of an open connection, which outlasts the certificate's expiry.
  bool has_authority_of(X509& certificate, STACK_OF(X509) * intermediates) const;
  // Whether the certificate may serve on the host of "HOST:PORT".
  bool has_address(const std::string& address) const;

 private:
  CredentialFiles files_;
  CertificateInfo info_;
  std::set<std::string> revoked_;
  Owner<SSL_CTX, SSL_CTX_free> context_;
};

// The host of "HOST:PORT" or "[HOST]:PORT".
std::string get_host(const std::string& address);

}  // namespace steadydisk::tls
