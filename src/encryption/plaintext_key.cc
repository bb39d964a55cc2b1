#include "encryption/plaintext_key.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace steadydisk {

PlaintextKey::PlaintextKey() { disable_core_dumps(); }

PlaintextKey::~PlaintextKey() { OPENSSL_cleanse(bytes_.data(), bytes_.size()); }

PlaintextKey PlaintextKey::generate_key() {
  PlaintextKey key;
  STEADYDISK_CHECK(
      RAND_priv_bytes(reinterpret_cast<unsigned char*>(key.bytes_.data()), kSizeBytes) == 1);
  key.check_value_ = compute_check_value(key.get_bytes());
  return key;
}

Result<PlaintextKey> PlaintextKey::parse_key(std::string_view bytes, uint64_t check_value) {
  // XTS requires different halves.
  if (bytes.size() != kSizeBytes || compute_check_value(bytes) != check_value ||
      bytes.starts_with(bytes.substr(kSizeBytes / 2))) {
    return make_error(ErrorCode::kCorruption,
                      "wrong key: expected the one with check_value={:016x}", check_value);
  }
  PlaintextKey key;
  std::ranges::copy(bytes, key.bytes_.begin());
  key.check_value_ = check_value;
  return key;
}

uint64_t compute_check_value(std::string_view key_bytes) {
  constexpr std::string_view kLabel = "steadydisk key check value";
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  STEADYDISK_CHECK(HMAC(EVP_sha256(), key_bytes.data(), static_cast<int>(key_bytes.size()),
                        get_unsigned_data(kLabel), kLabel.size(), digest.data(),
                        nullptr) != nullptr);
  uint64_t value = 0;
  std::memcpy(&value, digest.data(), sizeof(value));
  return value | 1;
}

void disable_core_dumps() { STEADYDISK_CHECK(prctl(PR_SET_DUMPABLE, 0) == 0); }

}  // namespace steadydisk
