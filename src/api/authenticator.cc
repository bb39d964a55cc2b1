#include "api/authenticator.h"

#include <grpc/grpc_security.h>

#include "base/check.h"

namespace steadydisk::api {
namespace {

constexpr size_t kMaxIdentityCount = 4096;

// gRPC 1.51 has no option for the lowest TLS version, or against resumption, which would accept an
// expired certificate. OpenSSL calls this for each new SSL_CTX.
void restrict_tls_context(void* context, void* /*data*/, CRYPTO_EX_DATA* /*all_data*/,
                          int /*index*/, long /*number*/, void* /*pointer*/) {
  SSL_CTX_set_options(static_cast<SSL_CTX*>(context), SSL_OP_NO_TLSv1_2 | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(static_cast<SSL_CTX*>(context), SSL_SESS_CACHE_OFF);
}

// The C++ API offers no credentials that ask for their certificate before each handshake.
class ReloadingCredentials final : public grpc::ServerCredentials {
 public:
  explicit ReloadingCredentials(tls::CredentialReloader& reloader) : reloader_(reloader) {}

  void SetAuthMetadataProcessor(const std::shared_ptr<grpc::AuthMetadataProcessor>&) override {
    STEADYDISK_CHECK(false, "callers are identified by their certificates");
  }

 private:
  int AddPortToServer(const std::string& address, grpc_server* server) override {
    grpc_server_credentials* credentials = grpc_ssl_server_credentials_create_with_options(
        grpc_ssl_server_credentials_create_options_using_config_fetcher(
            GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY, fetch_config, this));
    const int port = grpc_server_add_http2_port(server, address.c_str(), credentials);
    grpc_server_credentials_release(credentials);
    return port;
  }

  // gRPC serializes the calls for one port.
  static grpc_ssl_certificate_config_reload_status fetch_config(
      void* context, grpc_ssl_server_certificate_config** config) {
    auto& self = *static_cast<ReloadingCredentials*>(context);
    const tls::Credential::Pointer credential = self.reloader_.get_credential();
    if (std::exchange(self.fetched_credential_, credential) == credential) {
      return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
    }
    const tls::CredentialFiles& files = credential->get_files();
    const grpc_ssl_pem_key_cert_pair pair{files.key.c_str(), files.certificate.c_str()};
    *config = grpc_ssl_server_certificate_config_create(files.authorities.c_str(), &pair, 1);
    return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
  }

  tls::CredentialReloader& reloader_;
  tls::Credential::Pointer fetched_credential_;
};

}  // namespace

std::shared_ptr<grpc::ServerCredentials> Authenticator::make_server_credentials() {
  if (!reloader_.get_credential()) {
    return grpc::InsecureServerCredentials();
  }
  SSL_CTX_get_ex_new_index(0, nullptr, restrict_tls_context, nullptr, nullptr);
  return server_credentials_ = std::make_shared<ReloadingCredentials>(reloader_);
}

Result<PeerIdentity> Authenticator::identify_caller(const grpc::ServerContext& context) {
  const tls::Credential::Pointer credential = reloader_.get_credential();
  if (!credential) {
    return PeerIdentity{PeerRole::kAdmin};
  }
  std::string text;
  for (const char* name :
       {GRPC_X509_PEM_CERT_PROPERTY_NAME, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME}) {
    for (const grpc::string_ref& value : context.auth_context()->FindPropertyValues(name)) {
      text.append(value.data(), value.size());
    }
  }
  Result<PeerIdentity> identity = parse_identity(text, credential);
  if (identity && credential->is_revoked(*identity)) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of {} is revoked",
                      identity->format_identity());
  }
  if (identity) {
    anonymous_connections_.remove_connection(context.peer());
  }
  return identity;
}

void Authenticator::add_connection(int descriptor) {
  if (reloader_.get_credential()) {
    anonymous_connections_.add_connection(descriptor);
  }
}

Result<PeerIdentity> Authenticator::parse_identity(const std::string& certificate,
                                                   const tls::Credential::Pointer& credential) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(verifying_credential_, credential) != credential) {
    identities_.clear();
  }
  if (const auto entry = identities_.find(certificate); entry != identities_.end()) {
    return entry->second;
  }
  if (identities_.size() == kMaxIdentityCount) {
    identities_.clear();
  }
  return tls::parse_certificates(certificate, "the client's certificate")
      .and_then([&](const auto& certificates) -> Result<tls::CertificateInfo> {
        STACK_OF(X509)* chain = sk_X509_new_null();
        for (const tls::CertificateOwner& member : certificates) {
          sk_X509_push(chain, member.get());
        }
        const bool is_trusted = credential->has_authority_of(*certificates[0], chain);
        sk_X509_free(chain);
        if (!is_trusted) {
          return make_error(ErrorCode::kPermissionDenied,
                            "the authority of the client's certificate has been removed");
        }
        return tls::inspect_certificate(*certificates[0]);
      })
      .map([&](const tls::CertificateInfo& info) {
        return identities_[certificate] = info.identity;
      });
}

}  // namespace steadydisk::api
