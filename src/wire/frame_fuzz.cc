#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "wire/frame.h"

namespace steadydisk {
namespace {

using Bytes = std::vector<std::byte>;

// Returns the messages before the first error, encoded again.
Bytes reencode_stream(std::span<const std::byte> stream, size_t chunk_size) {
  FrameParser parser;
  Message message;
  Bytes output;
  Bytes prefix;
  while (!stream.empty()) {
    auto chunk = stream.first(std::min(chunk_size, stream.size()));
    stream = stream.subspan(chunk.size());
    while (!chunk.empty()) {
      const Result<bool> is_complete = parser.parse_message(chunk, message);
      if (!is_complete) {
        return output;
      }
      if (*is_complete) {
        const Buffer payload = encode_frame(message, prefix);
        output.insert(output.end(), prefix.begin(), prefix.end());
        output.insert(output.end(), payload.data(), payload.data() + payload.size());
      }
    }
  }
  return output;
}

// Mutation cannot find valid checksums, so this supplies them.
Bytes wrap_in_frame(std::span<const std::byte> contents, size_t payload_size,
                    FormatVersion version) {
  const auto payload = contents.last(std::min(payload_size, contents.size()));
  FrameHeader header{.version = version,
                     .body_size = static_cast<uint32_t>(contents.size() - payload.size()),
                     .payload_size = static_cast<uint32_t>(payload.size()),
                     .payload_checksum = compute_checksum(payload)};
  Bytes frame(sizeof(header));
  frame.insert(frame.end(), contents.begin(), contents.end());
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum =
      compute_prefix_checksum(std::span(frame).first(sizeof(header) + header.body_size));
  std::memcpy(frame.data(), &header, sizeof(header));
  return frame;
}

// The messages do not depend on how the stream is split, and they survive a round trip.
void check_stream(std::span<const std::byte> stream, size_t chunk_size) {
  const Bytes output = reencode_stream(stream, stream.size());
  STEADYDISK_CHECK(reencode_stream(stream, chunk_size) == output);
  STEADYDISK_CHECK(reencode_stream(output, chunk_size) == output);
}

}  // namespace
}  // namespace steadydisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size >= 2) {
    const size_t chunk_size = data[0] + 1;
    const auto contents = std::as_bytes(std::span(data, size)).subspan(2);
    steadydisk::check_stream(contents, chunk_size);
    for (const auto version :
         {steadydisk::kOldestVersion, steadydisk::kRelease02Version, steadydisk::kNewestVersion}) {
      steadydisk::check_stream(steadydisk::wrap_in_frame(contents, data[1], version), chunk_size);
    }
  }
  return 0;
}
