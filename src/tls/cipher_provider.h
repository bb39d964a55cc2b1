#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <span>

// An OpenSSL provider that forwards AES-128-GCM to intel-ipsec-mb, which uses the VAES
// instructions that OpenSSL 3.0 lacks. libssl still owns the handshake, the keys, the nonces and
// the records. See journal/tls-cost.md.
namespace steadydisk::tls {

inline constexpr const char* kCipherProviderName = "ipsec-mb";
// A property query that prefers the provider. Every other algorithm comes from OpenSSL, and so
// does this one without AES-NI, or if the host's configuration demands fips=yes.
inline constexpr const char* kCipherProviderQuery = "?provider=ipsec-mb";

// The host's OpenSSL configuration plus the provider. It is separate from the default context
// because the provider lacks the TLS 1.2 controls that other libraries need. Thread-safe. The first
// call reads the configuration file.
OSSL_LIB_CTX* get_library_context();

// The state of a decrypting and an encrypting cipher, for prefetching only.
using CipherMemory = std::array<std::span<const std::byte>, 2>;
// The provider sets an element whenever a cipher receives a key on this thread.
inline thread_local CipherMemory keyed_cipher_memory;

}  // namespace steadydisk::tls
