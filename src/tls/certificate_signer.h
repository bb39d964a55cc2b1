#pragma once

#include <string>

#include "tls/certificate_authority.h"

// Creates P-256 keys and their certificates, in memory.
namespace steadydisk::tls {

struct KeyPair {
  CertificateOwner certificate;
  KeyOwner key;

  // Both return PEM.
  std::string format_certificate() const;
  std::string format_key() const;
};

KeyPair create_root(const std::string& name);
// Fails if the name, an address or the validity is invalid.
Result<KeyPair> create_leaf(const KeyPair& root, const CredentialRequest& request);

bool is_ip_address(const std::string& text);
// Fails unless `address` is a host name or an IP address.
Result<> check_server_address(const std::string& address);

// 256 random bits in hexadecimal.
std::string draw_secret();

}  // namespace steadydisk::tls
