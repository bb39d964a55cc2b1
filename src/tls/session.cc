#include "tls/session.h"

#include <malloc.h>

#include <algorithm>

#include "base/check.h"

namespace steadydisk::tls {
namespace {

// RFC 8446 limits one AES-GCM key to 2^24.5 records, and OpenSSL 3.0 does not count them.
constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

// The offsets in an SSL object of OpenSSL 3.0 that a record uses, a fifth of all. They only direct
// prefetches, so another layout costs time and nothing else.
constexpr std::array<std::pair<size_t, size_t>, 7> kRecordFieldRanges = {{{0, 0x130},
                                                                          {0x4c0, 0x4c8},
                                                                          {0x848, 0x920},
                                                                          {0x9e8, 0xa30},
                                                                          {0xba0, 0xcf0},
                                                                          {0x12b0, 0x1310},
                                                                          {0x1cb0, 0x1d80}}};

std::string format_subject(const X509& certificate) {
  std::array<char, 160> subject{};
  return X509_NAME_oneline(X509_get_subject_name(&certificate), subject.data(), subject.size());
}

}  // namespace

Session::Session(Credential::Pointer credential, std::vector<PeerRole> peer_roles,
                 const std::string& server_address)
    : credential_(std::move(credential)),
      peer_roles_(std::move(peer_roles)),
      ssl_(SSL_new(&credential_->get_context())) {
  BIO* stream = BIO_new(get_bio_method());
  STEADYDISK_CHECK(ssl_ && stream != nullptr, "{}", take_openssl_error());
  BIO_set_data(stream, this);
  SSL_set_bio(ssl_.get(), stream, stream);
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_certificate);
  if (server_address.empty()) {
    // The NBD specification requires TLS 1.2, and nbd-client offers nothing newer.
    if (std::ranges::count(peer_roles_, PeerRole::kNbdClient) > 0) {
      SSL_set_min_proto_version(ssl_.get(), TLS1_2_VERSION);
      // TLS 1.2 cannot update a key, so it prefers the cipher without a limit on records.
      // AES-128-GCM comes from cipher_provider.h, which serves TLS 1.3 only.
      SSL_set_cipher_list(ssl_.get(), "ECDHE+CHACHA20:ECDHE+AESGCM:!AES128");
      SSL_set_options(ssl_.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
    }
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  SSL_set_hostflags(ssl_.get(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  // It takes an IP address too. An empty host would turn the check off.
  const std::string host = get_host(server_address);
  if (host.empty() || SSL_set1_host(ssl_.get(), host.c_str()) != 1) {
    peer_roles_.clear();
  }
}

const BIO_METHOD* Session::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    BIO_meth_set_write_ex(method, [](BIO* stream, const char* data, size_t size, size_t* count) {
      static_cast<Session*>(BIO_get_data(stream))->output_(std::as_bytes(std::span(data, size)));
      *count = size;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* stream, char* data, size_t size, size_t* count) {
      std::span<const std::byte>* input = static_cast<Session*>(BIO_get_data(stream))->input_;
      BIO_clear_retry_flags(stream);
      if (input == nullptr || input->empty()) {
        *count = 0;
        BIO_set_retry_read(stream);
        return 0;
      }
      *count = std::min(size, input->size());
      std::memcpy(data, input->data(), *count);
      *input = input->subspan(*count);
      return 1;
    });
    return method;
  }();
  return kMethod;
}

int Session::verify_certificate(int is_chain_valid, X509_STORE_CTX* verification) {
  const auto* ssl = static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  Session& session = *static_cast<Session*>(SSL_get_app_data(ssl));
  const Result<> result = session.check_peer(*verification, is_chain_valid == 1);
  if (!result) {
    session.refusal_ = {ErrorCode::kPermissionDenied,
                        fmt::format("refused the certificate {}: {}",
                                    format_subject(*X509_STORE_CTX_get0_cert(verification)),
                                    result.error().message)};
  }
  return result ? 1 : 0;
}

Result<> Session::check_peer(X509_STORE_CTX& verification, bool is_chain_valid) {
  const auto refuse = [&](int error, std::string_view reason) {
    X509_STORE_CTX_set_error(&verification, error);  // It selects the alert.
    return make_error(ErrorCode::kPermissionDenied, "{}", reason);
  };
  if (!is_chain_valid) {
    const int error = X509_STORE_CTX_get_error(&verification);
    return refuse(error, X509_verify_cert_error_string(error));
  }
  if (X509_STORE_CTX_get_error_depth(&verification) > 0) {
    return {};
  }
  const auto info = inspect_certificate(*X509_STORE_CTX_get0_cert(&verification));
  if (!info) {
    return refuse(X509_V_ERR_CERT_REJECTED, info.error().message);
  }
  if (credential_->is_revoked(info->identity)) {
    return refuse(X509_V_ERR_CERT_REVOKED, "it is revoked");
  }
  if (std::ranges::count(peer_roles_, info->identity.role) == 0) {
    return refuse(X509_V_ERR_CERT_REJECTED,
                  fmt::format("role {} is not permitted here", get_role_name(info->identity.role)));
  }
  peer_ = info->identity;
  return {};
}

bool Session::is_peer_trusted(const Credential& credential) const {
  // A renewal that removes no authority costs no signature check.
  return !credential.is_revoked(peer_) &&
         (credential.get_files().authorities.starts_with(credential_->get_files().authorities) ||
          credential.has_authority_of(*SSL_get0_peer_certificate(ssl_.get()),
                                      SSL_get_peer_cert_chain(ssl_.get())));
}

Result<> Session::check_status(int status) {
  const int error = SSL_get_error(ssl_.get(), status);
  if (error == SSL_ERROR_WANT_READ) {
    return {};
  }
  const bool is_alert = ERR_GET_REASON(ERR_peek_error()) > SSL_AD_REASON_OFFSET;
  const std::string reason = take_openssl_error();
  if (refusal_) {
    return tl::unexpected(*refusal_);
  }
  if (is_alert) {
    return make_error(ErrorCode::kPermissionDenied, "the peer refused {}: {}",
                      credential_->get_info().identity.format_identity(), reason);
  }
  if (error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ErrorCode::kUnavailable, "closed by the peer");
  }
  return make_error(ErrorCode::kInvalidArgument, "{}", reason);
}

Result<bool> Session::advance_handshake(std::span<const std::byte>& input) {
  ERR_clear_error();
  input_ = &input;
  keyed_cipher_memory = cipher_memory_;
  const int status = SSL_do_handshake(ssl_.get());
  cipher_memory_ = keyed_cipher_memory;
  input_ = nullptr;
  if (status != 1) {
    return check_status(status).map([] { return false; });
  }
  STEADYDISK_CHECK(!peer_.name.empty(), "the handshake ended without a verified peer");
  return true;
}

void Session::list_state(PrefetchList& list) const {
  list.add_object(*this);
  // libssl's types are opaque.
  const auto add_allocation = [&](void* data) { list.add_bytes(data, malloc_usable_size(data)); };
  add_allocation(SSL_get_rbio(ssl_.get()));
  add_allocation(SSL_get_session(ssl_.get()));
  for (const std::span<const std::byte> cipher : cipher_memory_) {
    list.add_bytes(cipher.data(), cipher.size());
  }
  for (const auto& [begin, end] : kRecordFieldRanges) {
    list.add_bytes(reinterpret_cast<const std::byte*>(ssl_.get()) + begin, end - begin);
  }
}

Result<size_t> Session::decrypt_record(std::span<const std::byte>& input,
                                       std::span<std::byte, kMaxRecordBytes> plaintext) {
  input_ = &input;
  size_t size = 0;
  // SSL_get_error() would take another library's stale error for this call's.
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
  const int status = SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size);
  input_ = nullptr;
  return status == 1 ? size : check_status(status).map([] { return size_t{0}; });
}

Result<> Session::encrypt_record(std::span<const std::byte> plaintext) {
  if (++sent_record_count_ % kRecordsPerKey == 0 && SSL_version(ssl_.get()) == TLS1_3_VERSION) {
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    return make_error(ErrorCode::kUnavailable, "cannot encrypt: {}", take_openssl_error());
  }
  return {};
}

void Session::send_close_notify() {
  if (SSL_shutdown(ssl_.get()) < 0) {
    ERR_clear_error();
  }
}

}  // namespace steadydisk::tls
