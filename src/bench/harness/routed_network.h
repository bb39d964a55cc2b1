#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/harness/network_namespace.h"
#include "cluster/cluster_options.h"

namespace steadydisk::bench {

// An established TCP connection between two hosts. The client is the end that connected.
struct TcpConnection {
  std::string client_host;
  std::string server_host;
  uint16_t server_port = 0;
  uint16_t client_port = 0;

  auto operator<=>(const TcpConnection&) const = default;
};

// Of all hosts, since the latest set_loss().
struct PacketCounts {
  uint64_t total_count = 0;
  uint64_t lost_count = 0;
  uint64_t oversized_count = 0;  // Above the MTU. Its loss would stand for several packets.
};

// A network namespace for each host, joined by a router. Hosts send with segmentation offload, as
// real ones do. The router splits those packets at an MTU of 1500, before any can be lost.
// Every method blocks, and any thread may call it.
class RoutedNetwork {
 public:
  static constexpr const char* kControlHost = "control";

  // Also creates kControlHost, and moves the calling thread there for good. An unset
  // `congestion_control` keeps the kernel's default. An error names what the machine lacks.
  static Result<RoutedNetwork> create_network(std::vector<std::string> host_names,
                                              const std::optional<std::string>& congestion_control);

  // Each host runs the process of its name, and kControlHost all others.
  ClusterHosts get_cluster_hosts() const;
  std::vector<std::string> list_hosts() const;
  Result<std::string> get_congestion_control() const;

  // Each host drops a TCP packet from another with `probability`. The sender sees no error.
  Result<> set_loss(double probability) const;
  Result<PacketCounts> count_packets() const;
  // Sorted.
  Result<std::vector<TcpConnection>> list_connections(const std::string& client_host) const;
  // Drops all further packets of `connections`, in both directions.
  Result<> add_black_holes(const std::vector<TcpConnection>& connections) const;

 private:
  struct Host {
    std::string address;
    NetworkNamespace network_namespace;
  };

  explicit RoutedNetwork(NetworkNamespace router) : router_(std::move(router)) {}

  Result<> add_host(const std::string& name, const std::optional<std::string>& congestion_control);

  NetworkNamespace router_;
  std::map<std::string, Host> hosts_;
};

}  // namespace steadydisk::bench
