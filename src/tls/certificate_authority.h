#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "tls/certificate.h"

// A cluster's certificate authority, in one directory. etcd has an authority of its own inside it,
// because etcd gives every certificate that it trusts full access. Every function blocks.
namespace steadydisk::tls {

inline constexpr Duration kDefaultValidity = 24h * 365;

struct CredentialRequest {
  PeerRole role = PeerRole::kReadOnly;
  std::string name;
  std::vector<std::string> addresses;
  Duration validity = kDefaultValidity;
};

struct IssuedCertificate {
  CertificateInfo info;
  bool is_revoked = false;
};

// Fails if `authority_directory` holds anything.
Result<> create_authority(const std::filesystem::path& authority_directory);

// Writes a new key, its certificate and everything else that the role needs to `output_directory`.
// It replaces a credential of the same role and name, and no other.
Result<CertificateInfo> issue_credential(const std::filesystem::path& authority_directory,
                                         const CredentialRequest& request,
                                         const std::filesystem::path& output_directory);

// Describes the credential in a directory that issue_credential() wrote.
Result<CertificateInfo> inspect_credential(const std::filesystem::path& directory);

// Ordered by role, name and expiry.
Result<std::vector<IssuedCertificate>> list_issued_certificates(
    const std::filesystem::path& authority_directory);

Result<std::set<std::string>> list_revoked_serial_numbers(
    const std::filesystem::path& authority_directory);

// Adds every certificate of the role and name to the authority's revocation file.
Result<> revoke_certificates(const std::filesystem::path& authority_directory, PeerRole role,
                             const std::string& name);
// Fails if the directory trusts another steadydisk authority, and has no record of its
// certificates.
Result<> check_revocations_are_complete(const std::filesystem::path& authority_directory);
// Copies that file into the directory of a credential.
Result<> copy_revocations(const std::filesystem::path& authority_directory,
                          const std::filesystem::path& directory);

}  // namespace steadydisk::tls
