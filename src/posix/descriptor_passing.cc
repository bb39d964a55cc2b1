#include "posix/descriptor_passing.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/check.h"

namespace steadydisk {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  char bytes[CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))]{};
};

}  // namespace

Result<> send_with_descriptors(const FileDescriptor& socket, std::span<const std::byte> bytes,
                               std::span<const int> descriptors) {
  STEADYDISK_CHECK(!bytes.empty() && descriptors.size() <= kMaxPassedDescriptorCount);
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    message.msg_control = control.bytes;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t sent_bytes = sendmsg(socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent_bytes != static_cast<ssize_t>(bytes.size())) {
    return make_system_error(sent_bytes < 0 ? errno : EAGAIN, "send on", "a Unix socket");
  }
  return {};
}

Result<std::optional<size_t>> receive_with_descriptors(const FileDescriptor& socket,
                                                       std::span<std::byte> destination,
                                                       std::vector<FileDescriptor>& descriptors) {
  iovec vector{destination.data(), destination.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes,
                 .msg_controllen = sizeof(control.bytes)};
  const ssize_t received_bytes = recvmsg(socket.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (received_bytes < 0) {
    if (errno == EAGAIN) {
      return std::nullopt;
    }
    return make_system_error(errno, "receive on", "a Unix socket");
  }
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) {
      continue;
    }
    for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(header) + offset, sizeof(number));
      descriptors.emplace_back(number);
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "a message has more than {} file descriptors, or RLIMIT_NOFILE is reached",
                      kMaxPassedDescriptorCount);
  }
  return received_bytes;
}

}  // namespace steadydisk
