#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/network.h"
#include "simio/simulated_world.h"

namespace steadydisk {

class SimulatedProcess;
class SimulatedSocket;

// The links between all processes of a world. A host is named by its SimulatedProcess. A listener
// is reached by exactly the address that Listener::get_address() returns.
class SimulatedNetwork {
 public:
  struct Options {
    LatencyModel latency{50us, 150us};  // One way.
    // The chance that a receiver gets only a prefix of the available bytes in one call.
    double split_probability = 0.1;
    // How far a sender may be ahead of its receiver before get_queued_bytes() grows.
    size_t window_bytes = 256 << 10;
    // The chance that a packet is lost. As with TCP, later data on its connection causes a
    // retransmission. Otherwise the stream waits for kRetransmissionTimeout.
    double loss_probability = 0;
    // Among the losses, those that later data does not repair, as when the window is full.
    double stall_probability = 0.1;
  };

  // Linux's defaults, for data and for a connection attempt.
  static constexpr Duration kRetransmissionTimeout = 200ms;
  static constexpr Duration kConnectRetransmissionTimeout = 1s;

  explicit SimulatedNetwork(SimulatedWorld& world) : world_(world) {}

  Options& get_options() { return options_; }

  // Adds `delay` to all data that `host` sends.
  void set_host_delay(const std::string& host, Duration delay) { host_delays_[host] = delay; }
  // Holds back everything that host `source` sends to host `destination`, including connection
  // attempts and closes. As with TCP, the stream continues without loss once it is unblocked.
  void set_link_blocked(const std::string& source, const std::string& destination, bool is_blocked);
  // Blocks or unblocks both directions.
  void set_partitioned(const std::string& host, const std::string& other_host, bool is_partitioned);
  // Holds back, in both directions, the connections that `host` accepts. Those that it opens work.
  void set_ports_blocked(const std::string& host, bool is_blocked);
  bool are_ports_blocked(const std::string& host) const {
    return port_blocked_hosts_.contains(host);
  }
  // The same for the connections that host `client` opens to host `server`.
  void set_connections_blocked(const std::string& client, const std::string& server,
                               bool is_blocked);
  bool are_connections_blocked(const std::string& client, const std::string& server) const {
    return are_ports_blocked(server) ||
           (!blocked_connections_.empty() && blocked_connections_.contains({client, server}));
  }
  // Holds back, until it is healed, each present connection that host `client` has opened to
  // host `server`, with `probability`. An empty name stands for any host. New connections work.
  void black_hole_connections(const std::string& client, const std::string& server,
                              double probability = 1);
  void heal_black_holes();
  void heal_partitions();
  // The number of connections that have been opened.
  uint64_t get_connect_count() const { return connect_count_; }
  // Breaks the connections of `host`, with `other_host` or by default with anyone. Bytes in
  // flight are lost, and both ends get on_close.
  void reset_connections(const std::string& host, const std::string& other_host = "");

  // The rest is for SimulatedProcess and SimulatedSocket.
  std::unique_ptr<Connection> connect(SimulatedProcess& process, const std::string& address);
  Result<std::unique_ptr<Listener>> listen(SimulatedProcess& process, std::string address,
                                           Callback<std::unique_ptr<Connection>> on_accept);
  void close_sockets(SimulatedProcess& process, bool is_power_loss);
  void power_on_host(const std::string& host);
  bool is_reachable(const std::string& source, const std::string& destination) const;
  Duration get_host_delay(const std::string& host) const {
    const auto delay = host_delays_.find(host);
    return delay != host_delays_.end() ? delay->second : Duration::zero();
  }
  SimulatedWorld& get_world() { return world_; }

 private:
  class SimulatedListener;
  struct Binding {
    SimulatedProcess* process;
    Callback<std::unique_ptr<Connection>> on_accept;
  };

  std::shared_ptr<SimulatedSocket> create_socket(SimulatedProcess& process);
  void complete_handshake(const std::shared_ptr<SimulatedSocket>& client,
                          const std::string& address);
  void resume_transmission();

  SimulatedWorld& world_;
  Options options_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::pair<std::string, std::string>> blocked_connections_;
  std::map<std::string, Duration> host_delays_;
  std::set<std::string> powered_off_hosts_;
  std::set<std::string> port_blocked_hosts_;
  std::map<std::string, std::shared_ptr<Binding>> bindings_;
  std::map<std::string, std::string> hosts_by_address_;  // Also of closed listeners.
  std::vector<std::shared_ptr<SimulatedSocket>> sockets_;
  std::vector<Callback<>> blocked_handshakes_;
  size_t sweep_socket_count_ = 0;  // At this size, the finished ones are removed from `sockets_`.
  uint64_t connect_count_ = 0;
  int next_port_ = 40000;
};

}  // namespace steadydisk
