#include "tls/tls_network.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <map>

#include "tls/credential_reloader.h"
#include "tls/stream.h"

namespace steadydisk {
namespace {

constexpr Duration kReloadInterval = 1s;
constexpr absl::Duration kExpiryWarningPeriod = absl::Hours(24 * 30);
constexpr Duration kExpiryWarningInterval = 1h;
// Beyond this the oldest is closed, so stalled connections cannot keep a new client out.
constexpr size_t kMaxHandshakeCount = 4096;

bool is_unix_address(const std::string& address) { return address.starts_with("unix:"); }

class TlsConnection final : public Connection {
 public:
  explicit TlsConnection(std::shared_ptr<tls::Stream> stream) : stream_(std::move(stream)) {
    if (PrefetchList* list = stream_->get_prefetch_list()) {
      list->add_object(*this);
    }
  }
  ~TlsConnection() override {
    stream_->send_close_notify();
    stream_->close_silently();
  }

  void start(Handlers handlers) override { stream_->start(std::move(handlers)); }
  void send(std::span<const std::byte> bytes) override { stream_->send_bytes(bytes); }
  void send(Buffer buffer) override { stream_->send_buffer(std::move(buffer)); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void set_receiving_paused(bool is_paused) override { stream_->set_receiving_paused(is_paused); }
  void set_receive_destination(const Buffer& destination) override {
    stream_->set_receive_destination(destination);
  }
  bool is_closed_by_peer() const override { return stream_->is_closed_by_peer(); }
  ClientAddress get_client_address() const override { return stream_->get_client_address(); }
  const PeerIdentity* get_peer_identity() const override { return &stream_->get_peer(); }
  PrefetchList* get_prefetch_list() override { return stream_->get_prefetch_list(); }

 private:
  std::shared_ptr<tls::Stream> stream_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(tls::StreamContext& context, const std::vector<PeerRole>& client_roles,
              Callback<std::unique_ptr<Connection>> on_accept)
      : context_(context),
        client_roles_(client_roles),
        on_accept_(std::make_shared<decltype(on_accept)>(std::move(on_accept))) {}

  Result<> start_listening(Network& transport, const std::string& address) {
    return transport
        .listen(address, [this](auto connection) { start_handshake(std::move(connection)); })
        .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
  }

  std::string get_address() const override { return listener_->get_address(); }

 private:
  void start_handshake(std::unique_ptr<Connection> transport) {
    if (handshakes_.size() >= kMaxHandshakeCount) {
      handshakes_.erase(handshakes_.begin());
    }
    const auto stream = std::make_shared<tls::Stream>(
        context_, std::move(transport),
        std::make_shared<tls::Session>(context_.credential, client_roles_, ""),
        "accepted on " + get_address());
    const uint64_t id = ++last_id_;
    handshakes_[id] = std::make_unique<TlsConnection>(stream);
    stream->start_handshake([this, id](bool is_successful) {
      auto entry = handshakes_.extract(id);
      if (const auto on_accept = on_accept_; is_successful) {
        (*on_accept)(std::move(entry.mapped()));
      }
    });
  }

  tls::StreamContext& context_;
  const std::vector<PeerRole>& client_roles_;
  // Shared with its own call, which may destroy the listener.
  std::shared_ptr<Callback<std::unique_ptr<Connection>>> on_accept_;
  std::map<uint64_t, std::unique_ptr<Connection>> handshakes_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

TlsNetwork::TlsNetwork(UringEventLoop& loop, Network& transport,
                       tls::Credential::Pointer credential, std::vector<PeerRole> client_roles)
    : transport_(transport),
      client_roles_(std::move(client_roles)),
      reload_timer_(loop),
      context_(new tls::StreamContext{loop, std::move(credential)}) {
  schedule_reload();
}

TlsNetwork::~TlsNetwork() = default;

int64_t TlsNetwork::get_certificate_expiry() const {
  return absl::ToUnixSeconds(context_->credential->get_info().expiry_time);
}

std::unique_ptr<Connection> TlsNetwork::connect(const std::string& address) {
  return connect_to_role(address, PeerRole::kNode);
}

std::unique_ptr<Connection> TlsNetwork::connect_to_manager(const std::string& address) {
  return connect_to_role(address, PeerRole::kManager);
}

std::unique_ptr<Connection> TlsNetwork::connect_to_role(const std::string& address, PeerRole role) {
  if (is_unix_address(address) || address.empty()) {
    return transport_.connect(address);
  }
  auto stream = std::make_shared<tls::Stream>(
      *context_, transport_.connect(address),
      std::make_shared<tls::Session>(context_->credential, std::vector{role}, address),
      "to " + address);
  stream->start_handshake(nullptr);
  return std::make_unique<TlsConnection>(std::move(stream));
}

Result<std::unique_ptr<Listener>> TlsNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  if (is_unix_address(address)) {
    return transport_.listen(address, std::move(on_accept));
  }
  auto listener = std::make_unique<TlsListener>(*context_, client_roles_, std::move(on_accept));
  return listener->start_listening(transport_, address).map([&]() -> std::unique_ptr<Listener> {
    return std::move(listener);
  });
}

void TlsNetwork::schedule_reload() {
  reload_timer_.start(kReloadInterval, [this] {
    auto on_done = lifetime_.bind([this](const auto& credential) { finish_reload(credential); });
    context_->workers.submit_job(
        [&loop = context_->loop, current = context_->credential, on_done] {
          loop.post(std::bind_front(on_done, tls::reload_credential(current)));
        },
        /*is_urgent=*/true);
  });
}

void TlsNetwork::finish_reload(const Result<tls::Credential::Pointer>& credential) {
  schedule_reload();
  const std::string error = credential ? "" : credential.error().message;
  if (std::exchange(reload_error_, error) != error && !credential) {
    spdlog::warn("keeping the current TLS credential: {}", error);
  }
  if (credential && std::exchange(context_->credential, *credential) != *credential) {
    const tls::CertificateInfo& info = (*credential)->get_info();
    spdlog::info("reloaded the TLS credential (serial_number={} expiry={})",
                 info.identity.serial_number, tls::format_expiry_time(info.expiry_time));
    // A handler of one stream may destroy others.
    std::vector<std::shared_ptr<tls::Stream>> streams;
    for (tls::Stream* stream : context_->streams) {
      streams.push_back(stream->shared_from_this());
    }
    std::ranges::for_each(streams, &tls::Stream::close_if_revoked);
  }
  warn_of_expiry();
}

void TlsNetwork::warn_of_expiry() {
  const absl::Time expiry_time = context_->credential->get_info().expiry_time;
  const Instant now = context_->loop.get_time();
  if (now >= next_expiry_warning_time_ && expiry_time - absl::Now() < kExpiryWarningPeriod) {
    next_expiry_warning_time_ = now + kExpiryWarningInterval;
    spdlog::warn("the certificate in {} expires at {}: run `steadydisk tls renew`",
                 context_->credential->get_files().directory.string(),
                 tls::format_expiry_time(expiry_time));
  }
}

}  // namespace steadydisk
