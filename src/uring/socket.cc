#include "uring/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <functional>

#include "uring/connector.h"
#include "uring/name_cache.h"
#include "uring/peer_process.h"
#include "uring/ring.h"
#include "uring/send_offloader.h"
#include "uring/tcp_socket_state.h"

namespace steadydisk {
namespace {

// These free the sockets of a host that vanished. Failure detection does not depend on them.
constexpr int kKeepAliveIntervalSeconds = 5;
constexpr int kKeepAliveProbeCount = 4;
constexpr int kUserTimeoutMilliseconds = 30'000;
// TCP_RTO_MIN_US. A kernel before Linux 6.15 refuses it, and keeps 200 ms.
constexpr int kMinRetransmissionTimeoutOption = 45;
// Above the 40 ms for which a peer delays an acknowledgement.
constexpr int kMinRetransmissionTimeoutMicroseconds = 50'000;
// A Unix socket's buffer does not grow by itself, and each refill costs the reader a wake-up.
constexpr int kUnixSendBufferBytes = 1 << 20;
// An io_uring worker copies a larger payload or reply, which would stall the loop for up to 0.5 ms
// for each MiB. This much takes about as long as waking the worker. See journal/dispatcher.md.
constexpr size_t kMaxInlineCopyBytes = 128 << 10;
// Less is not worth leaving the multishot receive.
constexpr size_t kMinDestinationBytes = kMaxInlineCopyBytes / 2;
constexpr int kSendFlags = MSG_NOSIGNAL | MSG_DONTWAIT;

void set_tcp_options(int descriptor, const EventLoopOptions& options) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutMicroseconds);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(options.keep_alive_idle_time.count()));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbeCount);
  // Otherwise an outgoing socket, also in TIME_WAIT, blocks a listener that needs its port.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
}

void set_outgoing_options(const EventLoopOptions& options, int descriptor,
                          const SocketAddress& address) {
  if (!address.is_unix()) {
    set_tcp_options(descriptor, options);
    // Not for an accepted socket: it would also drop a live client that has stopped reading.
    setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUserTimeoutMilliseconds,
               sizeof(kUserTimeoutMilliseconds));
  }
}

}  // namespace

void Socket::adopt_descriptor(FileDescriptor descriptor, const SocketAddress& address) {
  descriptor_ = std::move(descriptor);
  state_ = State::kConnected;
  is_local_client_ = address.is_unix();
  if (!address.is_unix()) {
    set_tcp_options(descriptor_.get(), loop_.get_options());
    constexpr int kLifetimeSeconds = kClosedSocketLifetime / 1s;
    setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_LINGER2, &kLifetimeSeconds,
               sizeof(kLifetimeSeconds));
  } else {
    setsockopt(descriptor_.get(), SOL_SOCKET, SO_SNDBUF, &kUnixSendBufferBytes,
               sizeof(kUnixSendBufferBytes));
  }
}

void Socket::connect_to_address(const std::string& address) {
  // From a completion, because an error must not reach the handlers inside this call.
  loop_.post_completion([self = shared_from_this(), address] {
    CachedAddresses cached = find_cached_addresses(address);
    if (!cached.lookup_event) {
      self->handle_resolution(address, std::move(cached.addresses));
      return;
    }
    io_uring_sqe* entry = self->loop_.get_ring().add_operation(
        [self, address, event = cached.lookup_event](const io_uring_cqe&) {
          self->handle_resolution(address, find_cached_addresses(address).addresses);
        });
    io_uring_prep_poll_add(entry, cached.lookup_event->get(), POLLIN);
  });
}

void Socket::handle_resolution(const std::string& name,
                               Result<std::vector<SocketAddress>> addresses) {
  if (!addresses) {
    close_with_error(addresses.error());
  } else if (state_ != State::kClosed) {
    const auto connector = std::make_shared<Connector>(
        loop_, name, std::move(*addresses),
        Connector::Handlers{std::bind_front(set_outgoing_options, loop_.get_options()),
                            std::bind_front(&Socket::handle_connect, shared_from_this())});
    connector_ = connector;
    connector->start_next_attempt();
  }
}

void Socket::handle_connect(FileDescriptor descriptor, int error_number) {
  if (error_number != 0) {
    close_with_error(make_socket_error(error_number));
    return;
  }
  descriptor_ = std::move(descriptor);
  state_ = State::kConnected;
  submit_receive();
  schedule_send();
  if (handlers_.on_connect) {
    handlers_.on_connect();
  }
}

void Socket::start(Connection::Handlers handlers) {
  handlers_ = std::move(handlers);
  submit_receive();
}

void Socket::send_bytes(std::span<const std::byte> bytes) {
  if (state_ != State::kClosed) {
    send_queue_.append_bytes(bytes);
    schedule_send();
  }
}

void Socket::send_buffer(Buffer buffer) {
  if (state_ != State::kClosed) {
    send_queue_.append_buffer(std::move(buffer));
    schedule_send();
  }
}

void Socket::send_at_once(std::span<const std::byte> bytes) {
  if (state_ == State::kConnected && !is_sending_ && !is_sending_paused_) {
    bytes = bytes.subspan(try_send(bytes.data(), bytes.size()));
  }
  send_bytes(bytes);
}

// sendmsg() would copy a header and a vector, and glibc's send() is a cancellation point.
size_t Socket::try_send(const void* data, size_t size) const {
  return std::max(0L, syscall(SYS_sendto, descriptor_.get(), data, size, kSendFlags, nullptr, 0));
}

void Socket::schedule_send() {
  if (state_ == State::kConnected && !is_sending_ && !is_sending_paused_ &&
      send_queue_.get_size() > 0) {
    is_sending_ = true;
    loop_.defer_submission([self = shared_from_this()] { self->flush_send_queue(); });
  }
}

const msghdr* Socket::prepare_send_header() {
  send_queue_.gather_vectors(send_vectors_);
  send_header_.msg_iov = send_vectors_.data();
  send_header_.msg_iovlen = send_vectors_.size();
  return &send_header_;
}

bool Socket::should_copy_on_worker(size_t size) const {
  return size > kMaxInlineCopyBytes && loop_.get_ring().can_use_workers();
}

// Not between daemons, whose small messages would wait for the worker behind a large one.
bool Socket::should_send_on_worker() const {
  return is_local_client_ && should_copy_on_worker(send_queue_.get_size());
}

bool Socket::try_offload_send() {
  SendOffloader* const offloader = is_local_client_ ? loop_.get_send_offloader() : nullptr;
  if (offloader == nullptr || !offloader->should_offload()) {
    return false;
  }
  // The ring waits for space in a full socket, and reports errors.
  offloader->submit_send(
      descriptor_.get(), *prepare_send_header(), [self = shared_from_this()](size_t sent_bytes) {
        sent_bytes == 0 ? self->submit_send() : self->handle_send(static_cast<int>(sent_bytes));
      });
  return true;
}

// A direct call goes out before the iteration's device operations, and needs no completion.
// The ring takes what remains and reports errors, so a socket sends directly once per iteration.
void Socket::flush_send_queue() {
  if (state_ == State::kClosed || try_offload_send()) {
    return;
  }
  if (should_send_on_worker()) {
    submit_send();
    return;
  }
  const msghdr* header = prepare_send_header();
  send_queue_.remove_prefix(
      header->msg_iovlen == 1
          ? try_send(header->msg_iov->iov_base, header->msg_iov->iov_len)
          : std::max<ssize_t>(sendmsg(descriptor_.get(), header, kSendFlags), 0));
  if (send_queue_.get_size() == 0 && handlers_.on_drain) {
    handlers_.on_drain();
  }
  is_sending_ = send_queue_.get_size() > 0;
  if (is_sending_) {
    submit_send();
  }
}

void Socket::submit_send() {
  if (state_ == State::kClosed) {
    return;
  }
  io_uring_sqe* entry =
      loop_.get_ring().add_operation([self = shared_from_this()](const io_uring_cqe& completion) {
        self->handle_send(completion.res);
      });
  send_operation_ = entry->user_data;
  io_uring_prep_sendmsg(entry, descriptor_.get(), prepare_send_header(), MSG_NOSIGNAL);
  entry->flags |= should_send_on_worker() ? IOSQE_ASYNC : 0;
}

void Socket::handle_send(int result) {
  is_sending_ = false;
  send_operation_.reset();
  if (std::exchange(has_cancelled_send_, false) && (result == -ECANCELED || result == -EINTR)) {
    result = 0;
  }
  if (result == -ECANCELED) {
    loop_.get_ring().record_worker_failure();
    schedule_send();
    return;
  }
  if (result < 0) {
    close_with_error(make_socket_error(-result));
    return;
  }
  send_queue_.remove_prefix(result);
  schedule_send();
  if (state_ == State::kConnected && send_queue_.get_size() == 0 && handlers_.on_drain) {
    handlers_.on_drain();
  }
}

void Socket::submit_receive() {
  if (state_ != State::kConnected || !handlers_.on_data || is_paused_ || receive_operation_ ||
      is_waiting_for_buffer_ || receive_error_ || !backlog_.empty()) {
    return;
  }
  const Buffer destination = is_receiving_payloads_ ? receive_destination_ : Buffer();
  submitted_destination_ = destination;
  io_uring_sqe* entry =
      loop_.get_ring().add_operation([self = shared_from_this()](const io_uring_cqe& completion) {
        self->handle_receive(completion);
      });
  receive_operation_ = entry->user_data;
  is_receiving_on_worker_ = should_copy_on_worker(destination.size());
  if (!destination.empty()) {
    io_uring_prep_recv(entry, descriptor_.get(), destination.data(), destination.size(), 0);
    entry->flags |= is_receiving_on_worker_ ? IOSQE_ASYNC : 0;
    return;
  }
  if (std::exchange(is_receiving_payloads_, false)) {
    io_uring_prep_recv(entry, descriptor_.get(), nullptr, 0, 0);
  } else {
    io_uring_prep_recv_multishot(entry, descriptor_.get(), nullptr, 0, 0);
  }
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = Ring::kReceiveBufferGroup;
}

void Socket::handle_receive(const io_uring_cqe& completion) {
  prefetch_object(*this);
  prefetch_list_.prefetch_all();
  const Buffer destination = std::exchange(submitted_destination_, {});
  if ((completion.flags & IORING_CQE_F_MORE) == 0) {
    receive_operation_.reset();
  }
  if (state_ == State::kClosed) {
    return;
  }
  if (completion.res > 0) {
    receive_destination_ = {};
    const auto bytes = destination.empty() ? loop_.get_ring().get_received_bytes(completion)
                                           : destination.get_bytes().first(completion.res);
    if (is_paused_ || !backlog_.empty()) {
      backlog_.push_back(Buffer::copy_from(bytes));
    } else {
      handlers_.on_data(bytes);
    }
  } else if (completion.res == -ENOBUFS) {
    is_waiting_for_buffer_ = true;
    loop_.get_ring().wait_for_receive_buffer([self = shared_from_this()] {
      self->is_waiting_for_buffer_ = false;
      self->submit_receive();
    });
  } else if (completion.res != -ECANCELED) {
    receive_error_ = make_socket_error(-completion.res);
  } else if (is_receiving_on_worker_) {
    loop_.get_ring().record_worker_failure();
  }
  deliver_backlog();
}

void Socket::deliver_backlog() {
  while (state_ == State::kConnected && !is_paused_ && !backlog_.empty()) {
    const Buffer buffer = std::move(backlog_.front());
    backlog_.pop_front();
    receive_destination_ = {};
    handlers_.on_data(buffer.get_bytes());
  }
  // A paused owner may still be answering a peer that has closed only its sending direction.
  if (receive_error_ && backlog_.empty() && !is_paused_) {
    close_with_error(*receive_error_);
  }
  submit_receive();
}

void Socket::cancel_receive() {
  is_receiving_on_worker_ = false;
  loop_.get_ring().cancel_operation(*receive_operation_);
}

void Socket::set_receiving_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) {
    return;
  }
  if (!is_paused) {
    loop_.post_completion([self = shared_from_this()] { self->deliver_backlog(); });
  } else if (receive_operation_) {
    cancel_receive();
  }
}

void Socket::set_receive_destination(const Buffer& destination) {
  receive_destination_ = destination;
  if (destination.size() >= kMinDestinationBytes && !std::exchange(is_receiving_payloads_, true) &&
      receive_operation_) {
    cancel_receive();
  }
}

std::optional<std::vector<std::byte>> Socket::peek_input() const {
  if (receive_operation_) {
    return std::nullopt;
  }
  int queued_size = 0;
  ioctl(descriptor_.get(), FIONREAD, &queued_size);  // A failed socket has no more input.
  std::vector<std::byte> bytes;
  for (const Buffer& buffer : backlog_) {
    bytes.insert(bytes.end(), buffer.get_bytes().begin(), buffer.get_bytes().end());
  }
  const size_t offset = bytes.size();
  bytes.resize(offset + queued_size);
  if (queued_size > 0) {
    const ssize_t size =
        recv(descriptor_.get(), bytes.data() + offset, queued_size, MSG_PEEK | MSG_DONTWAIT);
    bytes.resize(offset + std::max<ssize_t>(size, 0));
  }
  return bytes;
}

bool Socket::is_closed_by_peer() const {
  pollfd entry{.fd = descriptor_.get()};  // POLLHUP and POLLERR are always reported.
  return state_ == State::kClosed || (state_ == State::kConnected && poll(&entry, 1, 0) > 0);
}

ClientAddress Socket::get_client_address() const {
  ClientAddress client;
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  std::array<char, NI_MAXHOST> host{};
  if (getpeername(descriptor_.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
      address.ss_family != AF_UNIX) {
    getnameinfo(reinterpret_cast<sockaddr*>(&address), size, host.data(), host.size(), nullptr, 0,
                NI_NUMERICHOST);
    client.host = host.data();
    client.socket_id = make_socket_id(descriptor_);
    return client;
  }
  return identify_peer_process(descriptor_);
}

void Socket::set_sending_paused(bool is_paused) {
  is_sending_paused_ = is_paused;
  if (is_paused && send_operation_) {
    has_cancelled_send_ = true;
    loop_.get_ring().cancel_operation(*send_operation_);
  }
  schedule_send();
}

bool Socket::is_releasable() const {
  return state_ == State::kConnected && is_paused_ && !receive_operation_ &&
         (send_queue_.get_size() == 0 || (is_sending_paused_ && !is_sending_));
}

FileDescriptor Socket::release_descriptor(std::string& input) {
  for (const Buffer& buffer : backlog_) {
    input.append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
  }
  state_ = State::kClosed;
  return std::move(descriptor_);
}

void Socket::close_silently() {
  if (std::exchange(state_, State::kClosed) == State::kConnected) {
    // It ends sends and receives, and the peer learns at once. The descriptor closes when the last
    // operation has ended.
    shutdown(descriptor_.get(), SHUT_RDWR);
  } else if (const std::shared_ptr<Connector> connector = connector_.lock()) {
    connector->cancel_attempts();
  }
}

void Socket::close_with_error(const Error& error) {
  if (state_ == State::kClosed) {
    return;
  }
  close_silently();
  if (handlers_.on_close) {
    handlers_.on_close(error);
  }
}

// An `error_number` of zero is the end of the stream.
Error Socket::make_socket_error(int error_number) const {
  return {ErrorCode::kUnavailable,
          fmt::format("connection {}: {}", description_,
                      error_number == 0 ? "closed by the peer"
                                        : std::generic_category().message(error_number))};
}

}  // namespace steadydisk
