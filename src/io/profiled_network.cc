#include "io/profiled_network.h"

#include <vector>

namespace steadydisk {
namespace {

// Above this backlog the wrapped connection stops receiving, so that the sender's queue grows.
constexpr size_t kMaxInboundBacklogBytes = 64 << 10;

}  // namespace

class ProfiledNetwork::ProfiledConnection final : public Connection {
 public:
  ProfiledConnection(ProfiledNetwork& network, std::unique_ptr<Connection> connection)
      : loop_(network.loop_),
        outbound_(network.outbound_link_, network.random_),
        inbound_(network.inbound_link_, network.random_),
        connection_(std::move(connection)) {}
  ~ProfiledConnection() override { state_->is_open = false; }

  void start(Handlers handlers) override {
    state_->handlers = std::move(handlers);
    Handlers wrapped{.on_data = [this](std::span<const std::byte> bytes) { handle_data(bytes); },
                     .on_close =
                         [this](const Error& error) {
                           close_error_ = error;
                           deliver_inbound_bytes();
                         }};
    if (state_->handlers.on_drain) {
      wrapped.on_drain = [this] { handle_drain(); };
    }
    wrapped.on_connect = std::move(state_->handlers.on_connect);
    connection_->start(std::move(wrapped));
  }

  void send(std::span<const std::byte> bytes) override {
    if (burst_.empty() && outbound_.is_transparent()) {
      connection_->send(bytes);
      return;
    }
    if (burst_.empty()) {
      loop_.defer(lifetime_.bind([this] { forward_outbound_bytes(); }));
    }
    burst_.insert(burst_.end(), bytes.begin(), bytes.end());
  }
  void send(Buffer buffer) override {
    if (burst_.empty() && outbound_.is_transparent()) {
      connection_->send(std::move(buffer));
    } else {
      send(buffer.get_bytes());
    }
  }
  size_t get_queued_bytes() const override {
    return burst_.size() + outbound_.get_unsent_bytes() + connection_->get_queued_bytes();
  }

  void set_receiving_paused(bool is_paused) override {
    is_paused_ = is_paused;
    update_flow_control();
    if (!is_paused && !inbound_.is_empty()) {
      inbound_timer_.start(0ns, [this] { deliver_inbound_bytes(); });
    }
  }
  bool is_closed_by_peer() const override { return connection_->is_closed_by_peer(); }
  const PeerIdentity* get_peer_identity() const override {
    return connection_->get_peer_identity();
  }

 private:
  // Shared with a running handler, which may destroy the connection.
  struct SharedState {
    Handlers handlers;
    bool is_open = true;
  };

  void forward_outbound_bytes() {
    if (!burst_.empty()) {
      outbound_.add_burst(Buffer::copy_from(burst_));
      burst_.clear();
    }
    const Instant now = loop_.get_time();
    while (std::optional<Buffer> bytes = outbound_.take_arrived_bytes(now)) {
      connection_->send(std::move(*bytes));
    }
    if (!outbound_.is_empty()) {
      outbound_timer_.start(outbound_.get_next_event_time() - now,
                            [this] { forward_outbound_bytes(); });
      handle_drain();  // Bytes in flight count as accepted by the operating system.
    }
  }

  void handle_drain() {
    if (const std::shared_ptr<SharedState> state = state_;
        state->is_open && state->handlers.on_drain && get_queued_bytes() == 0) {
      state->handlers.on_drain();
    }
  }

  void handle_data(std::span<const std::byte> bytes) {
    if (inbound_.is_transparent()) {
      std::shared_ptr(state_)->handlers.on_data(bytes);
      return;
    }
    inbound_.add_burst(Buffer::copy_from(bytes));
    deliver_inbound_bytes();
  }

  void deliver_inbound_bytes() {
    const std::shared_ptr<SharedState> state = state_;
    const Instant now = loop_.get_time();
    std::optional<Buffer> bytes;
    while (state->is_open && !is_paused_ && (bytes = inbound_.take_arrived_bytes(now))) {
      state->handlers.on_data(bytes->get_bytes());
    }
    if (!state->is_open) {
      return;
    }
    if (close_error_ && (inbound_.is_empty() || inbound_.is_blocked())) {
      state->is_open = false;
      state->handlers.on_close(*std::exchange(close_error_, std::nullopt));
      return;
    }
    update_flow_control();
    if (!is_paused_ && !inbound_.is_empty()) {
      inbound_timer_.start(inbound_.get_next_event_time() - now,
                           [this] { deliver_inbound_bytes(); });
    }
  }

  void update_flow_control() {
    connection_->set_receiving_paused(is_paused_ ||
                                      inbound_.get_unsent_bytes() > kMaxInboundBacklogBytes);
  }

  EventLoop& loop_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  std::vector<std::byte> burst_;  // This loop iteration's sends.
  ProfiledStream outbound_;
  ProfiledStream inbound_;
  Timer outbound_timer_{loop_};
  Timer inbound_timer_{loop_};
  bool is_paused_ = false;
  std::optional<Error> close_error_;  // Reported after the inbound bytes.
  Lifetime lifetime_;
  std::unique_ptr<Connection> connection_;
};

void ProfiledNetwork::set_profile(const NetworkProfile& profile) {
  outbound_link_.profile = inbound_link_.profile = profile;
  inbound_link_.profile.delay = {};
}

std::unique_ptr<Connection> ProfiledNetwork::connect(const std::string& address) {
  return std::make_unique<ProfiledConnection>(*this, network_.connect(address));
}

Result<std::unique_ptr<Listener>> ProfiledNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return network_.listen(address, [this, on_accept = std::move(on_accept)](
                                      std::unique_ptr<Connection> connection) mutable {
    on_accept(std::make_unique<ProfiledConnection>(*this, std::move(connection)));
  });
}

}  // namespace steadydisk
