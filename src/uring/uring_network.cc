#include "uring/uring_network.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.h"
#include "io/throttled_warning.h"
#include "uring/name_cache.h"
#include "uring/ring.h"
#include "uring/socket.h"
#include "uring/socket_transfer.h"

namespace steadydisk {
namespace {

constexpr Duration kAcceptRetryDelay = 50ms;
// A cleaner of temporary files can remove the file of a Unix socket, which then accepts nobody.
constexpr Duration kSocketFileCheckInterval = 1s;
// A busy loop must still drain a burst of connections before their peers time out.
constexpr int kMaxAcceptsPerIteration = 64;
constexpr std::string_view kDescriptorPrefix = "descriptor:";

class UringConnection final : public TransferableConnection {
 public:
  explicit UringConnection(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {
    socket_->get_prefetch_list().add_object(*this);
  }
  ~UringConnection() override { socket_->close_silently(); }

  void start(Handlers handlers) override { socket_->start(std::move(handlers)); }
  void send(std::span<const std::byte> bytes) override { socket_->send_bytes(bytes); }
  void send(Buffer buffer) override { socket_->send_buffer(std::move(buffer)); }
  void send_at_once(std::span<const std::byte> bytes) override { socket_->send_at_once(bytes); }
  size_t get_queued_bytes() const override { return socket_->get_queued_bytes(); }
  void set_receiving_paused(bool is_paused) override { socket_->set_receiving_paused(is_paused); }
  void set_receive_destination(const Buffer& destination) override {
    socket_->set_receive_destination(destination);
  }
  std::optional<std::vector<std::byte>> peek_input() const override {
    return socket_->peek_input();
  }
  bool is_closed_by_peer() const override { return socket_->is_closed_by_peer(); }
  ClientAddress get_client_address() const override { return socket_->get_client_address(); }
  PrefetchList* get_prefetch_list() override { return &socket_->get_prefetch_list(); }
  bool is_releasable() const override { return socket_->is_releasable(); }
  void set_sending_paused(bool is_paused) override { socket_->set_sending_paused(is_paused); }
  std::string copy_output(size_t offset, size_t max_size) const override {
    return socket_->get_send_queue().copy_bytes(offset, max_size);
  }
  FileDescriptor release_socket(std::string& input) override {
    return socket_->release_descriptor(input);
  }

 private:
  std::shared_ptr<Socket> socket_;
};

FileDescriptor create_nonblocking_socket(const SocketAddress& address) {
  return FileDescriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// Leaves any other kind of file, and a socket that has a listener.
void remove_stale_socket_file(const SocketAddress& address) {
  const std::string path = address.get_unix_path();
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return;
  }
  const FileDescriptor probe = create_nonblocking_socket(address);
  if (connect(probe.get(), address.get_pointer(), address.size) != 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
}

// Returns zero or an error number.
int bind_and_listen(const FileDescriptor& descriptor, const SocketAddress& address) {
  const int enabled = 1;
  // On Linux, bind() gives a socket file the mode of its descriptor, so it is never more open.
  if ((address.is_unix() ? fchmod(descriptor.get(), 0600)
                         : setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled,
                                      sizeof(enabled))) != 0) {
    return errno;
  }
  int error_number = 0;
  retry_until_released([&] {
    if (address.is_unix()) {
      remove_stale_socket_file(address);
    }
    error_number = bind(descriptor.get(), address.get_pointer(), address.size) == 0 ? 0 : errno;
    return error_number != EADDRINUSE;
  });
  return error_number == 0 && listen(descriptor.get(), SOMAXCONN) != 0 ? errno : error_number;
}

// Returns zero or an error number.
int add_to_epoll(const FileDescriptor& epoll, const FileDescriptor& socket) {
  epoll_event event{.events = EPOLLIN};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket.get(), &event) == 0 ? 0 : errno;
}

// Receives an accepted socket, and the address of its listener.
using AcceptHandler = Callback<FileDescriptor, const SocketAddress&>;

// The ring polls an epoll instance, which unlike an io_uring operation holds no reference to the
// socket. The kernel frees a killed process's ring only some time after that process's exit.
class UringListener final : public TransferableListener {
 public:
  static Result<std::unique_ptr<Listener>> start_accepting(UringEventLoop& loop,
                                                           FileDescriptor descriptor,
                                                           const SocketAddress& address,
                                                           AcceptHandler on_accept,
                                                           bool is_inherited = false) {
    FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
    if (const int error_number = epoll.is_valid() ? add_to_epoll(epoll, descriptor) : errno;
        error_number != 0) {
      return make_system_error(error_number, "poll", address.format_address());
    }
    return std::make_unique<UringListener>(loop, std::move(descriptor), std::move(epoll), address,
                                           std::move(on_accept), is_inherited);
  }

  UringListener(UringEventLoop& loop, FileDescriptor descriptor, FileDescriptor epoll,
                const SocketAddress& address, AcceptHandler on_accept, bool is_inherited)
      : loop_(loop),
        shared_(std::make_shared<SharedState>(
            SharedState{std::move(descriptor), std::move(epoll), std::move(on_accept)})),
        address_(address),
        is_inherited_(is_inherited),
        retry_timer_(loop) {
    wait_for_connection();
    if (address_.is_unix()) {
      check_socket_file();
    }
  }

  ~UringListener() override {
    loop_.get_ring().cancel_operation(poll_operation_);
    if (is_inherited_ || is_suspended_) {
      return;
    }
    // Frees the port at once, although the poll operation still holds the descriptor.
    shutdown(shared_->descriptor.get(), SHUT_RDWR);
    if (address_.is_unix()) {
      unlink(address_.get_unix_path().c_str());
    }
  }

  std::string get_address() const override { return address_.format_address(); }
  const FileDescriptor& get_socket() const override { return shared_->descriptor; }
  void set_suspended(bool is_suspended) override {
    if (std::exchange(is_suspended_, is_suspended) != is_suspended) {
      is_suspended ? stop_accepting() : wait_for_connection();
    }
  }
  bool is_inherited() const override { return is_inherited_; }
  void set_inherited(bool is_inherited) override { is_inherited_ = is_inherited; }

 private:
  // Shared with the poll operation, during whose handler the listener may be destroyed.
  struct SharedState {
    FileDescriptor descriptor;
    FileDescriptor epoll;
    AcceptHandler on_accept;
  };

  void stop_accepting() {
    lifetime_.reset();
    retry_timer_.cancel();
    loop_.get_ring().cancel_operation(poll_operation_);
  }

  void check_socket_file() {
    file_timer_.start(kSocketFileCheckInterval, [this] { check_socket_file(); });
    const std::string path = address_.get_unix_path();
    if (is_suspended_ || lstat(path.c_str(), &file_status_) == 0 || errno != ENOENT ||
        file_status_.st_mode == 0) {
      return;
    }
    FileDescriptor descriptor = create_nonblocking_socket(address_);
    int error_number = bind_and_listen(descriptor, address_);
    if (error_number == 0) {
      error_number = add_to_epoll(shared_->epoll, descriptor);
      if (error_number != 0) {
        unlink(path.c_str());
      }
    }
    if (error_number != 0) {
      file_warning_.log_warning(
          loop_.get_time(),
          make_system_error(error_number, "recreate the removed socket", path).value().message);
      return;
    }
    const bool has_permissions =
        lchown(path.c_str(), static_cast<uid_t>(-1), file_status_.st_gid) == 0 &&
        fchmodat(AT_FDCWD, path.c_str(), file_status_.st_mode, AT_SYMLINK_NOFOLLOW) == 0;
    spdlog::warn("recreated the removed socket {}{}", path,
                 has_permissions ? "" : ", but only for its owner");
    stop_accepting();
    // A close would not remove a socket that systemd also holds.
    epoll_ctl(shared_->epoll.get(), EPOLL_CTL_DEL, shared_->descriptor.get(), nullptr);
    shared_->descriptor = std::move(descriptor);
    is_inherited_ = false;
    wait_for_connection();
  }

  void wait_for_connection() {
    io_uring_sqe* entry = loop_.get_ring().add_operation(
        lifetime_.bind([this, shared = shared_](const io_uring_cqe&) {
          accept_connections(kMaxAcceptsPerIteration);
        }));
    io_uring_prep_poll_add(entry, shared_->epoll.get(), POLLIN);
    poll_operation_ = entry->user_data;
  }

  void accept_connections(int max_count) {
    FileDescriptor descriptor(accept4(shared_->descriptor.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!descriptor.is_valid()) {
      handle_accept_error(errno);
      return;
    }
    has_logged_error_ = false;
    if (max_count > 1) {
      loop_.defer(lifetime_.bind(
          [this, max_count, shared = shared_] { accept_connections(max_count - 1); }));
    } else {
      wait_for_connection();
    }
    shared_->on_accept(std::move(descriptor), address_);
  }

  void handle_accept_error(int error_number) {
    if (error_number == EAGAIN || error_number == ECONNABORTED) {
      wait_for_connection();
      return;
    }
    // A daemon without its listener would look alive and serve nobody.
    STEADYDISK_CHECK(error_number != EINVAL && error_number != EBADF && error_number != ENOTSOCK,
                     "the socket on {} no longer listens", get_address());
    // After EMFILE the connection is still queued, so an immediate retry would spin.
    retry_timer_.start(kAcceptRetryDelay, [this] { wait_for_connection(); });
    if (!std::exchange(has_logged_error_, true)) {
      spdlog::warn("{}",
                   make_system_error(error_number, "accept on", get_address()).value().message);
    }
  }

  UringEventLoop& loop_;
  std::shared_ptr<SharedState> shared_;
  SocketAddress address_;
  bool is_inherited_;
  bool is_suspended_ = false;
  uint64_t poll_operation_ = 0;
  bool has_logged_error_ = false;
  Timer retry_timer_;
  struct stat file_status_ {};  // Of a Unix socket's file, as last seen.
  Timer file_timer_{loop_};
  ThrottledWarning file_warning_;
  Lifetime lifetime_;
};

Result<std::unique_ptr<Listener>> adopt_listener(UringEventLoop& loop, int number,
                                                 AcceptHandler on_accept) {
  FileDescriptor descriptor(fcntl(number, F_DUPFD_CLOEXEC, 0));
  SocketAddress address;
  int is_listening = 0;
  socklen_t size = sizeof(is_listening);
  // A TCP socket would bypass TLS.
  if (getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size) !=
          0 ||
      !address.is_unix() ||
      getsockopt(descriptor.get(), SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size) != 0 ||
      is_listening == 0 || fcntl(descriptor.get(), F_SETFL, O_NONBLOCK) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "inherited descriptor={} is not a listening Unix socket", number);
  }
  return UringListener::start_accepting(loop, std::move(descriptor), address, std::move(on_accept),
                                        /*is_inherited=*/true);
}

Result<std::unique_ptr<Listener>> create_listener(UringEventLoop& loop, const std::string& address,
                                                  AcceptHandler on_accept) {
  if (int number = 0; address.starts_with(kDescriptorPrefix) &&
                      absl::SimpleAtoi(address.substr(kDescriptorPrefix.size()), &number)) {
    return adopt_listener(loop, number, std::move(on_accept));
  }
  const auto addresses = resolve_address(address, NameLookup::kAllowed);
  if (!addresses) {
    return tl::unexpected(addresses.error());
  }
  SocketAddress bound_address = addresses->front();
  FileDescriptor descriptor = create_nonblocking_socket(bound_address);
  const int error_number =
      descriptor.is_valid() ? bind_and_listen(descriptor, bound_address) : errno;
  if (error_number != 0) {
    return make_system_error(error_number, "listen on", address);
  }
  getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&bound_address.storage),
              &bound_address.size);
  return UringListener::start_accepting(loop, std::move(descriptor), bound_address,
                                        std::move(on_accept));
}

}  // namespace

std::unique_ptr<Connection> UringNetwork::connect(const std::string& address) {
  auto socket = std::make_shared<Socket>(loop_, "to " + address);
  socket->connect_to_address(address);
  return std::make_unique<UringConnection>(std::move(socket));
}

void UringNetwork::prefetch_address(const std::string& address,
                                    const std::vector<std::string>& fallback_addresses) {
  set_stored_addresses(address, fallback_addresses);
  find_cached_addresses(address);
}

std::vector<std::string> UringNetwork::list_resolved_addresses(const std::string& address) const {
  return list_lookup_result(address);
}

Result<std::unique_ptr<Listener>> UringNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return create_listener(loop_, address,
                         [&loop = loop_, on_accept = std::move(on_accept)](
                             FileDescriptor descriptor, const SocketAddress& local) mutable {
                           auto socket = std::make_shared<Socket>(
                               loop, "accepted on " + local.format_address());
                           socket->adopt_descriptor(std::move(descriptor), local);
                           on_accept(std::make_unique<UringConnection>(std::move(socket)));
                         });
}

std::unique_ptr<Connection> adopt_unix_connection(EventLoop& loop, FileDescriptor socket) {
  auto adopted = std::make_shared<Socket>(dynamic_cast<UringEventLoop&>(loop), "of a predecessor");
  adopted->adopt_descriptor(std::move(socket), {.storage = {.ss_family = AF_UNIX}});
  return std::make_unique<UringConnection>(std::move(adopted));
}

Result<std::unique_ptr<Listener>> listen_for_sockets(UringEventLoop& loop,
                                                     const std::string& address,
                                                     Callback<FileDescriptor> on_accept) {
  return create_listener(
      loop, address,
      [on_accept = std::move(on_accept)](FileDescriptor descriptor, const SocketAddress&) mutable {
        on_accept(std::move(descriptor));
      });
}

bool is_loopback_address(const std::string& address) {
  const auto addresses = resolve_address(address, NameLookup::kAllowed);
  return addresses && std::ranges::all_of(*addresses, &SocketAddress::is_loopback);
}

}  // namespace steadydisk
