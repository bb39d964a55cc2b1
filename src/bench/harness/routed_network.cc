#include "bench/harness/routed_network.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <sstream>

namespace steadydisk::bench {
namespace {

// RFC 5737 reserves 192.0.2.0/24, and no namespace has a link to the machine's own network.
constexpr const char* kRouterAddress = "192.0.2.254";
constexpr uint32_t kMtuBytes = 1500;
constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr const char* kCongestionControlPath = "/proc/sys/net/ipv4/tcp_congestion_control";
constexpr const char* kRouterRules = R"(
table ip faults {
  set black_holes { type ipv4_addr . inet_service . ipv4_addr . inet_service; }
  chain forward {
    type filter hook forward priority 0;
    ip saddr . tcp sport . ip daddr . tcp dport @black_holes drop
  }
})";

Result<> run_script(const NetworkNamespace& network_namespace,
                    const std::vector<std::string>& command, const std::string& script) {
  return network_namespace.run_command(command, script).map([](const std::string& /*output*/) {});
}

Result<> run_ip(const NetworkNamespace& network_namespace, const std::string& script) {
  return run_script(network_namespace, {"ip", "-batch", "-"}, script);
}

Result<> run_nft(const NetworkNamespace& network_namespace, const std::string& script) {
  return run_script(network_namespace, {"nft", "-f", "-"}, script + "\n");
}

// As /proc/net/tcp prints it.
std::string encode_address(const std::string& address) {
  return fmt::format("{:08X}", inet_addr(address.c_str()));
}

uint16_t decode_port(const std::string& endpoint) {
  return std::stoi(endpoint.substr(endpoint.find(':') + 1), nullptr, 16);
}

}  // namespace

Result<RoutedNetwork> RoutedNetwork::create_network(
    std::vector<std::string> host_names, const std::optional<std::string>& congestion_control) {
  host_names.emplace_back(kControlHost);
  return NetworkNamespace::create_namespace()
      .and_then([&](NetworkNamespace router) {
        RoutedNetwork network(std::move(router));
        Result<> result =
            network.router_.write_kernel_file("/proc/sys/net/ipv4/ip_forward", "1").and_then([&] {
              return run_nft(network.router_, kRouterRules);
            });
        for (const std::string& name : host_names) {
          result = result.and_then([&] { return network.add_host(name, congestion_control); });
        }
        return result
            .and_then(
                [&] { return network.hosts_.at(kControlHost).network_namespace.enter_namespace(); })
            .map([&] { return std::move(network); });
      })
      .map_error([](Error error) {
        error.message +=
            "; this scenario needs root, the programs ip (iproute2), nft (nftables) and nsenter "
            "(util-linux) in PATH, and a kernel with veth and nf_tables";
        return error;
      });
}

Result<> RoutedNetwork::add_host(const std::string& name,
                                 const std::optional<std::string>& congestion_control) {
  return NetworkNamespace::create_namespace().and_then([&](NetworkNamespace created) {
    const std::string address = fmt::format("192.0.2.{}", hosts_.size() + 1);
    const NetworkNamespace& host =
        hosts_.emplace(name, Host{address, std::move(created)}).first->second.network_namespace;
    return run_ip(router_, fmt::format("link add {0} mtu {1} gso_max_segs 1 type veth "
                                       "peer name eth0 mtu {1} netns {2}\n"
                                       "link set {0} up\n"
                                       "address add {3} peer {4} dev {0}\n",
                                       name, kMtuBytes, host.get_path(), kRouterAddress, address))
        .and_then([&] {
          return run_ip(host, fmt::format("link set lo up\n"
                                          "link set eth0 up\n"
                                          "address add {0} peer {1} dev eth0\n"
                                          "route add 192.0.2.0/24 via {1}\n",
                                          address, kRouterAddress));
        })
        .and_then([&] {
          return congestion_control
                     ? host.write_kernel_file(kCongestionControlPath, *congestion_control)
                     : Result<>();
        });
  });
}

ClusterHosts RoutedNetwork::get_cluster_hosts() const {
  ClusterHosts hosts{.default_address = hosts_.at(kControlHost).address};
  for (const auto& [name, host] : hosts_) {
    hosts.process_hosts[name] = {host.address, host.network_namespace.get_path()};
  }
  return hosts;
}

std::vector<std::string> RoutedNetwork::list_hosts() const {
  std::vector<std::string> names;
  names.reserve(hosts_.size());
  for (const auto& [name, host] : hosts_) {
    names.push_back(name);
  }
  return names;
}

Result<std::string> RoutedNetwork::get_congestion_control() const {
  return hosts_.at(kControlHost)
      .network_namespace.read_kernel_file(kCongestionControlPath)
      .map([](const std::string& text) { return text.substr(0, text.find('\n')); });
}

Result<> RoutedNetwork::set_loss(double probability) const {
  const std::string rules = fmt::format(R"(flush ruleset
table ip faults {{
  counter total {{}}
  counter lost {{}}
  counter oversized {{}}
  chain input {{
    type filter hook input priority 0;
    iif lo accept
    meta length > {} counter name oversized
    counter name total numgen random mod 100000000 < {} counter name lost drop
  }}
}})",
                                        kMtuBytes, std::llround(probability * 1e8));
  Result<> result;
  for (const auto& entry : hosts_) {
    result = result.and_then([&] { return run_nft(entry.second.network_namespace, rules); });
  }
  return result;
}

Result<PacketCounts> RoutedNetwork::count_packets() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, host] : hosts_) {
    const auto output = host.network_namespace.run_command({"nft", "--json", "list", "counters"});
    if (!output) {
      return tl::unexpected(output.error());
    }
    try {
      const nlohmann::json listing = nlohmann::json::parse(*output);
      for (const nlohmann::json& object : listing.at("nftables")) {
        if (const auto counter = object.find("counter"); counter != object.end()) {
          counts[counter->at("name")] += counter->at("packets").get<uint64_t>();
        }
      }
    } catch (const nlohmann::json::exception& error) {
      return make_error(ErrorCode::kCorruption, "cannot parse nft's counters: {}", error.what());
    }
  }
  return PacketCounts{counts["total"], counts["lost"], counts["oversized"]};
}

Result<std::vector<TcpConnection>> RoutedNetwork::list_connections(
    const std::string& client_host) const {
  return hosts_.at(client_host)
      .network_namespace.read_kernel_file("/proc/thread-self/net/tcp")
      .map([&](const std::string& table) {
        std::vector<TcpConnection> connections;
        std::istringstream lines(table.substr(table.find('\n') + 1));
        for (std::string line; std::getline(lines, line);) {
          std::string slot;
          std::string local;
          std::string remote;
          int state = 0;
          std::istringstream(line) >> slot >> local >> remote >> std::hex >> state;
          const auto server = std::ranges::find_if(hosts_, [&](const auto& entry) {
            return remote.starts_with(encode_address(entry.second.address));
          });
          if (state == TCP_ESTABLISHED && decode_port(local) >= kFirstEphemeralPort &&
              server != hosts_.end() && server->first != client_host) {
            connections.push_back(
                {client_host, server->first, decode_port(remote), decode_port(local)});
          }
        }
        std::sort(connections.begin(), connections.end());
        return connections;
      });
}

Result<> RoutedNetwork::add_black_holes(const std::vector<TcpConnection>& connections) const {
  std::string script;
  for (const TcpConnection& connection : connections) {
    script += fmt::format(
        "add element ip faults black_holes {{ {0} . {1} . {2} . {3}, {2} . {3} . {0} . {1} }}\n",
        hosts_.at(connection.client_host).address, connection.client_port,
        hosts_.at(connection.server_host).address, connection.server_port);
  }
  return run_nft(router_, script);
}

}  // namespace steadydisk::bench
