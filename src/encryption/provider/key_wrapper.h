#pragma once

#include <string>
#include <string_view>

#include "encryption/plaintext_key.h"

namespace steadydisk {

// Holds the wrapping keys, and encrypts volume keys with them. A ciphertext is
// "WRAPPING_KEY_ID:BASE64". Every method blocks, and may run on several threads at once.
class KeyWrapper {
 public:
  virtual ~KeyWrapper() = default;

  // Uses the newest wrapping key if `wrapping_key_id` is empty, or if all managers share the keys.
  virtual Result<std::string> wrap_key(const PlaintextKey& key,
                                       std::string_view wrapping_key_id) = 0;
  virtual Result<PlaintextKey> unwrap_key(const std::string& ciphertext, uint64_t check_value) = 0;
  // Succeeds once the key of a rotation is the newest, and durable. A key service creates that key.
  // Key files must have it already, as `new_id`. No key is removed.
  virtual Result<> prepare_rotation(std::string_view new_id) = 0;
  // Equal in wrappers that have the same keys. It reveals none, and uses no network.
  virtual Result<std::string> describe_keys() = 0;
};

inline std::string_view get_wrapping_key_id(std::string_view ciphertext) {
  return ciphertext.substr(0, ciphertext.rfind(':'));
}

}  // namespace steadydisk
