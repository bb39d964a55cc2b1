#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace steadydisk {

// A plaintext AES-256-XTS key. A process that has had one writes no core file.
class PlaintextKey {
 public:
  static constexpr size_t kSizeBytes = 64;

  static PlaintextKey generate_key();
  // Fails with kCorruption unless `bytes` is the key that has `check_value`.
  static Result<PlaintextKey> parse_key(std::string_view bytes, uint64_t check_value);

  PlaintextKey(const PlaintextKey&) = default;
  PlaintextKey& operator=(const PlaintextKey&) = default;
  ~PlaintextKey();

  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  uint64_t get_check_value() const { return check_value_; }

 private:
  PlaintextKey();

  std::array<char, kSizeBytes> bytes_{};
  uint64_t check_value_ = 0;
};

// Identifies a key without revealing it. Never zero.
uint64_t compute_check_value(std::string_view key_bytes);

// Unlike RLIMIT_CORE, it also holds if the kernel pipes core files to a program.
void disable_core_dumps();

inline const unsigned char* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace steadydisk
