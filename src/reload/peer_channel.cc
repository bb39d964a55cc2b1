#include "reload/peer_channel.h"

#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <span>
#include <utility>
#include <vector>

#include "posix/descriptor_passing.h"

namespace steadydisk::reload {
namespace {

constexpr size_t kMaxPacketBytes = 32 << 10;
constexpr Duration kSendRetryDelay = 100us;
constexpr Duration kKeepaliveInterval = 100ms;
// A count, so that a pause of the whole machine makes no peer silent.
constexpr int kMaxSilentIntervalCount = 50;

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get()};  // POLLHUP is always reported.
  return poll(&entry, 1, 0) > 0;
}

}  // namespace

FileDescriptor open_own_process() {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
}

PeerChannel::PeerChannel(UringEventLoop& loop, FileDescriptor socket, Handlers handlers)
    : socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      handlers_(std::move(handlers)),
      packet_buffer_(kMaxPacketBytes, '\0'),
      send_timer_(loop),
      keepalive_timer_(loop) {
  watch_.emplace(loop, socket_, [this] { receive_packets(); });
  keepalive_timer_.start(kKeepaliveInterval, [this] { send_keepalive(); });
}

bool PeerChannel::kill_peer() const {
  return syscall(SYS_pidfd_send_signal, peer_process_.get(), SIGKILL, nullptr, 0) == 0;
}

bool PeerChannel::has_peer_exited() const {
  pollfd entry{.fd = peer_process_.get(), .events = POLLIN};
  return poll(&entry, 1, 0) > 0;
}

void PeerChannel::send_message(const Message& message, DescriptorList descriptors) {
  unsent_messages_.push_back({message.SerializeAsString(), std::move(descriptors)});
  send_packets();
}

void PeerChannel::send_packets() {
  while (watch_ && !unsent_messages_.empty()) {
    UnsentMessage& message = unsent_messages_.front();
    const auto unsent = std::span(message.list.descriptors).subspan(message.sent_descriptor_count);
    std::vector<int> numbers;
    while (numbers.size() < std::min(unsent.size(), kMaxPassedDescriptorCount)) {
      numbers.push_back(unsent[numbers.size()].get());
    }
    const std::string part = message.bytes.substr(message.sent_bytes, kMaxPacketBytes - 1);
    const bool is_last =
        message.sent_bytes + part.size() == message.bytes.size() && numbers.size() == unsent.size();
    const std::string packet = (is_last ? '\1' : '\0') + part;
    if (!send_with_descriptors(*socket_, std::as_bytes(std::span(packet)), numbers)) {
      send_timer_.start(kSendRetryDelay, [this] { send_packets(); });
      return;
    }
    message.sent_bytes += part.size();
    message.sent_descriptor_count += numbers.size();
    if (is_last) {
      unsent_messages_.pop_front();
    }
  }
}

void PeerChannel::receive_packets() {
  // A peer that exits with unread input causes one error, ahead of its last packets.
  for (int error_count = 0; error_count < 2;) {
    const auto size =
        receive_with_descriptors(*socket_, std::as_writable_bytes(std::span(packet_buffer_)),
                                 received_descriptors_.descriptors);
    if (!size) {
      if (++error_count == 2 || !is_closed_by_peer(*socket_)) {
        report_error(size.error());
      }
    } else if (!*size) {
      return;
    } else if (**size == 0) {
      watch_.reset();
      keepalive_timer_.cancel();
      handlers_.on_close();
      return;
    } else if (!has_failed_) {
      handle_packet(std::string_view(packet_buffer_).substr(0, **size));
    }
  }
}

void PeerChannel::handle_packet(std::string_view packet) {
  silent_interval_count_ = 0;
  received_bytes_ += packet.substr(1);
  if (packet.front() == '\0') {
    return;
  }
  DescriptorList descriptors = std::exchange(received_descriptors_, {});
  if (Message message; !message.ParseFromString(std::exchange(received_bytes_, {}))) {
    report_error({ErrorCode::kInvalidArgument, "a reload message cannot be parsed"});
  } else if (message.body_case() != Message::BODY_NOT_SET) {
    handlers_.on_message(message, descriptors);
  }
}

void PeerChannel::report_error(const Error& error) {
  if (!std::exchange(has_failed_, true)) {
    handlers_.on_error(error);
  }
}

void PeerChannel::send_keepalive() {
  keepalive_timer_.start(kKeepaliveInterval, [this] { send_keepalive(); });
  if (unsent_messages_.empty()) {
    send_message({});
  }
  if (++silent_interval_count_ == kMaxSilentIntervalCount) {
    handlers_.on_timeout();
  }
}

}  // namespace steadydisk::reload
