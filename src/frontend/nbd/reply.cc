#include "frontend/nbd/reply.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>

namespace steadydisk::nbd {
namespace {

constexpr size_t kMaxMessageSize = 1024;

// A protocol string is UTF-8 without NUL, but a message can quote arbitrary bytes of the client.
std::string sanitize_message(std::string_view message) {
  std::string text(message.substr(0, kMaxMessageSize));
  std::ranges::replace_if(
      text, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return text;
}

Packet encode_chunk(const Request& request, ChunkType type, const Packet& payload,
                    uint32_t trailing_size = 0, uint16_t flags = kChunkDone) {
  return Packet(kStructuredReplyMagic, flags, type, request.cookie,
                payload.get_size() + trailing_size, payload);
}

}  // namespace

Packet encode_option_reply(Option option, OptionReply type, const Packet& payload) {
  return Packet(kOptionReplyMagic, option, type, payload.get_size(), payload);
}

Packet encode_option_error(Option option, OptionReply type, std::string_view message) {
  return encode_option_reply(option, type, Packet(sanitize_message(message)));
}

Packet encode_success(const Request& request) {
  return Packet(kSimpleReplyMagic, Status::kOk, request.cookie);
}

Packet encode_failure(const Request& request, const Failure& failure, bool is_structured) {
  if (!is_structured) {
    return Packet(kSimpleReplyMagic, failure.status, request.cookie);
  }
  const std::string message = sanitize_message(failure.message);
  return encode_chunk(request, ChunkType::kError,
                      Packet(failure.status, static_cast<uint16_t>(message.size()), message));
}

Packet encode_read_header(const Request& request, bool is_structured) {
  return is_structured
             ? encode_chunk(request, ChunkType::kOffsetData, Packet(request.offset), request.size)
             : encode_success(request);
}

Packet encode_block_status(const Request& request, uint32_t context_id, const ExtentMap& extents,
                           bool is_last_chunk) {
  const uint64_t end_offset = std::min(extents.end_offset, request.offset + request.size);
  size_t remaining_count = (request.flags & kCommandRequestOne) != 0 ? 1 : kMaxExtentCount;
  uint64_t offset = request.offset;
  Packet payload(context_id);
  const auto append_extent = [&](uint64_t extent_end, uint32_t state) {
    extent_end = std::min(extent_end, end_offset);
    if (extent_end > offset && remaining_count > 0) {
      payload.append(static_cast<uint32_t>(extent_end - offset), state);
      offset = extent_end;
      --remaining_count;
    }
  };
  for (const Interval& interval : extents.marked_bytes.get_intervals()) {
    append_extent(interval.begin, extents.other_flags);
    append_extent(interval.end, extents.marked_flags);
  }
  append_extent(end_offset, extents.other_flags);
  return encode_chunk(request, ChunkType::kBlockStatus, payload, 0, is_last_chunk ? kChunkDone : 0);
}

}  // namespace steadydisk::nbd
