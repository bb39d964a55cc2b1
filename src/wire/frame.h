#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "wire/message.h"

// A frame is a FrameHeader, a body (the encoded Message) and a payload (its Buffer field).
namespace steadydisk {

inline constexpr uint16_t kFrameMagic = 0xd15c;
// An InstallRequest grows with the number of its group's snapshots.
inline constexpr size_t kMaxFrameBodyBytes = size_t{8} << 20;
inline constexpr size_t kMaxDataPayloadBytes = size_t{1} << 20;
inline constexpr size_t kMaxControlPayloadBytes = size_t{64} << 20;

// What each data frame says about its sender. Both are zero from release 0.1.0, which ignores them.
struct SenderVersions {
  FormatVersion supported_version = 0;
  FormatVersion cluster_version = 0;
};

// The positions of `magic` and `version` never change, so any two versions can name each other.
struct FrameHeader {
  uint16_t magic = kFrameMagic;
  FormatVersion version = kOldestVersion;  // Of the body's encoding.
  Checksum checksum = 0;                   // Of the remaining fields and the body.
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  // ControlFrame only. Other payloads are blocks, whose checksums are in the body, so other frames
  // carry SenderVersions here.
  Checksum payload_checksum = 0;
};
static_assert(sizeof(FrameHeader) == 20);

// `index` is that of a Message alternative. Below version 4, these had layouts that this release
// refuses. It still reads the others, because a client of 0.4.0 begins with version 1.
bool is_message_between_nodes(size_t index);

// The value of FrameHeader::checksum for the header and body in `prefix`.
Checksum compute_prefix_checksum(std::span<const std::byte> prefix);

// Replaces `output` with the header and body of `message`. Returns the payload.
Buffer encode_frame(const Message& message, std::vector<std::byte>& output,
                    FormatVersion version = kNewestVersion, SenderVersions sender = {});

// Splits a byte stream into messages. Safe on arbitrary input: it allocates a payload only after
// the header and body have passed their checksum.
class FrameParser {
 public:
  // Consumes a prefix of `input`. Returns true if that completed a frame, which is then in
  // `message`, and false if `input` is exhausted. After an error the parser must not be used.
  Result<bool> parse_message(std::span<const std::byte>& input, Message& message);
  // Of the frame that parse_message() has just completed, unless it is a ControlFrame.
  SenderVersions get_sender_versions() const {
    return std::bit_cast<SenderVersions>(header_.payload_checksum);
  }

 private:
  Result<> parse_header(std::span<const std::byte> bytes);
  Result<> allocate_payload(std::span<const std::byte> prefix);
  Result<> decode_message(std::span<const std::byte> prefix, Message& message);
  bool buffer_prefix(std::span<const std::byte>& input, size_t size);
  size_t get_prefix_size() const { return sizeof(FrameHeader) + header_.body_size; }

  FrameHeader header_;
  // The header and body of a frame that spans several inputs.
  std::vector<std::byte> prefix_;
  bool is_receiving_payload_ = false;
  Buffer payload_;
  size_t received_payload_size_ = 0;
};

}  // namespace steadydisk
