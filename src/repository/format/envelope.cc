#include "repository/format/envelope.h"

#include <absl/strings/escaping.h>

namespace steadydisk::repository {
namespace {

constexpr uint64_t kMagic = 0x0a0d4f5045524453;  // "SDREPO\r\n"
constexpr size_t kMaxPrintedKeyBytes = 128;

}  // namespace

std::string encode_envelope(const std::string& key, absl::FunctionRef<void(Encoder&)> encode_record,
                            uint32_t version) {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes);
  encoder.encode(kMagic);
  encoder.encode(version);
  encoder.encode(key);
  encode_record(encoder);
  encoder.encode(compute_hash(bytes));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Result<> decode_envelope(const std::string& key, std::string_view bytes,
                         absl::FunctionRef<bool(Decoder&)> decode_record) {
  const auto input = std::as_bytes(std::span(bytes));
  const size_t hash_offset = input.size() - std::min(input.size(), sizeof(uint64_t));
  Decoder decoder(input.first(hash_offset));
  if (uint64_t magic = 0; !decoder.decode(magic) || magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "{} is corrupt or foreign: its magic number is wrong",
                      key);
  }
  uint32_t version = 0;
  if (uint64_t hash = 0; !Decoder(input.subspan(hash_offset)).decode(hash) ||
                         hash != compute_hash(input.first(hash_offset)) ||
                         !decoder.decode(version)) {
    return make_error(ErrorCode::kCorruption, "{} is corrupt or truncated: its checksum is wrong",
                      key);
  }
  if (version != kRepositoryVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version={}, and this release reads only version={}", key,
                      version, kRepositoryVersion);
  }
  if (std::string stored_key; !decoder.decode(stored_key) || stored_key != key) {
    return make_error(ErrorCode::kCorruption, "{} is foreign: it was written as key='{}'", key,
                      absl::CEscape(stored_key.substr(0, kMaxPrintedKeyBytes)));
  }
  if (!decode_record(decoder) || decoder.get_remaining_size() != 0) {
    return make_error(ErrorCode::kCorruption, "{} is corrupt: its fields are invalid", key);
  }
  return {};
}

}  // namespace steadydisk::repository
