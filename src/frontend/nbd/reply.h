#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "frontend/nbd/protocol.h"
#include "frontend/nbd/request.h"
#include "volume/volume.h"

// The encoding of the server's replies.
namespace steadydisk::nbd {

inline constexpr size_t kMaxExtentCount = 4096;
inline constexpr size_t kExtentDescriptorSize = 8;

Packet encode_option_reply(Option option, OptionReply type, const Packet& payload = Packet());
Packet encode_option_error(Option option, OptionReply type, std::string_view message);

// For commands that return no data.
Packet encode_success(const Request& request);
// Only a structured reply can carry the message.
Packet encode_failure(const Request& request, const Failure& failure, bool is_structured);
// The request's data follows this header.
Packet encode_read_header(const Request& request, bool is_structured);

// One metadata context's flags for the bytes below `end_offset`.
struct ExtentMap {
  uint64_t end_offset = 0;
  IntervalSet marked_bytes;
  uint32_t marked_flags = 0;
  uint32_t other_flags = 0;
};
// Covers a nonempty prefix of the request, in at most kMaxExtentCount extents.
Packet encode_block_status(const Request& request, uint32_t context_id, const ExtentMap& extents,
                           bool is_last_chunk);

}  // namespace steadydisk::nbd
