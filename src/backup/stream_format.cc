#include "backup/stream_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/checksum.h"
#include "base/wrapped_key_limit.h"
#include "volume/volume.h"

namespace steadydisk::backup {
namespace {

constexpr uint64_t kMagic = 0x4b42'5944'4145'5453;  // "STEADYBK"
constexpr uint32_t kNewestStreamVersion = 2;
constexpr size_t kMaxNameSize = 255;
constexpr uint64_t kMaxUnixSeconds = 253'402'300'799;  // The end of the year 9999.

enum FrameKind : uint32_t { kHeaderFrame = 1, kDataFrame, kZeroFrame, kEndFrame };

struct Preamble {
  static constexpr size_t kSize = 12;
  uint64_t magic = kMagic;
  uint32_t version = 0;

  STEADYDISK_FIELDS(magic, version)
  FormatVersion get_header_version() const { return version == 1 ? 1 : kSnapshotTimeVersion; }
};

struct FrameHeader {
  static constexpr size_t kSize = 28;
  uint32_t kind = 0;
  uint64_t offset = 0;
  uint64_t size = 0;  // Of the payload, except in a kZeroFrame, which has none.
  uint64_t hash = 0;

  STEADYDISK_FIELDS(kind, offset, size, hash)
};

template <typename Value>
std::vector<std::byte> encode_value(const Value& value) {
  std::vector<std::byte> bytes;
  Encoder(bytes).encode(value);
  return bytes;
}

// The chain makes a dropped, repeated or foreign frame fail like a damaged one.
uint64_t compute_frame_hash(FrameHeader header, std::span<const std::byte> payload,
                            uint64_t previous_hash) {
  header.hash = previous_hash;
  return compute_hash(payload, compute_hash(encode_value(header)));
}

void advance_position(StreamPosition& position, const FrameHeader& header) {
  position.hash = header.hash;
  position.stream_bytes += FrameHeader::kSize + (header.kind == kZeroFrame ? 0 : header.size);
  if (header.kind == kDataFrame || header.kind == kZeroFrame) {
    position.volume_offset = header.offset + header.size;
    (header.kind == kDataFrame ? position.data_bytes : position.zero_bytes) += header.size;
  }
}

bool is_valid_name(const std::string& name, size_t max_bytes = kMaxNameSize) {
  return !name.empty() && name.size() <= max_bytes &&
         std::ranges::all_of(name, absl::ascii_isgraph);
}

bool is_valid_header(const StreamHeader& header) {
  return header.size_bytes > 0 && header.size_bytes % kSectorSize == 0 &&
         header.layout.is_valid() && is_valid_name(header.volume) &&
         is_valid_name(header.snapshot) && is_valid_name(header.identity) &&
         header.created_unix_seconds <= kMaxUnixSeconds &&
         (header.layout.is_encrypted() ? is_valid_name(header.wrapped_key, kMaxWrappedKeyBytes)
                                       : header.wrapped_key.empty()) &&
         (header.cut_identity.empty() || is_valid_name(header.cut_identity)) &&
         (header.is_full()
              ? header.base_snapshot.empty()
              : is_valid_name(header.base_snapshot) && is_valid_name(header.base_identity));
}

tl::unexpected<Error> make_file_error(std::string_view action) {
  return make_error(ErrorCode::kIoError, "cannot {} the stream: {}", action, std::strerror(errno));
}

}  // namespace

Result<> StreamWriter::write_header(const StreamHeader& header) {
  const Preamble preamble{.version = header.created_unix_seconds == 0 ? 1 : kNewestStreamVersion};
  std::vector<std::byte> payload;
  Encoder(payload, preamble.get_header_version()).encode(header);
  position_.stream_bytes = Preamble::kSize;
  return write_bytes(encode_value(preamble)).and_then([&] {
    return write_frame(kHeaderFrame, 0, payload.size(), payload);
  });
}

Result<> StreamWriter::write_record(const StreamRecord& record) {
  return write_frame(record.data.empty() ? kZeroFrame : kDataFrame, record.bytes.begin,
                     record.bytes.end - record.bytes.begin, record.data.get_bytes());
}

Result<> StreamWriter::write_end() {
  return write_frame(kEndFrame, 0, 0, {}).and_then([&] {
    return std::fflush(file_) == 0 ? Result<>() : make_file_error("write");
  });
}

Result<> StreamWriter::write_frame(uint32_t kind, uint64_t offset, uint64_t size,
                                   std::span<const std::byte> payload) {
  FrameHeader header{kind, offset, size};
  header.hash = compute_frame_hash(header, payload, position_.hash);
  advance_position(position_, header);
  return write_bytes(encode_value(header)).and_then([&] { return write_bytes(payload); });
}

Result<> StreamWriter::write_bytes(std::span<const std::byte> bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), bytes.size(), 1, file_) != 1) {
    return make_file_error("write");
  }
  return {};
}

struct StreamReader::Frame {
  FrameHeader header;
  Buffer payload;
};

Result<StreamHeader> StreamReader::read_header() {
  std::array<std::byte, Preamble::kSize> bytes;
  if (Result<> read = read_bytes(bytes); !read) {
    return tl::unexpected(read.error());
  }
  Preamble preamble;
  if (!Decoder(bytes).decode(preamble) || preamble.magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "the input is not a steadydisk backup stream");
  }
  if (preamble.version == 0 || preamble.version > kNewestStreamVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "the stream has version={}, expected 1 to {}",
                      preamble.version, kNewestStreamVersion);
  }
  position_.stream_bytes = Preamble::kSize;
  return read_frame().and_then([&](const Frame& frame) -> Result<StreamHeader> {
    StreamHeader header;
    if (frame.header.kind != kHeaderFrame ||
        !Decoder(frame.payload.get_bytes(), preamble.get_header_version()).decode(header) ||
        !is_valid_header(header)) {
      return make_damage_error("is not a valid header");
    }
    size_bytes_ = header.layout.get_stored_size(header.size_bytes);
    alignment_bytes_ = header.layout.is_encrypted() ? kBlockSize : kSectorSize;
    advance_position(position_, frame.header);
    return header;
  });
}

Result<std::optional<StreamRecord>> StreamReader::read_record() {
  return read_frame().and_then([&](const Frame& frame) -> Result<std::optional<StreamRecord>> {
    const auto& [kind, offset, size, hash] = frame.header;
    if (kind == kEndFrame) {
      if (std::fgetc(file_) != EOF) {
        return make_damage_error("ends the stream, but more bytes follow");
      }
      return std::nullopt;
    }
    if ((kind != kDataFrame && kind != kZeroFrame) || size == 0 ||
        (offset | size) % alignment_bytes_ != 0 || offset < position_.volume_offset ||
        offset > size_bytes_ || size > size_bytes_ - offset) {
      return make_damage_error(
          fmt::format("has an invalid kind={} offset={} size={}", kind, offset, size));
    }
    advance_position(position_, frame.header);
    return StreamRecord{{offset, offset + size}, frame.payload};
  });
}

Result<StreamReader::Frame> StreamReader::read_frame() {
  std::array<std::byte, FrameHeader::kSize> bytes;
  if (Result<> read = read_bytes(bytes); !read) {
    return tl::unexpected(read.error());
  }
  Frame frame;
  if (!Decoder(bytes).decode(frame.header) ||
      (frame.header.kind != kZeroFrame && frame.header.size > kMaxRecordBytes)) {
    return make_damage_error("has an invalid size");
  }
  frame.payload = Buffer::allocate(frame.header.kind == kZeroFrame ? 0 : frame.header.size);
  if (Result<> read = read_bytes(frame.payload.get_bytes()); !read) {
    return tl::unexpected(read.error());
  }
  if (frame.header.hash !=
      compute_frame_hash(frame.header, frame.payload.get_bytes(), position_.hash)) {
    return make_damage_error("does not match its checksum");
  }
  return frame;
}

Result<> StreamReader::read_bytes(std::span<std::byte> bytes) {
  if (bytes.empty() || std::fread(bytes.data(), bytes.size(), 1, file_) == 1) {
    return {};
  }
  if (std::ferror(file_) != 0) {
    return make_file_error("read");
  }
  return make_error(ErrorCode::kCorruption,
                    "the stream is truncated: the record at byte {} is incomplete or missing",
                    position_.stream_bytes);
}

tl::unexpected<Error> StreamReader::make_damage_error(std::string_view cause) const {
  return make_error(ErrorCode::kCorruption, "the stream is damaged: the record at byte {} {}",
                    position_.stream_bytes, cause);
}

}  // namespace steadydisk::backup
