#include "backup/stream_cipher.h"

#include <algorithm>
#include <utility>

namespace steadydisk::backup {
namespace {

Result<proto::AdminReply> unwrap_key(DirectClient& client, const proto::WrappedKey& key,
                                     bool returns_key) {
  proto::AdminRequest request;
  *request.mutable_unwrap_key()->mutable_key() = key;
  request.mutable_unwrap_key()->set_returns_key(returns_key);
  return client.send_request(std::move(request));
}

Result<> load_cipher(DirectClient& client, const proto::WrappedKey& key,
                     std::optional<BlockCipher>& cipher) {
  if (key.check_value() == 0) {
    return {};
  }
  return unwrap_key(client, key, /*returns_key=*/true)
      .and_then([&](const proto::AdminReply& reply) {
        return PlaintextKey::parse_key(reply.volume_key(), key.check_value());
      })
      .map([&](const PlaintextKey& plaintext) { cipher.emplace(plaintext); });
}

}  // namespace

proto::WrappedKey get_stream_key(const StreamHeader& header) {
  proto::WrappedKey key;
  key.set_ciphertext(header.wrapped_key);
  key.set_check_value(header.layout.key_check_value);
  return key;
}

Result<> check_stream_key(DirectClient& client, const StreamHeader& header) {
  if (!header.layout.is_encrypted()) {
    return {};
  }
  return unwrap_key(client, get_stream_key(header), /*returns_key=*/false)
      .map([](const proto::AdminReply&) {});
}

Result<> StreamCipher::load_keys(DirectClient& client, const StreamHeader& header) {
  const proto::WrappedKey volume_key = client.get_volume_key();
  if (volume_key.check_value() == header.layout.key_check_value) {
    return {};
  }
  if (volume_key.check_value() == 0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the stream is encrypted, but the volume is not; import it into a new volume");
  }
  size_bytes_ = header.size_bytes;
  return load_cipher(client, get_stream_key(header), stream_cipher_).and_then([&] {
    return load_cipher(client, volume_key, volume_cipher_);
  });
}

Result<StreamRecord> StreamCipher::convert_record(const StreamRecord& record) const {
  if (!volume_cipher_) {
    return record;
  }
  const auto [begin, end] = record.bytes;
  if (begin % kBlockSize != 0 || (end % kBlockSize != 0 && end != size_bytes_)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an encrypted volume needs whole blocks, but a record has offset={} size={}",
                      begin, end - begin);
  }
  const uint64_t stored_end = (end + kBlockSize - 1) / kBlockSize * kBlockSize;
  Buffer data = record.data;
  if (!data.empty() && stored_end != end) {
    data = Buffer::allocate_zeroed(stored_end - begin);
    std::ranges::copy(record.data.get_bytes(), data.data());
  }
  if (stream_cipher_) {
    data = stream_cipher_->decrypt_blocks(begin / kBlockSize, data);
  }
  return StreamRecord{{begin, stored_end},
                      volume_cipher_->encrypt_blocks(begin / kBlockSize, data)};
}

}  // namespace steadydisk::backup
