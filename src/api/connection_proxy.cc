#include "api/connection_proxy.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "api/early_stream_filter.h"
#include "uring/uring_network.h"

namespace steadydisk::api {
namespace {

constexpr size_t kMaxQueuedBytes = 256 << 10;
// For the last frames of a connection that the server has closed.
constexpr Duration kFlushTimeout = 10s;

std::string_view convert_to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

class ConnectionProxy::Relay {
 public:
  // `on_close` destroys the relay.
  Relay(EventLoop& loop, std::unique_ptr<Connection> client, std::unique_ptr<Connection> server,
        Callback<> on_close)
      : client_(std::move(client)),
        server_(std::move(server)),
        on_close_(std::move(on_close)),
        flush_timer_(loop) {
    client_->start({.on_data = [this](auto bytes) { handle_client_bytes(convert_to_text(bytes)); },
                    .on_close = [this](const Error&) { close_relay(); },
                    .on_drain = [this] { check_queues(); }});
    server_->start({.on_data = [this](auto bytes) { handle_server_bytes(convert_to_text(bytes)); },
                    .on_close = [this](const Error&) { handle_server_close(); },
                    .on_drain = [this] { check_queues(); }});
  }

 private:
  void handle_client_bytes(std::string_view bytes) {
    const EarlyStreamFilter::Output output = filter_.filter_client_bytes(bytes);
    filter_.is_limit_exceeded() ? close_relay() : send_output(output);
  }

  void handle_server_bytes(std::string_view bytes) {
    send_output(filter_.filter_server_bytes(bytes));
  }

  void handle_server_close() {
    flush_timer_.start(kFlushTimeout, [this] { close_relay(); });
    check_queues();
  }

  void send_output(const EarlyStreamFilter::Output& output) {
    if (!output.to_client.empty()) {
      client_->send(std::as_bytes(std::span(output.to_client)));
    }
    if (!output.to_server.empty()) {
      server_->send(std::as_bytes(std::span(output.to_server)));
    }
    check_queues();
  }

  // May destroy the relay.
  void check_queues() {
    if (flush_timer_.is_pending() && client_->get_queued_bytes() == 0) {
      close_relay();
      return;
    }
    client_->set_receiving_paused(server_->get_queued_bytes() > kMaxQueuedBytes);
    server_->set_receiving_paused(client_->get_queued_bytes() > kMaxQueuedBytes);
  }

  void close_relay() { std::exchange(on_close_, nullptr)(); }

  std::unique_ptr<Connection> client_;
  std::unique_ptr<Connection> server_;
  Callback<> on_close_;
  Timer flush_timer_;  // Pending once the server has closed.
  EarlyStreamFilter filter_;
};

ConnectionProxy::ConnectionProxy(UringEventLoop& loop, Runtime runtime, Acceptor& acceptor,
                                 Authenticator& authenticator)
    : loop_(loop), runtime_(runtime), acceptor_(acceptor), authenticator_(authenticator) {}

ConnectionProxy::~ConnectionProxy() = default;

Result<> ConnectionProxy::start_listening(const std::string& address) {
  const auto handle_connection = [this](std::unique_ptr<Connection> client) {
    if (const Result<> result = accept_connection(std::move(client)); !result) {
      warning_.log_warning(loop_.get_time(), result.error().message);
    }
  };
  return runtime_.network.listen(address, handle_connection)
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

// A call learns only the address of its socket's peer, so that address identifies the client. It is
// never reused, unlike a descriptor number. Its random part keeps other processes from binding it.
Result<> ConnectionProxy::accept_connection(std::unique_ptr<Connection> client) {
  const uint64_t id = ++last_connection_id_;
  const std::string name = fmt::format("steadydisk-api-{}-{:x}", id,
                                       runtime_.get_random("connection_proxy").draw_bits());
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, name.size());
  std::array<int, 2> descriptors{-1, -1};
  const int status = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data());
  FileDescriptor proxy_socket(descriptors[0]);
  FileDescriptor server_socket(descriptors[1]);
  Acceptor::NewConnectionParameters parameters;
  if (status == 0 && fcntl(server_socket.get(), F_SETFL, O_NONBLOCK) == 0 &&
      bind(proxy_socket.get(), reinterpret_cast<const sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + 1 + name.size()) == 0) {
    parameters.fd = fcntl(server_socket.get(), F_DUPFD_CLOEXEC, 0);  // gRPC closes it.
  }
  if (parameters.fd < 0) {
    return make_system_error(errno, "create the socket pair", name);
  }
  const std::string peer = "unix-abstract:" + name;
  if (const PeerIdentity* identity = client->get_peer_identity()) {
    authenticator_.add_peer(peer, *identity);
  }
  relays_[id] = std::make_unique<Relay>(
      loop_, std::move(client), adopt_unix_socket(loop_, std::move(proxy_socket), "to gRPC"),
      [this, id, peer] {
        authenticator_.remove_peer(peer);
        relays_.erase(id);
      });
  acceptor_.HandleNewConnection(&parameters);
  return {};
}

}  // namespace steadydisk::api
