#include "frontend/vhost_user/message_channel.h"

#include <fcntl.h>
#include <liburing.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "posix/descriptor_passing.h"

namespace steadydisk::vhost_user {
namespace {

constexpr size_t kMaxPayloadBytes = 4096;

}  // namespace

Result<FileDescriptor> Message::take_descriptor() {
  if (descriptors.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a file descriptor is missing");
  }
  FileDescriptor descriptor = std::move(descriptors.front());
  descriptors.erase(descriptors.begin());
  return descriptor;
}

Result<> send_message(const FileDescriptor& socket, MessageType type, uint32_t flags,
                      std::span<const std::byte> payload, std::span<const int> descriptors) {
  const MessageHeader header{type, kVersionFlag | flags, static_cast<uint32_t>(payload.size())};
  std::vector<std::byte> bytes(sizeof(header) + payload.size());
  std::ranges::copy(payload, std::ranges::copy(get_object_bytes(header), bytes.begin()).out);
  return send_with_descriptors(socket, bytes, descriptors);
}

Result<> zero_memory_and_reply(const FileDescriptor& socket, std::span<std::byte> memory,
                               RingState state) {
  const struct {
    MessageHeader header;
    RingState payload;
  } reply{{MessageType::kGetRingBase, kVersionFlag | kReplyFlag, sizeof(state)}, state};
  const FileDescriptor zeros(open("/dev/zero", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  io_uring ring{};
  if (const int result = zeros.is_valid() ? io_uring_queue_init(2, &ring, 0) : -errno; result < 0) {
    return make_system_error(-result, "prepare", "the reply to a queue's stop");
  }
  // Neither operation blocks, so they run in order inside the submission. With a link, the second
  // would be task work, which a fatal signal can cancel.
  io_uring_prep_read(io_uring_get_sqe(&ring), zeros.get(), memory.data(), memory.size(), 0);
  io_uring_prep_send(io_uring_get_sqe(&ring), socket.get(), &reply, sizeof(reply),
                     MSG_DONTWAIT | MSG_NOSIGNAL);
  std::array<io_uring_cqe*, 2> completions{};
  const bool is_sent = io_uring_submit(&ring) == 2 &&
                       io_uring_peek_batch_cqe(&ring, completions.data(), 2) == 2 &&
                       completions[1]->res == sizeof(reply);
  io_uring_queue_exit(&ring);
  return is_sent ? Result<>()
                 : make_error(ErrorCode::kUnavailable, "cannot answer the stop of queue_index={}",
                              state.queue_index);
}

Result<std::optional<Message>> MessageReader::read_message(const FileDescriptor& socket) {
  const MessageHeader& header = message_.header;
  // A read never passes the end of the message, so it gets no descriptor of the next one.
  while (received_bytes_ < sizeof(header) + message_.payload.size()) {
    const auto byte_count = receive_with_descriptors(
        socket,
        received_bytes_ < sizeof(header)
            ? get_writable_object_bytes(message_.header).subspan(received_bytes_)
            : std::span(message_.payload).subspan(received_bytes_ - sizeof(header)),
        message_.descriptors);
    if (!byte_count) {
      return tl::unexpected(byte_count.error());
    }
    if (!*byte_count) {
      return std::nullopt;
    }
    if (**byte_count == 0) {
      return make_error(ErrorCode::kUnavailable, "the peer has closed the connection");
    }
    if (message_.descriptors.size() > kMaxPassedDescriptorCount) {
      return make_error(ErrorCode::kInvalidArgument, "a message has more than {} file descriptors",
                        kMaxPassedDescriptorCount);
    }
    received_bytes_ += **byte_count;
    if (received_bytes_ == sizeof(header)) {
      if ((header.flags & kVersionMask) != kVersionFlag ||
          header.payload_bytes > kMaxPayloadBytes) {
        return make_error(ErrorCode::kInvalidArgument,
                          "a message header has invalid flags={:#x} or payload_bytes={}",
                          header.flags, header.payload_bytes);
      }
      message_.payload.resize(header.payload_bytes);
    }
  }
  received_bytes_ = 0;
  return std::exchange(message_, {});
}

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&entry, 1, 0) > 0;
}

}  // namespace steadydisk::vhost_user
