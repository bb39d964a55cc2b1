#include "tls/certificate.h"

#include <arpa/inet.h>
#include <openssl/pem.h>

#include <algorithm>

#include "posix/files.h"

namespace steadydisk::tls {
namespace {

std::string convert_string(const ASN1_STRING* text) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<size_t>(ASN1_STRING_length(text))};
}

// Empty unless the subject has exactly one such field.
std::string get_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field_id, index) >= 0) {
    return "";
  }
  // The name becomes a Protobuf string, and the field may have any of ASN.1's encodings.
  unsigned char* bytes = nullptr;
  const int size =
      ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  std::string text(bytes, bytes + std::max(size, 0));
  OPENSSL_free(bytes);
  return text;
}

std::string get_serial_number(const X509& certificate) {
  const std::string bytes = convert_string(X509_get0_serialNumber(&certificate));
  return fmt::format("{:02X}", fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), ""));
}

std::vector<std::string> list_addresses(const X509& certificate) {
  const Owner<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> addresses;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), index);
    if (name.type == GEN_DNS) {
      addresses.push_back(convert_string(name.d.dNSName));
    } else if (name.type == GEN_IPADD) {
      std::string bytes = convert_string(name.d.iPAddress);
      const int family = bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6;
      bytes.resize(sizeof(in6_addr));
      std::array<char, INET6_ADDRSTRLEN> text{};
      addresses.emplace_back(inet_ntop(family, bytes.data(), text.data(), text.size()));
    }
  }
  return addresses;
}

BioOwner open_text(const std::string& text) {
  return BioOwner(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

}  // namespace

Result<PeerRole> parse_role(std::string_view name) {
  const auto* entry = std::ranges::find(kPeerRoleNames, name);
  if (entry == kPeerRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid role {:?}: expected one of {}", name,
                      fmt::join(kPeerRoleNames, ", "));
  }
  return static_cast<PeerRole>(entry - kPeerRoleNames.begin());
}

Result<CertificateInfo> inspect_certificate(X509& certificate) {
  const Result<PeerRole> role =
      parse_role(get_subject_field(certificate, NID_organizationalUnitName));
  const std::string name = get_subject_field(certificate, NID_commonName);
  if (!role || name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate's subject needs one CN, and one OU that is a role: {}",
                      role ? "there is no CN" : role.error().message);
  }
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry);
  return CertificateInfo{{*role, name, get_serial_number(certificate)},
                         list_addresses(certificate),
                         absl::FromTM(expiry, absl::UTCTimeZone())};
}

std::string format_expiry_time(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone());
}

Result<std::vector<CertificateOwner>> parse_certificates(const std::string& text,
                                                         const std::filesystem::path& path) {
  const BioOwner input = open_text(text);
  std::vector<CertificateOwner> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (certificates.empty() || !is_at_end) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a PEM certificate: {}", path.string(),
                      reason);
  }
  return certificates;
}

Result<KeyOwner> parse_key(const std::string& text, const std::filesystem::path& path) {
  std::string passphrase;  // Without one, OpenSSL would prompt on the terminal.
  KeyOwner key(PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, passphrase.data()));
  if (!key) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not an unencrypted PEM key: {}",
                      path.string(), take_openssl_error());
  }
  return key;
}

Result<CertificateInfo> inspect_certificate_file(const std::filesystem::path& path) {
  return read_file(path)
      .and_then([&](const std::string& text) { return parse_certificates(text, path); })
      .and_then([](const auto& certificates) { return inspect_certificate(*certificates[0]); });
}

}  // namespace steadydisk::tls
