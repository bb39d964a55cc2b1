#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace steadydisk {

// Keys of docs/reference/configuration.md, with each value spelled as on the command line:
// {{"scrub_interval", "60s"}, {"wait_for_all_copies", "true"}}.
using SettingOverrides = std::map<std::string, std::string>;

// Replaces loopback with network namespaces, which needs TLS. The caller connects them.
struct ClusterHosts {
  struct Host {
    std::string address;
    std::string namespace_path;
  };

  std::string default_address;                // In the caller's namespace.
  std::map<std::string, Host> process_hosts;  // By process name. Others use the default.
};

// The shape of a local cluster. When a cluster is resumed, an unset field keeps its value and a
// different value is an error.
struct ClusterOptions {
  std::optional<uint32_t> node_count;         // Default 6.
  std::optional<uint32_t> nodes_per_host;     // Default 1.
  std::optional<uint32_t> shard_count;        // Of each node. Default 1.
  std::optional<uint32_t> rack_count;         // Default 0, for no rack labels.
  std::optional<uint32_t> gateway_count;      // Default 1.
  std::optional<uint32_t> manager_count;      // Default 1.
  std::optional<uint32_t> worker_count;       // Default 1.
  std::optional<uint64_t> capacity_bytes;     // Of each node. Default 2 GiB.
  std::optional<std::string> device_profile;  // "none" (default), "nvme" or "fiora".
  std::optional<bool> has_tls;                // Default false.
  std::optional<bool> is_encrypted;           // Default false.
  SettingOverrides node_settings;
  SettingOverrides gateway_settings;
  SettingOverrides manager_settings;
  // Starts only etcd and the managers, for a caller that brings its own nodes. It is not saved.
  bool is_control_plane_only = false;
  // The binary of the daemons, by default this program's. It is not saved.
  std::optional<std::string> program_path;
  // Only for a new cluster. It is not saved.
  std::optional<ClusterHosts> hosts;
};

}  // namespace steadydisk
