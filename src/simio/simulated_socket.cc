#include "simio/simulated_socket.h"

#include <algorithm>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

using Bytes = std::vector<std::byte>;

Bytes remove_prefix(Bytes& bytes, size_t size) {
  Bytes suffix(bytes.begin() + size, bytes.end());
  bytes.resize(size);
  return std::exchange(bytes, std::move(suffix));
}

}  // namespace

class SimulatedSocket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~Handle() override {
    socket_->close(/*is_silent=*/false);
    socket_->handlers_.reset();
  }

  void start(Handlers handlers) override {
    socket_->handlers_ = std::make_shared<Handlers>(std::move(handlers));
    socket_->schedule_delivery();
  }
  void send(std::span<const std::byte> bytes) override { socket_->send(bytes); }
  void send(Buffer buffer) override { socket_->send(buffer.get_bytes()); }
  size_t get_queued_bytes() const override { return socket_->queued_.size(); }
  void set_receiving_paused(bool is_paused) override {
    socket_->is_receiving_paused_ = is_paused;
    socket_->schedule_delivery();
  }
  // Like a real socket, it has a receive in flight unless it is paused.
  std::optional<Bytes> peek_input() const override {
    return socket_->is_receiving_paused_ ? std::optional(socket_->received_) : std::nullopt;
  }
  bool is_closed_by_peer() const override {
    const auto peer = socket_->peer_.lock();
    return socket_->error_ || (peer != nullptr && peer->is_closed());
  }
  const PeerIdentity* get_peer_identity() const override {
    return socket_->peer_identity_ ? &*socket_->peer_identity_ : nullptr;
  }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

SimulatedSocket::SimulatedSocket(SimulatedNetwork& network, SimulatedProcess& process)
    : network_(network),
      world_(network.get_world()),
      process_(process.is_crashed() ? nullptr : &process),
      host_(process.get_name()) {}

void SimulatedSocket::join_sockets(const std::shared_ptr<SimulatedSocket>& client,
                                   const std::shared_ptr<SimulatedSocket>& server) {
  client->peer_ = server;
  client->peer_host_ = server->host_;
  server->peer_ = client;
  server->is_accepted_ = true;
  server->peer_host_ = client->host_;
  server->peer_identity_ = client->process_->get_identity();
  client->schedule_transmission();
}

std::unique_ptr<Connection> SimulatedSocket::create_connection() {
  return std::make_unique<Handle>(shared_from_this());
}

bool SimulatedSocket::is_finished() const {
  if (!is_closed()) {
    return false;
  }
  const auto peer = peer_.lock();
  return peer == nullptr || peer->is_closed();
}

void SimulatedSocket::close(bool is_silent) {
  if (is_closed()) {
    return;
  }
  process_ = nullptr;
  queued_ = {};
  received_ = {};
  if (is_silent) {
    discard_bytes_in_flight();
  } else {
    transmit_segment({});
  }
}

void SimulatedSocket::discard_bytes_in_flight() {
  in_flight_.clear();
  is_close_sent_ = false;
}

void SimulatedSocket::fail(Error error) {
  if (!error_) {
    error_ = std::move(error);
    schedule_delivery();
  }
}

void SimulatedSocket::reset_both_ends() {
  for (const auto& socket : {shared_from_this(), peer_.lock()}) {
    if (socket != nullptr) {
      socket->discard_bytes_in_flight();
      socket->fail({ErrorCode::kUnavailable, "connection reset"});
    }
  }
}

void SimulatedSocket::set_black_hole(bool is_black_hole) {
  is_black_hole_ = is_black_hole;
  if (const auto peer = peer_.lock()) {
    peer->is_black_hole_ = is_black_hole;
  }
}

void SimulatedSocket::retransmit() {
  if (!in_flight_.empty()) {
    world_.schedule_event(
        network_.get_options().latency.draw_latency(world_.get_random("simulated_socket")),
        [self = shared_from_this()] { self->move_arrived_segments(); });
  }
}

void SimulatedSocket::send(std::span<const std::byte> bytes) {
  if (!is_closed()) {
    queued_.insert(queued_.end(), bytes.begin(), bytes.end());
    schedule_transmission();
  }
}

void SimulatedSocket::schedule_transmission() {
  if (!is_closed() && !queued_.empty() && !std::exchange(is_transmission_scheduled_, true)) {
    process_->post_submission([self = shared_from_this()] { self->transmit_queued_bytes(); });
  }
}

void SimulatedSocket::transmit_queued_bytes() {
  is_transmission_scheduled_ = false;
  const size_t window_bytes = network_.get_options().window_bytes;
  if (is_closed() || error_ || peer_.expired() || unconsumed_bytes_ >= window_bytes) {
    return;
  }
  const size_t size = std::min(queued_.size(), window_bytes - unconsumed_bytes_);
  unconsumed_bytes_ += size;
  world_.add_to_trace(size);
  transmit_segment(remove_prefix(queued_, size));
  if (queued_.empty() && handlers_ != nullptr && handlers_->on_drain) {
    process_->post_completion([self = shared_from_this()] {
      if (const auto handlers = self->handlers_; !self->is_closed() && self->queued_.empty()) {
        handlers->on_drain();
      }
    });
  }
}

void SimulatedSocket::transmit_segment(Bytes bytes) {
  if (is_close_sent_ || peer_.expired()) {
    return;
  }
  is_close_sent_ = bytes.empty();
  const Duration latency =
      network_.get_options().latency.draw_latency(world_.get_random("simulated_socket")) +
      network_.get_host_delay(host_);
  Segment segment{world_.get_elapsed_time() + latency, std::move(bytes)};
  apply_packet_loss(segment, latency);
  schedule_arrival(segment.arrival_time);
  in_flight_.push_back(std::move(segment));
}

// TCP repairs a loss at once if three more packets follow it, so only the last three count.
void SimulatedSocket::apply_packet_loss(Segment& segment, Duration latency) {
  constexpr size_t kPacketBytes = 1448;
  const SimulatedNetwork::Options& options = network_.get_options();
  Random& random = world_.get_random("simulated_socket");
  const size_t packet_count = std::min<size_t>(1 + segment.bytes.size() / kPacketBytes, 3);
  if (options.loss_probability > 0 &&
      random.draw_chance(options.loss_probability * static_cast<double>(packet_count))) {
    segment.arrival_time += SimulatedNetwork::kRetransmissionTimeout;
    segment.awaits_later_data = !random.draw_chance(options.stall_probability);
    return;
  }
  for (Segment& earlier : in_flight_) {
    if (std::exchange(earlier.awaits_later_data, false)) {
      // The retransmission follows the acknowledgement of `segment`.
      earlier.arrival_time = std::min(earlier.arrival_time, segment.arrival_time + 2 * latency);
      schedule_arrival(std::max(earlier.arrival_time, segment.arrival_time));
    }
  }
}

void SimulatedSocket::schedule_arrival(Duration arrival_time) {
  world_.schedule_event(arrival_time - world_.get_elapsed_time(),
                        [self = shared_from_this()] { self->move_arrived_segments(); });
}

void SimulatedSocket::move_arrived_segments() {
  const auto peer = peer_.lock();
  if (peer == nullptr || is_black_hole_ || !network_.is_reachable(host_, peer_host_) ||
      network_.are_connections_blocked(is_accepted_ ? peer_host_ : host_,
                                       is_accepted_ ? host_ : peer_host_)) {
    return;
  }
  while (!in_flight_.empty() && in_flight_.front().arrival_time <= world_.get_elapsed_time()) {
    peer->receive_segment(std::move(in_flight_.front().bytes));
    in_flight_.pop_front();
  }
}

void SimulatedSocket::receive_segment(Bytes bytes) {
  if (bytes.empty()) {
    fail({ErrorCode::kUnavailable, "connection closed by peer"});
  } else if (is_closed()) {
    transmit_segment({});
  } else if (!error_) {
    if (received_.empty()) {
      received_ = std::move(bytes);
    } else {
      received_.insert(received_.end(), bytes.begin(), bytes.end());
    }
    schedule_delivery();
  }
}

void SimulatedSocket::schedule_delivery(Duration delay) {
  if (is_closed() || (received_.empty() && !error_) ||
      std::exchange(is_delivery_scheduled_, true)) {
    return;
  }
  auto deliver = [self = shared_from_this()] { self->deliver_received_bytes(); };
  if (delay > 0ns) {
    process_->post_completion(delay, std::move(deliver));
  } else {
    process_->post_completion(std::move(deliver));
  }
}

void SimulatedSocket::deliver_received_bytes() {
  is_delivery_scheduled_ = false;
  const auto handlers = handlers_;  // A handler may destroy the connection.
  if (is_closed() || handlers == nullptr || is_receiving_paused_) {
    return;
  }
  if (received_.empty()) {
    close(/*is_silent=*/false);
    handlers->on_close(*error_);
    return;
  }
  Random& random = world_.get_random("simulated_socket");
  size_t size = received_.size();
  if (random.draw_chance(network_.get_options().split_probability)) {
    // Short prefixes are preferred, because they end inside a header.
    size = 1 + random.draw_below(random.draw_chance(0.5) ? std::min<size_t>(size, 32) : size);
  }
  if (const auto peer = peer_.lock()) {
    peer->unconsumed_bytes_ -= size;
    peer->schedule_transmission();
  }
  handlers->on_data(remove_prefix(received_, size));
  schedule_delivery(1us);
}

}  // namespace steadydisk
