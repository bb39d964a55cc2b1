#include "encryption/block_cipher.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>

#include "base/check.h"
#include "group/types.h"

namespace steadydisk {
namespace {

constexpr std::array<std::byte, kBlockSize> kZeroBlock{};

CipherContext make_context(const PlaintextKey& key, bool is_encrypting) {
  CipherContext context(EVP_CIPHER_CTX_new());
  STEADYDISK_CHECK(context && EVP_CipherInit_ex2(context.get(), EVP_aes_256_xts(),
                                                 get_unsigned_data(key.get_bytes()), nullptr,
                                                 is_encrypting ? 1 : 0, nullptr) == 1);
  return context;
}

Buffer transform_blocks(EVP_CIPHER_CTX* context, uint64_t volume_block, const Buffer& input,
                        bool keeps_holes) {
  STEADYDISK_CHECK(input.size() % kBlockSize == 0, "size_bytes={}", input.size());
  if (input.empty()) {
    return {};
  }
  Buffer output = Buffer::allocate(input.size());
  for (size_t offset = 0; offset < input.size(); offset += kBlockSize, ++volume_block) {
    const auto* source = reinterpret_cast<const unsigned char*>(input.data() + offset);
    auto* destination = reinterpret_cast<unsigned char*>(output.data() + offset);
    if (keeps_holes && std::memcmp(source, kZeroBlock.data(), kBlockSize) == 0) {
      std::memset(destination, 0, kBlockSize);
      continue;
    }
    std::array<unsigned char, 16> tweak{};
    std::memcpy(tweak.data(), &volume_block, sizeof(volume_block));
    int output_bytes = 0;
    STEADYDISK_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, tweak.data(), -1, nullptr) == 1);
    STEADYDISK_CHECK(EVP_CipherUpdate(context, destination, &output_bytes, source, kBlockSize) ==
                     1);
  }
  return output;
}

}  // namespace

void CipherContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

BlockCipher::BlockCipher(const PlaintextKey& key)
    : encryption_context_(make_context(key, /*is_encrypting=*/true)),
      decryption_context_(make_context(key, /*is_encrypting=*/false)) {}

Buffer BlockCipher::encrypt_blocks(uint64_t first_volume_block, const Buffer& data) const {
  return transform_blocks(encryption_context_.get(), first_volume_block, data,
                          /*keeps_holes=*/false);
}

Buffer BlockCipher::decrypt_blocks(uint64_t first_volume_block, const Buffer& data) const {
  return transform_blocks(decryption_context_.get(), first_volume_block, data,
                          /*keeps_holes=*/true);
}

}  // namespace steadydisk
