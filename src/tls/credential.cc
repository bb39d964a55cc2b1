#include "tls/credential.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "base/host_and_port.h"
#include "tls/cipher_provider.h"
#include "tls/revocation_list.h"

namespace steadydisk::tls {
namespace {

void configure_context(SSL_CTX* context) {
  STEADYDISK_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  // A resumed session would skip the checks of expiry and revocation.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection owns no record buffer, and the peer need not parse a root that it has.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

// Returns X509_V_OK or an error of that family.
int verify_chain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates,
                 unsigned long flags) {
  const Owner<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), certificate,
                      intermediates);
  X509_STORE_CTX_set_flags(verification.get(), flags);
  if (X509_verify_cert(verification.get()) == 1) {
    return X509_V_OK;
  }
  ERR_clear_error();
  return std::max(X509_STORE_CTX_get_error(verification.get()), X509_V_ERR_UNSPECIFIED);
}

// Peers would refuse the certificate for the same reason, with less detail.
Result<> verify_own_certificate(SSL_CTX* context, const CertificateInfo& info) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  if (const int error = verify_chain(context, SSL_CTX_get0_certificate(context), intermediates, 0);
      error != X509_V_OK) {
    return make_error(ErrorCode::kFailedPrecondition, "{} (expiry={}, checked against {})",
                      X509_verify_cert_error_string(error), format_expiry_time(info.expiry_time),
                      kAuthorityFile);
  }
  return {};
}

}  // namespace

Result<Credential::Pointer> Credential::parse_files(CredentialFiles files) {
  const std::filesystem::path path = files.directory / kCertificateFile;
  const auto authorities = parse_certificates(files.authorities, files.directory / kAuthorityFile);
  const auto chain = parse_certificates(files.certificate, path);
  const auto key = parse_key(files.key, files.directory / kKeyFile);
  if (!authorities || !chain || !key) {
    return tl::unexpected(!key ? key.error() : (!chain ? chain : authorities).error());
  }
  auto credential = std::make_shared<Credential>();
  credential->context_.reset(
      SSL_CTX_new_ex(get_library_context(), kCipherProviderQuery, TLS_method()));
  SSL_CTX* context = credential->context_.get();
  configure_context(context);
  for (const CertificateOwner& authority : *authorities) {
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get());
  }
  if (SSL_CTX_use_cert_and_key(context, chain->front().get(), key->get(), nullptr, 1) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot use {} with {}: {}", path.string(),
                      kKeyFile, take_openssl_error());
  }
  for (const CertificateOwner& intermediate : std::span(*chain).subspan(1)) {
    SSL_CTX_add1_chain_cert(context, intermediate.get());
  }
  const Result<> result = inspect_certificate(*chain->front()).and_then([&](CertificateInfo info) {
    credential->info_ = std::move(info);
    return verify_own_certificate(context, credential->info_);
  });
  if (!result) {
    return make_error(result.error().code, "cannot use {}: {}", path.string(),
                      result.error().message);
  }
  auto revoked = parse_revocations(files.revocations, files.directory);
  if (!revoked) {
    return tl::unexpected(revoked.error());
  }
  credential->revoked_ = std::move(*revoked);
  credential->files_ = std::move(files);
  return credential;
}

Result<Credential::Pointer> Credential::load_directory(const std::filesystem::path& directory) {
  return read_credential_files(directory).and_then(parse_files);
}

bool Credential::has_authority_of(X509& certificate, STACK_OF(X509) * intermediates) const {
  return verify_chain(context_.get(), &certificate, intermediates, X509_V_FLAG_NO_CHECK_TIME) ==
         X509_V_OK;
}

bool Credential::has_address(const std::string& address) const {
  X509* certificate = SSL_CTX_get0_certificate(context_.get());
  const std::string host = get_host(address);
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT,
                         nullptr) == 1;
}

std::string get_host(const std::string& address) {
  return parse_host_and_port(address).value_or(HostAndPort{address}).host;
}

}  // namespace steadydisk::tls
