#include "tls/certificate_signer.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <regex>

#include "base/check.h"
#include "base/tenant_name.h"

namespace steadydisk::tls {
namespace {

constexpr Duration kRootValidity = 24h * 365 * 20;
// A certificate is valid at once on a host whose clock is behind by up to this much.
constexpr Duration kClockTolerance = 1h;
constexpr int kSerialNumberBits = 127;

// For calls that fail only without memory or entropy.
void check_success(bool is_successful) {
  STEADYDISK_CHECK(is_successful, "OpenSSL failed: {}", take_openssl_error());
}

void add_subject_field(X509& certificate, int field_id, const std::string& value) {
  check_success(X509_NAME_add_entry_by_NID(
                    X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1);
}

void add_extension(X509& certificate, X509& issuer, int extension_id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const Owner<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
  check_success(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

KeyPair create_unsigned_pair(const std::string& name, Duration validity) {
  KeyPair pair{CertificateOwner(X509_new()), KeyOwner(EVP_EC_gen("P-256"))};
  X509* certificate = pair.certificate.get();
  const Owner<BIGNUM, BN_free> serial_number(BN_new());
  check_success(
      certificate != nullptr && pair.key && serial_number &&
      BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockTolerance / 1s) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), validity / 1s) != nullptr &&
      X509_set_pubkey(certificate, pair.key.get()) == 1);
  add_subject_field(*certificate, NID_commonName, name);
  add_extension(*certificate, *certificate, NID_subject_key_identifier, "hash");
  return pair;
}

void sign_certificate(X509& certificate, const KeyPair& issuer) {
  check_success(
      X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      X509_sign(&certificate, issuer.key.get(), EVP_sha256()) > 0);
}

Result<std::string> format_alternative_names(const std::vector<std::string>& addresses) {
  std::vector<std::string> names;
  for (const std::string& address : addresses) {
    if (Result<> result = check_server_address(address); !result) {
      return tl::unexpected(result.error());
    }
    names.push_back((is_ip_address(address) ? "IP:" : "DNS:") + address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::string get_memory_text(const BioOwner& output) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<size_t>(size)};
}

}  // namespace

std::string KeyPair::format_certificate() const {
  const BioOwner output(BIO_new(BIO_s_mem()));
  check_success(PEM_write_bio_X509(output.get(), certificate.get()) == 1);
  return get_memory_text(output);
}

std::string KeyPair::format_key() const {
  const BioOwner output(BIO_new(BIO_s_mem()));
  check_success(PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr,
                                         nullptr) == 1);
  return get_memory_text(output);
}

KeyPair create_root(const std::string& name) {
  KeyPair root = create_unsigned_pair(name, kRootValidity);
  X509& certificate = *root.certificate;
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(certificate, root);
  return root;
}

Result<KeyPair> create_leaf(const KeyPair& root, const CredentialRequest& request) {
  // An nbd-client is named after its volume, which may be TENANT/NAME.
  std::string name = request.name;
  if (const size_t index = get_tenant(name).size();
      index > 0 && request.role == PeerRole::kNbdClient) {
    name[index] = '-';
  }
  // X.509 limits a CN to 64 characters.
  if (!std::regex_match(name, std::regex("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid name {:?}: a certificate's name has 1 to 64 letters, digits, '.', "
                      "'_', '-' or '@', and starts with a letter, a digit or '_'",
                      request.name);
  }
  if (request.validity < 1s || request.validity > kRootValidity) {
    return make_error(ErrorCode::kInvalidArgument, "the validity must be from 1s to {}d",
                      kRootValidity / 24h);
  }
  return format_alternative_names(request.addresses).map([&](const std::string& names) {
    KeyPair leaf = create_unsigned_pair(request.name, request.validity);
    X509& certificate = *leaf.certificate;
    X509& issuer = *root.certificate;
    add_subject_field(certificate, NID_organizationalUnitName,
                      std::string(get_role_name(request.role)));
    add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
    // QEMU refuses a critical key usage that lacks keyEncipherment, which is wrong for this key.
    add_extension(certificate, issuer, NID_key_usage, "digitalSignature");
    add_extension(certificate, issuer, NID_ext_key_usage,
                  names.empty() ? "clientAuth" : "clientAuth,serverAuth");
    add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
    if (!names.empty()) {
      add_extension(certificate, issuer, NID_subject_alt_name, names);
    }
    sign_certificate(certificate, root);
    return leaf;
  });
}

bool is_ip_address(const std::string& text) {
  in6_addr address{};
  return inet_pton(AF_INET, text.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, text.c_str(), &address) == 1;
}

Result<> check_server_address(const std::string& address) {
  const std::regex host_name("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");
  if (!is_ip_address(address) && !std::regex_match(address, host_name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address {:?}: expected a host name or IP address, without a port",
                      address);
  }
  return {};
}

std::string draw_secret() {
  std::array<uint8_t, 32> bytes{};
  check_success(RAND_priv_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace steadydisk::tls
