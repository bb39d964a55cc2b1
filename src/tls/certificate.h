#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/peer_identity.h"
#include "tls/openssl.h"

// A certificate's subject holds the role as its OU and the name as its CN.
namespace steadydisk::tls {

struct CertificateInfo {
  PeerIdentity identity;
  std::vector<std::string> addresses;  // The host names and IP addresses that it may serve on.
  absl::Time expiry_time;
};

Result<PeerRole> parse_role(std::string_view name);
Result<CertificateInfo> inspect_certificate(X509& certificate);
std::string format_expiry_time(absl::Time time);

// Both parse PEM. `path` is for the error message. The list is never empty.
Result<std::vector<CertificateOwner>> parse_certificates(const std::string& text,
                                                         const std::filesystem::path& path);
Result<KeyOwner> parse_key(const std::string& text, const std::filesystem::path& path);

// Inspects the first certificate of a file.
Result<CertificateInfo> inspect_certificate_file(const std::filesystem::path& path);

}  // namespace steadydisk::tls
