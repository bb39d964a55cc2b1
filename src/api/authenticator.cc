#include "api/authenticator.h"

#include <grpc/grpc_security_constants.h>

namespace steadydisk::api {
namespace {

constexpr Duration kReloadInterval = 1s;
constexpr size_t kMaxIdentityCount = 4096;

// gRPC 1.51 has no option for the lowest TLS version, or against resumption, which would accept an
// expired certificate. OpenSSL calls this for each new SSL_CTX.
void restrict_tls_context(void* context, void* /*data*/, CRYPTO_EX_DATA* /*all_data*/,
                          int /*index*/, long /*number*/, void* /*pointer*/) {
  SSL_CTX_set_options(static_cast<SSL_CTX*>(context), SSL_OP_NO_TLSv1_2 | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(static_cast<SSL_CTX*>(context), SSL_SESS_CACHE_OFF);
}

}  // namespace

std::shared_ptr<grpc::ServerCredentials> Authenticator::make_server_credentials() {
  const tls::Credential::Pointer credential = get_current_credential();
  if (!credential) {
    return grpc::InsecureServerCredentials();
  }
  SSL_CTX_get_ex_new_index(0, nullptr, restrict_tls_context, nullptr, nullptr);
  const std::filesystem::path& directory = credential->get_files().directory;
  grpc::experimental::TlsServerCredentialsOptions options(
      std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
          directory / tls::kKeyFile, directory / tls::kCertificateFile,
          directory / tls::kAuthorityFile, kReloadInterval / 1s));
  options.watch_identity_key_cert_pairs();
  options.watch_root_certs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return grpc::experimental::TlsServerCredentials(options);
}

Result<PeerIdentity> Authenticator::identify_caller(const grpc::ServerContext& context) {
  const tls::Credential::Pointer credential = get_current_credential();
  if (!credential) {
    return PeerIdentity{PeerRole::kAdmin};
  }
  const auto texts = context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  const std::string text = texts.empty() ? "" : std::string(texts[0].data(), texts[0].size());
  Result<PeerIdentity> identity = parse_identity(text);
  if (identity && credential->is_revoked(*identity)) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of {} is revoked",
                      identity->format_identity());
  }
  return identity;
}

Result<PeerIdentity> Authenticator::parse_identity(const std::string& certificate) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = identities_.find(certificate); entry != identities_.end()) {
    return entry->second;
  }
  if (identities_.size() == kMaxIdentityCount) {
    identities_.clear();
  }
  return tls::parse_certificates(certificate, "the client's certificate")
      .and_then([](const auto& certificates) { return tls::inspect_certificate(*certificates[0]); })
      .map([&](const tls::CertificateInfo& info) {
        return identities_[certificate] = info.identity;
      });
}

// The process's TlsNetwork reads the same directory, and logs why a reload has failed.
tls::Credential::Pointer Authenticator::get_current_credential() {
  const std::lock_guard lock(mutex_);
  if (const Instant now = std::chrono::steady_clock::now();
      credential_ && now >= next_reload_time_) {
    next_reload_time_ = now + kReloadInterval;
    credential_ =
        tls::Credential::load_directory(credential_->get_files().directory).value_or(credential_);
  }
  return credential_;
}

}  // namespace steadydisk::api
