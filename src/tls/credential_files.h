#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// The files of a TLS directory, which holds one credential. Every function blocks.
namespace steadydisk::tls {

inline constexpr const char* kAuthorityFile = "ca-cert.pem";
inline constexpr const char* kCertificateFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";
inline constexpr const char* kRevocationFile = "revoked.txt";
inline constexpr const char* kTicketKeyFile = "ticket.key";  // Managers and nodes only.
inline constexpr const char* kEtcdDirectory = "etcd";        // Managers only.

struct CredentialFiles {
  std::filesystem::path directory;
  std::string authorities;
  std::string certificate;
  std::string key;
  std::string revocations;

  bool operator==(const CredentialFiles&) const = default;
};

Result<CredentialFiles> read_credential_files(const std::filesystem::path& directory);
Result<std::vector<std::string>> read_ticket_keys(const std::filesystem::path& directory);

// Refuses a file that users other than its owner and group can access.
Result<std::string> read_secret_file(const std::filesystem::path& path);

}  // namespace steadydisk::tls
