#include "api/early_stream_filter.h"

#include <algorithm>
#include <utility>

namespace steadydisk::api {
namespace {

constexpr size_t kPrefaceBytes = 24;
constexpr size_t kHeaderBytes = 9;
constexpr uint8_t kAcknowledgementFlag = 1;
constexpr uint8_t kPaddedFlag = 8;
// HTTP/2's initial window of 65,535 bytes fits, even in frames of one byte.
constexpr size_t kMaxWithheldBytes = 1 << 20;
constexpr size_t kMaxEarlyStreamCount = 16384;
// The stream id follows it in a PING. gRPC's own carry a counter that starts at zero.
constexpr std::string_view kPingPrefix = "call";
constexpr std::string_view kPingHeader("\0\0\x08\x06\0\0\0\0\0", kHeaderBytes);

enum class FrameType : uint8_t { kData = 0, kHeaders = 1, kReset = 3, kSettings = 4, kPing = 6 };

uint32_t decode_integer(std::string_view bytes) {
  uint32_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value & 0x7fffffff;  // The highest bit of a stream id is reserved.
}

struct Frame {
  std::string_view bytes;

  FrameType get_type() const { return static_cast<FrameType>(bytes[3]); }
  std::string_view get_encoded_stream_id() const { return bytes.substr(5, 4); }
  uint32_t get_stream_id() const { return decode_integer(get_encoded_stream_id()); }
  std::string_view get_payload() const { return bytes.substr(kHeaderBytes); }
  bool is_acknowledgement_of(FrameType type) const {
    return get_type() == type && (bytes[4] & kAcknowledgementFlag) != 0;
  }
};

// Splits a DATA frame in two, after at most `window_bytes` of its data, and subtracts those. The
// first part may be empty. The second has the flags and the padding.
std::pair<std::string, std::string> split_data_frame(const Frame& frame, size_t& window_bytes) {
  std::string remainder(frame.get_payload());
  const size_t offset = (frame.bytes[4] & kPaddedFlag) != 0 && !remainder.empty() ? 1 : 0;
  const size_t padding_bytes = offset + decode_integer(remainder.substr(0, offset));
  const size_t size =
      std::min(window_bytes, remainder.size() - std::min(padding_bytes, remainder.size()));
  if (size == 0) {
    return {"", std::string(frame.bytes)};
  }
  window_bytes -= size;
  const auto encode_frame = [&](char flags, std::string_view payload) {
    return std::string{static_cast<char>(payload.size() >> 16),
                       static_cast<char>(payload.size() >> 8), static_cast<char>(payload.size()),
                       frame.bytes[3], flags}
        .append(frame.get_encoded_stream_id())
        .append(payload);
  };
  return {encode_frame(0, frame.get_payload().substr(offset, size)),
          encode_frame(frame.bytes[4], remainder.erase(offset, size))};
}

// Leaves an incomplete frame in `input`.
void consume_frames(std::string& input, const auto& handle_frame) {
  std::string_view remainder = input;
  while (remainder.size() >= kHeaderBytes) {
    const size_t size = kHeaderBytes + decode_integer(remainder.substr(0, 3));
    if (remainder.size() < size) {
      break;
    }
    handle_frame(Frame{remainder.substr(0, size)});
    remainder.remove_prefix(size);
  }
  input.erase(0, input.size() - remainder.size());
}

}  // namespace

EarlyStreamFilter::Output EarlyStreamFilter::filter_client_bytes(std::string_view bytes) {
  Output output;
  client_input_ += bytes;
  if (!has_preface_) {
    if (client_input_.size() < kPrefaceBytes) {
      return output;
    }
    has_preface_ = true;
    output.to_server = client_input_.substr(0, kPrefaceBytes);
    client_input_.erase(0, kPrefaceBytes);
  }
  consume_frames(client_input_, [&](const Frame& frame) {
    const uint32_t stream_id = frame.get_stream_id();
    if (frame.get_type() == FrameType::kData && early_streams_.contains(stream_id)) {
      // gRPC sends a WINDOW_UPDATE at once only if the stream has used its window.
      EarlyStream& stream = early_streams_[stream_id];
      const auto [prefix, remainder] = split_data_frame(frame, stream.window_bytes);
      output.to_server += prefix;
      stream.withheld_frames += remainder;
      withheld_bytes_ += remainder.size();
    } else if (frame.is_acknowledgement_of(FrameType::kSettings) &&
               !std::exchange(are_settings_acknowledged_, true) && !early_streams_.empty()) {
      withheld_acknowledgement_ = frame.bytes;
    } else if (frame.is_acknowledgement_of(FrameType::kPing) &&
               frame.get_payload().starts_with(kPingPrefix)) {
      release_stream(decode_integer(frame.get_payload().substr(kPingPrefix.size())), output);
    } else {
      output.to_server += frame.bytes;
      if (frame.get_type() == FrameType::kHeaders && !are_settings_acknowledged_) {
        early_streams_.try_emplace(stream_id);
      } else if (frame.get_type() == FrameType::kReset) {
        // The server discards the frames, but must count them for the connection's window.
        release_stream(stream_id, output);
      }
    }
  });
  return output;
}

EarlyStreamFilter::Output EarlyStreamFilter::filter_server_bytes(std::string_view bytes) {
  Output output;
  server_input_ += bytes;
  consume_frames(server_input_, [&](const Frame& frame) {
    // The PING precedes the frame, because no frame may separate HEADERS from a CONTINUATION.
    if (const auto entry = early_streams_.find(frame.get_stream_id());
        entry != early_streams_.end() && !std::exchange(entry->second.is_ping_sent, true)) {
      output.to_client.append(kPingHeader).append(kPingPrefix) += frame.get_encoded_stream_id();
    }
    output.to_client += frame.bytes;
  });
  return output;
}

bool EarlyStreamFilter::is_limit_exceeded() const {
  return withheld_bytes_ > kMaxWithheldBytes || early_streams_.size() > kMaxEarlyStreamCount;
}

void EarlyStreamFilter::release_stream(uint32_t stream_id, Output& output) {
  if (const auto entry = early_streams_.extract(stream_id)) {
    output.to_server += entry.mapped().withheld_frames;
    withheld_bytes_ -= entry.mapped().withheld_frames.size();
  }
  if (early_streams_.empty()) {
    output.to_server += std::exchange(withheld_acknowledgement_, {});
  }
}

}  // namespace steadydisk::api
