#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "encryption/plaintext_key.h"

struct evp_cipher_ctx_st;

namespace steadydisk {

struct CipherContextDeleter {
  void operator()(evp_cipher_ctx_st* context) const;
};
using CipherContext = std::unique_ptr<evp_cipher_ctx_st, CipherContextDeleter>;

// AES-256-XTS. A data unit is one block, and its tweak is the volume's block number. Use an
// instance on one thread.
class BlockCipher {
 public:
  explicit BlockCipher(const PlaintextKey& key);

  // `data` is whole blocks that are contiguous in the volume. The result is a new buffer.
  Buffer encrypt_blocks(uint64_t first_volume_block, const Buffer& data) const;
  // A block of zeros is a hole, and stays zeros.
  Buffer decrypt_blocks(uint64_t first_volume_block, const Buffer& data) const;

 private:
  CipherContext encryption_context_;
  CipherContext decryption_context_;
};

}  // namespace steadydisk
