#include "simio/simulated_network.h"

#include "simio/simulated_process.h"
#include "simio/simulated_socket.h"

namespace steadydisk {

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string address)
      : network_(network), address_(std::move(address)), binding_(network.bindings_[address_]) {}
  ~SimulatedListener() override {
    const auto entry = network_.bindings_.find(address_);
    if (entry != network_.bindings_.end() && entry->second == binding_.lock()) {
      network_.bindings_.erase(entry);
    }
  }

  std::string get_address() const override { return address_; }

 private:
  SimulatedNetwork& network_;
  std::string address_;
  std::weak_ptr<Binding> binding_;  // After a crash, the address may be bound again.
};

void SimulatedNetwork::set_link_blocked(const std::string& source, const std::string& destination,
                                        bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(source, destination);
  } else if (blocked_links_.erase({source, destination}) > 0) {
    resume_transmission();
  }
}

void SimulatedNetwork::set_partitioned(const std::string& host, const std::string& other_host,
                                       bool is_partitioned) {
  set_link_blocked(host, other_host, is_partitioned);
  set_link_blocked(other_host, host, is_partitioned);
}

void SimulatedNetwork::set_ports_blocked(const std::string& host, bool is_blocked) {
  if (is_blocked) {
    port_blocked_hosts_.insert(host);
  } else if (port_blocked_hosts_.erase(host) > 0) {
    resume_transmission();
  }
}

void SimulatedNetwork::set_connections_blocked(const std::string& client, const std::string& server,
                                               bool is_blocked) {
  if (is_blocked) {
    blocked_connections_.emplace(client, server);
  } else if (blocked_connections_.erase({client, server}) > 0) {
    resume_transmission();
  }
}

void SimulatedNetwork::black_hole_connections(const std::string& client, const std::string& server,
                                              double probability) {
  for (const auto& socket : sockets_) {
    if (socket->is_accepted() && (server.empty() || socket->get_host() == server) &&
        (client.empty() || socket->get_peer_host() == client) &&
        world_.get_random("simulated_network").draw_chance(probability)) {
      socket->set_black_hole(true);
    }
  }
}

void SimulatedNetwork::heal_black_holes() {
  for (const auto& socket : sockets_) {
    socket->set_black_hole(false);
  }
  resume_transmission();
}

void SimulatedNetwork::heal_partitions() {
  blocked_connections_.clear();
  port_blocked_hosts_.clear();
  blocked_links_.clear();
  heal_black_holes();
}

void SimulatedNetwork::reset_connections(const std::string& host, const std::string& other_host) {
  for (const auto& socket : sockets_) {
    if (socket->get_host() == host &&
        (other_host.empty() || socket->get_peer_host() == other_host)) {
      socket->reset_both_ends();
    }
  }
}

std::unique_ptr<Connection> SimulatedNetwork::connect(SimulatedProcess& process,
                                                      const std::string& address) {
  auto socket = create_socket(process);
  ++connect_count_;
  Random& random = world_.get_random("simulated_network");
  Duration delay = options_.latency.draw_latency(random);
  if (options_.loss_probability > 0 && random.draw_chance(2 * options_.loss_probability)) {
    delay += kConnectRetransmissionTimeout;
  }
  world_.schedule_event(delay, [this, socket, address] { complete_handshake(socket, address); });
  return socket->create_connection();
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(
    SimulatedProcess& process, std::string address,
    Callback<std::unique_ptr<Connection>> on_accept) {
  if (address.find(':') == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "listen: address={} has no port", address);
  }
  if (address.ends_with(":0")) {
    address.replace(address.size() - 1, 1, std::to_string(next_port_++));
  }
  if (bindings_.contains(address)) {
    return make_error(ErrorCode::kAlreadyExists, "listen: address={} is in use", address);
  }
  bindings_[address] = std::make_shared<Binding>(Binding{&process, std::move(on_accept)});
  hosts_by_address_[address] = process.get_name();
  return std::make_unique<SimulatedListener>(*this, std::move(address));
}

void SimulatedNetwork::close_sockets(SimulatedProcess& process, bool is_power_loss) {
  if (is_power_loss) {
    powered_off_hosts_.insert(process.get_name());
  }
  for (const auto& socket : std::vector(sockets_)) {
    if (socket->is_owned_by(process)) {
      socket->close(/*is_silent=*/is_power_loss);
    } else if (is_power_loss && socket->get_host() == process.get_name()) {
      socket->discard_bytes_in_flight();
    }
  }
  std::erase_if(bindings_, [&](const auto& entry) { return entry.second->process == &process; });
}

void SimulatedNetwork::power_on_host(const std::string& host) {
  if (powered_off_hosts_.erase(host) > 0) {
    resume_transmission();
  }
}

bool SimulatedNetwork::is_reachable(const std::string& source,
                                    const std::string& destination) const {
  return !powered_off_hosts_.contains(destination) &&
         (blocked_links_.empty() || !blocked_links_.contains({source, destination}));
}

std::shared_ptr<SimulatedSocket> SimulatedNetwork::create_socket(SimulatedProcess& process) {
  if (sockets_.size() >= sweep_socket_count_) {
    std::erase_if(sockets_, [](const auto& socket) { return socket->is_finished(); });
    sweep_socket_count_ = sockets_.size() + sockets_.size() / 256;
  }
  return sockets_.emplace_back(std::make_shared<SimulatedSocket>(*this, process));
}

void SimulatedNetwork::complete_handshake(const std::shared_ptr<SimulatedSocket>& client,
                                          const std::string& address) {
  if (client->is_closed()) {
    return;
  }
  const std::string& host = hosts_by_address_[address];
  if (are_connections_blocked(client->get_host(), host) ||
      !is_reachable(client->get_host(), host) || !is_reachable(host, client->get_host())) {
    blocked_handshakes_.emplace_back(
        [this, client, address] { complete_handshake(client, address); });
    return;
  }
  const auto entry = bindings_.find(address);
  if (entry == bindings_.end()) {
    client->fail({ErrorCode::kUnavailable, fmt::format("connect to {}: refused", address)});
    return;
  }
  SimulatedProcess& process = *entry->second->process;
  auto server = create_socket(process);
  SimulatedSocket::join_sockets(client, server);
  process.post_completion([server, weak_binding = std::weak_ptr(entry->second)] {
    auto connection = server->create_connection();
    if (const auto binding = weak_binding.lock()) {
      binding->on_accept(std::move(connection));
    }
  });
}

void SimulatedNetwork::resume_transmission() {
  for (const auto& socket : sockets_) {
    socket->retransmit();
  }
  for (Callback<>& handshake : std::exchange(blocked_handshakes_, {})) {
    world_.schedule_event(options_.latency.draw_latency(world_.get_random("simulated_network")),
                          std::move(handshake));
  }
}

}  // namespace steadydisk
