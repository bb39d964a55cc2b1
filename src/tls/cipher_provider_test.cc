#include "tls/cipher_provider.h"

#include <gtest/gtest.h>
#include <openssl/provider.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/random.h"
#include "tls/openssl.h"

namespace steadydisk::tls {
namespace {

using Bytes = std::vector<uint8_t>;

struct Record {
  Bytes nonce;
  Bytes header;
  Bytes payload;
  Bytes tag;

  bool operator==(const Record&) const = default;
};

// Makes the calls that libssl makes.
class Cipher {
 public:
  Cipher(const char* query, const Bytes& key)
      : algorithm_(EVP_CIPHER_fetch(get_library_context(), "AES-128-GCM", query)) {
    EXPECT_EQ(EVP_EncryptInit_ex(get_context(), algorithm_.get(), nullptr, key.data(), nullptr), 1);
  }

  std::string get_provider_name() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(algorithm_.get()));
  }

  std::optional<Record> encrypt_record(Record record) {
    record.tag.resize(16);
    const bool is_valid =
        EVP_EncryptInit_ex(get_context(), nullptr, nullptr, nullptr, record.nonce.data()) == 1 &&
        process_record(record) && pass_tag(EVP_CTRL_AEAD_GET_TAG, record.tag);
    return is_valid ? std::optional(record) : std::nullopt;
  }

  std::optional<Bytes> decrypt_record(Record record) {
    const bool is_valid =
        EVP_DecryptInit_ex(get_context(), nullptr, nullptr, nullptr, record.nonce.data()) == 1 &&
        (record.tag.empty() || pass_tag(EVP_CTRL_AEAD_SET_TAG, record.tag)) &&
        process_record(record);
    return is_valid ? std::optional(record.payload) : std::nullopt;
  }

  bool process_record(Record& record) {
    int size = 0;
    uint8_t* data = record.payload.data();
    return EVP_CipherUpdate(get_context(), nullptr, &size, record.header.data(),
                            record.header.size()) == 1 &&
           EVP_CipherUpdate(get_context(), data, &size, data, record.payload.size()) == 1 &&
           EVP_CipherFinal_ex(get_context(), data + size, &size) == 1;
  }

 private:
  EVP_CIPHER_CTX* get_context() { return context_.get(); }
  bool pass_tag(int control, Bytes& tag) {
    return EVP_CIPHER_CTX_ctrl(get_context(), control, tag.size(), tag.data()) == 1;
  }

  Owner<EVP_CIPHER, EVP_CIPHER_free> algorithm_;
  Owner<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

class CipherProviderTest : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __x86_64__
    if (__builtin_cpu_supports("aes")) {
      ASSERT_EQ(cipher.get_provider_name(), kCipherProviderName);
      return;
    }
#endif
    GTEST_SKIP() << "the provider needs AES-NI";
  }

  Bytes draw_bytes(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return random.draw_bits(); });
    return bytes;
  }
  Record draw_record(size_t size) { return {draw_bytes(12), draw_bytes(5), draw_bytes(size)}; }

  Random random{1};
  Bytes key = draw_bytes(16);
  Cipher cipher{kCipherProviderQuery, key};
  Cipher reference{"provider=default", key};
};

TEST_F(CipherProviderTest, MatchesOpenSslAtEveryRecordSize) {
  Record plaintext = draw_record(16385);
  for (; !plaintext.payload.empty(); plaintext.payload.pop_back()) {
    plaintext.nonce = draw_bytes(12);
    const Record expected = reference.encrypt_record(plaintext).value();
    ASSERT_TRUE(cipher.encrypt_record(plaintext) == expected) << plaintext.payload.size();
    ASSERT_TRUE(cipher.decrypt_record(expected) == plaintext.payload) << plaintext.payload.size();
  }
}

TEST_F(CipherProviderTest, RejectsEveryFlippedBit) {
  Record record = reference.encrypt_record(draw_record(900)).value();
  for (Bytes* field : {&record.nonce, &record.header, &record.payload, &record.tag}) {
    for (size_t bit = 0; bit < 8 * field->size(); ++bit) {
      (*field)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(cipher.decrypt_record(record)) << bit;
      (*field)[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(cipher.decrypt_record(record));
}

TEST_F(CipherProviderTest, RejectsAMissingOrTruncatedTag) {
  Record record = reference.encrypt_record(draw_record(100)).value();
  ASSERT_TRUE(cipher.decrypt_record(record));
  for (const size_t tag_size : {15, 0}) {
    record.tag.resize(tag_size);
    EXPECT_FALSE(cipher.decrypt_record(record)) << tag_size;
  }
}

TEST_F(CipherProviderTest, NeedsANewNonceForEachRecord) {
  Record record = draw_record(100);
  ASSERT_TRUE(cipher.encrypt_record(record));
  EXPECT_FALSE(cipher.process_record(record));
}

}  // namespace
}  // namespace steadydisk::tls
