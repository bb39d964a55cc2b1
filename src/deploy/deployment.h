#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// A deployment directory holds a cluster's certificate authority, an administrator's client.toml,
// and in hosts/HOST the contents of each host's /etc/steadydisk. Every function blocks.
namespace steadydisk {

struct ControlHost {
  std::string host;
  std::string address;  // A host name or IP address.
};

struct NodeDescription {
  std::string name;
  std::string host;
  std::string rack;
  std::string address;
  uint16_t port = 7101;
  std::string device;
};

struct GatewayDescription {
  std::string name;
  std::string host;
  std::string address;  // Empty serves no NBD over TCP.
};

// A stateless daemon that is a client of the managers. A host has at most one of each kind.
struct FrontendDescription {
  enum class Kind : uint8_t { kApi, kExporter };

  Kind kind = Kind::kApi;
  std::string host;
  std::string address;
};

// What an operator must do on one host.
struct HostSetup {
  std::string host;
  std::filesystem::path directory;
  std::vector<std::string> units;  // For systemd.
};

// Each control host runs one etcd member and one manager. Fails if `directory` holds anything.
Result<std::vector<HostSetup>> create_deployment(const std::filesystem::path& directory,
                                                 const std::vector<ControlHost>& control_hosts,
                                                 bool is_encrypted = false);

// Where each control host's key files are, or would be. Empty if `directory` is no deployment.
std::vector<std::filesystem::path> list_key_directories(const std::filesystem::path& directory);

// These fail if the deployment has that name already.
// `nodes` are on one host. Each node of that host, also an earlier one, gets its host_node_count.
Result<HostSetup> add_nodes(const std::filesystem::path& directory,
                            const std::vector<NodeDescription>& nodes);
Result<HostSetup> add_gateway(const std::filesystem::path& directory,
                              const GatewayDescription& gateway);
Result<HostSetup> add_frontend(const std::filesystem::path& directory,
                               const FrontendDescription& frontend);
Result<HostSetup> add_worker(const std::filesystem::path& directory, const std::string& host);

}  // namespace steadydisk
