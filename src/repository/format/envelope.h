#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/result.h"

// Every metadata record is stored as: magic (8 bytes), format version (4), the object's key, the
// record, and the hash (8) of all preceding bytes. The encoding is that of base/codec.h.
namespace steadydisk::repository {

inline constexpr uint32_t kRepositoryVersion = 1;

inline uint64_t compute_string_hash(std::string_view bytes) {
  return compute_hash(std::as_bytes(std::span(bytes)));
}

std::string encode_envelope(const std::string& key, absl::FunctionRef<void(Encoder&)> encode_record,
                            uint32_t version = kRepositoryVersion);

// Calls `decode_record`, which returns false for an invalid record, only if `bytes` are intact and
// were written for `key`. Fails with kCorruption or kUnsupportedVersion.
Result<> decode_envelope(const std::string& key, std::string_view bytes,
                         absl::FunctionRef<bool(Decoder&)> decode_record);

}  // namespace steadydisk::repository
