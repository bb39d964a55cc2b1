#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/callback.h"
#include "base/prefetch.h"
#include "tls/cipher_provider.h"
#include "tls/credential.h"

namespace steadydisk::tls {

// The cryptographic state of one connection. It does no I/O. One thread at a time may use it.
class Session {
 public:
  static constexpr size_t kMaxRecordBytes = 16384;

  // The peer must have one of `peer_roles`. A nonempty `server_address` makes this the client, and
  // the peer's certificate must then name that host.
  Session(Credential::Pointer credential, std::vector<PeerRole> peer_roles,
          const std::string& server_address);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // Where the records go. It is called from inside the methods below.
  void set_output(Callback<std::span<const std::byte>> output) { output_ = std::move(output); }

  // Consumes a prefix of `input`. Returns true once the handshake is complete. It can take a
  // millisecond. After an error of any method the session must not be used.
  Result<bool> advance_handshake(std::span<const std::byte>& input);
  // Valid after the handshake.
  const PeerIdentity& get_peer() const { return peer_; }
  // Whether a reloaded `credential` still accepts the peer. Call after the handshake.
  bool is_peer_trusted(const Credential& credential) const;
  // Adds the memory that each record uses. Call after the handshake.
  void list_state(PrefetchList& list) const;

  // Consumes a prefix of `input`, and returns the size of the next record's plaintext. Zero means
  // that `input` is exhausted.
  Result<size_t> decrypt_record(std::span<const std::byte>& input,
                                std::span<std::byte, kMaxRecordBytes> plaintext);
  Result<> encrypt_record(std::span<const std::byte> plaintext);
  // Outputs the close_notify alert.
  void send_close_notify();

 private:
  static const BIO_METHOD* get_bio_method();
  static int verify_certificate(int is_chain_valid, X509_STORE_CTX* verification);
  Result<> check_peer(X509_STORE_CTX& verification, bool is_chain_valid);
  // Fails unless the call that returned `status` only needs more input.
  Result<> check_status(int status);

  Credential::Pointer credential_;
  std::vector<PeerRole> peer_roles_;
  Owner<SSL, SSL_free> ssl_;
  std::span<const std::byte>* input_ = nullptr;  // During a call.
  Callback<std::span<const std::byte>> output_;
  PeerIdentity peer_;
  std::optional<Error> refusal_;
  uint64_t sent_record_count_ = 0;
  CipherMemory cipher_memory_;
};

}  // namespace steadydisk::tls
