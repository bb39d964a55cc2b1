#include "wire/frame.h"

#include <algorithm>
#include <cstring>

namespace steadydisk {
namespace {

// The first two bytes of those TLS records.
constexpr uint16_t kTlsAlertPrefix = 0x0315;
constexpr uint16_t kTlsHandshakePrefix = 0x0316;

bool is_control_body(std::span<const std::byte> body) {
  return !body.empty() && std::to_integer<size_t>(body[0]) == Message(ControlFrame{}).index();
}

std::span<const std::byte> take_bytes(std::span<const std::byte>& input, size_t max_size) {
  const auto bytes = input.first(std::min(max_size, input.size()));
  input = input.subspan(bytes.size());
  return bytes;
}

}  // namespace

bool is_message_between_nodes(size_t index) {
  return index >= Message(AppendRequest{}).index() &&
         (index < Message(ControlFrame{}).index() || index > Message(Echo{}).index());
}

Checksum compute_prefix_checksum(std::span<const std::byte> prefix) {
  FormatVersion version = 0;
  std::memcpy(&version, &prefix[offsetof(FrameHeader, version)], sizeof(version));
  // One flipped bit turns version 5 into an older one, so from 5 on the checksum depends on it.
  return compute_checksum(prefix.subspan(offsetof(FrameHeader, body_size))) ^
         (version > kRelease03Version ? version : 0);
}

Buffer encode_frame(const Message& message, std::vector<std::byte>& output, FormatVersion version,
                    SenderVersions sender) {
  output.resize(sizeof(FrameHeader));
  Encoder encoder(output, version);
  encoder.encode(message);
  Buffer payload = encoder.get_payload() != nullptr ? *encoder.get_payload() : Buffer();

  FrameHeader header{.version = version,
                     .body_size = static_cast<uint32_t>(output.size() - sizeof(FrameHeader)),
                     .payload_size = static_cast<uint32_t>(payload.size()),
                     .payload_checksum = std::bit_cast<Checksum>(sender)};
  if (std::holds_alternative<ControlFrame>(message)) {
    header.payload_checksum = compute_checksum(payload.get_bytes());
  }
  std::memcpy(output.data(), &header, sizeof(header));
  header.checksum = compute_prefix_checksum(output);
  std::memcpy(output.data(), &header, sizeof(header));
  return payload;
}

Result<bool> FrameParser::parse_message(std::span<const std::byte>& input, Message& message) {
  std::span<const std::byte> prefix = prefix_;
  if (!is_receiving_payload_) {
    const bool has_whole_header = prefix_.empty() && input.size() >= sizeof(FrameHeader);
    if (!has_whole_header && !buffer_prefix(input, sizeof(FrameHeader))) {
      return false;
    }
    if (auto result = parse_header(has_whole_header ? input : prefix_); !result) {
      return tl::unexpected(std::move(result.error()));
    }
    if (has_whole_header && input.size() >= get_prefix_size() + header_.payload_size) {
      prefix = take_bytes(input, get_prefix_size());
    } else if (buffer_prefix(input, get_prefix_size())) {
      prefix = prefix_;
    } else {
      return false;
    }
    if (auto result = allocate_payload(prefix); !result) {
      return tl::unexpected(std::move(result.error()));
    }
  }

  const auto bytes = take_bytes(input, payload_.size() - received_payload_size_);
  std::copy(bytes.begin(), bytes.end(), payload_.data() + received_payload_size_);
  received_payload_size_ += bytes.size();
  is_receiving_payload_ = received_payload_size_ < payload_.size();
  if (is_receiving_payload_) {
    return false;
  }
  auto result = decode_message(prefix, message);
  prefix_.clear();
  return std::move(result).map([] { return true; });
}

bool FrameParser::buffer_prefix(std::span<const std::byte>& input, size_t size) {
  if (prefix_.size() < size) {
    const auto bytes = take_bytes(input, size - prefix_.size());
    prefix_.insert(prefix_.end(), bytes.begin(), bytes.end());
  }
  return prefix_.size() >= size;
}

Result<> FrameParser::parse_header(std::span<const std::byte> bytes) {
  std::memcpy(static_cast<void*>(&header_), bytes.data(), sizeof(header_));
  if (header_.magic == kTlsAlertPrefix || header_.magic == kTlsHandshakePrefix) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the peer uses TLS, but this process has no tls_directory");
  }
  if (header_.magic != kFrameMagic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame has magic={:#06x}, expected {:#06x}: the peer uses another protocol",
                      header_.magic, kFrameMagic);
  }
  if (header_.version < kOldestVersion || header_.version > kNewestVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer runs an incompatible release: wire version={}, expected {} to {}",
                      header_.version, kOldestVersion, kNewestVersion);
  }
  if (header_.body_size > kMaxFrameBodyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "frame body_size={} exceeds the limit of {}",
                      header_.body_size, kMaxFrameBodyBytes);
  }
  return {};
}

Result<> FrameParser::allocate_payload(std::span<const std::byte> prefix) {
  if (compute_prefix_checksum(prefix) != header_.checksum) {
    return make_error(ErrorCode::kCorruption, "frame with body_size={} fails its checksum",
                      header_.body_size);
  }
  const size_t limit = is_control_body(prefix.subspan(sizeof(FrameHeader)))
                           ? kMaxControlPayloadBytes
                           : kMaxDataPayloadBytes;
  if (header_.payload_size > limit) {
    return make_error(ErrorCode::kInvalidArgument, "frame payload_size={} exceeds the limit of {}",
                      header_.payload_size, limit);
  }
  payload_ = Buffer::allocate(header_.payload_size);
  received_payload_size_ = 0;
  return {};
}

Result<> FrameParser::decode_message(std::span<const std::byte> prefix, Message& message) {
  const auto body = prefix.subspan(sizeof(FrameHeader));
  if (is_control_body(body) && compute_checksum(payload_.get_bytes()) != header_.payload_checksum) {
    return make_error(ErrorCode::kCorruption,
                      "control frame with payload_size={} fails its checksum", payload_.size());
  }
  if (header_.version < kRelease03Version && !body.empty() &&
      is_message_between_nodes(std::to_integer<size_t>(body[0]))) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer is a node of an older release with wire version={}: run "
                      "`steadydisk upgrade finalize` on release 0.4.0 first",
                      header_.version);
  }
  Decoder decoder(body, header_.version, std::exchange(payload_, {}));
  if (!decoder.decode(message) || decoder.get_remaining_size() != 0) {
    return make_error(ErrorCode::kInvalidArgument, "frame with body_size={} is not a valid message",
                      body.size());
  }
  return {};
}

}  // namespace steadydisk
