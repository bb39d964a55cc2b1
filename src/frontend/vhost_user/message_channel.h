#pragma once

#include <cstring>
#include <optional>
#include <vector>

#include "frontend/vhost_user/protocol.h"
#include "posix/descriptor.h"

// The framing of messages on a Unix socket. Nothing here blocks.
namespace steadydisk::vhost_user {

struct Message {
  template <typename T>
  Result<T> parse_payload(size_t offset = 0) const {
    if (payload.size() < offset + sizeof(T)) {
      return make_error(ErrorCode::kInvalidArgument, "payload_bytes={} is less than {}",
                        payload.size(), offset + sizeof(T));
    }
    T value{};
    std::memcpy(get_writable_object_bytes(value).data(), payload.data() + offset, sizeof(T));
    return value;
  }
  // Removes the first file descriptor.
  Result<FileDescriptor> take_descriptor();

  MessageHeader header;
  std::vector<std::byte> payload;
  std::vector<FileDescriptor> descriptors;
};

// Fails if the socket's buffer is full, which a peer that awaits each reply never causes.
Result<> send_message(const FileDescriptor& socket, MessageType type, uint32_t flags,
                      std::span<const std::byte> payload, std::span<const int> descriptors = {});
// Zeroes `memory` and then sends the reply to kGetRingBase. Both happen in one system call, so the
// process cannot die between them.
Result<> zero_memory_and_reply(const FileDescriptor& socket, std::span<std::byte> memory,
                               RingState state);

class MessageReader {
 public:
  // Nothing until a whole message has arrived. Fails at the end of the stream.
  Result<std::optional<Message>> read_message(const FileDescriptor& socket);
  bool has_partial_message() const { return received_bytes_ > 0; }

 private:
  Message message_;
  size_t received_bytes_ = 0;
};

bool is_closed_by_peer(const FileDescriptor& socket);

}  // namespace steadydisk::vhost_user
