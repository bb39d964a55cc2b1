#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_options.h"
#include "config/client_config.h"

namespace steadydisk {

// In the order in which a cluster lists its processes.
enum class ProcessRole : uint8_t { kEtcd, kManager, kNode, kGateway, kWorker };

struct ProcessId {
  ProcessRole role;
  uint32_t index = 0;

  std::string get_role_name() const;
  std::string get_name() const { return fmt::format("{}-{}", get_role_name(), index); }
};

// The contents of cluster.json: everything about a local cluster that persists across restarts.
struct ClusterManifest {
  uint32_t version = 1;
  // A random address in 127.0.0.0/8. With a host of its own, a cluster cannot lose its ports to
  // another cluster while it is down.
  std::string host;
  uint16_t first_port = 0;
  uint32_t node_count = 6;
  uint32_t nodes_per_host = 1;
  uint32_t shard_count = 1;
  uint32_t rack_count = 0;
  uint32_t gateway_count = 1;
  uint32_t manager_count = 1;
  uint32_t worker_count = 1;
  uint64_t capacity_bytes = uint64_t{2} << 30;
  std::string device_profile = "none";
  bool has_tls = false;
  bool is_encrypted = false;
  SettingOverrides node_settings;
  SettingOverrides gateway_settings;
  SettingOverrides manager_settings;
};

// The names, addresses and files of a local cluster.
class ClusterLayout {
 public:
  // `directory` must be absolute. These two write nothing.
  static Result<ClusterLayout> create_layout(const std::filesystem::path& directory,
                                             const ClusterOptions& options);
  // Fails with kNotFound if there is no manifest, and if `options` contradicts it.
  // An earlier release's cluster has no worker, until it is loaded with `is_starting` and saved.
  static Result<ClusterLayout> load_layout(const std::filesystem::path& directory,
                                           const ClusterOptions& options = {},
                                           bool is_starting = false);
  Result<> save_manifest() const;

  const std::string& get_program_path() const { return program_path_; }
  const ClusterManifest& get_manifest() const { return manifest_; }
  std::vector<ProcessId> list_process_ids() const;
  Result<ProcessId> find_process(const std::string& name) const;

  // The namespace's path is empty for a process in the caller's.
  ClusterHosts::Host get_host(ProcessId id) const;
  // As in class Network. A gateway's address is its NBD socket. A worker has none.
  std::string get_address(ProcessId id) const;
  std::string get_etcd_peer_address() const;
  ClientConfig get_client_config() const;

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_manifest_path() const { return directory_ / "cluster.json"; }
  std::filesystem::path get_client_config_path() const { return directory_ / "client.toml"; }
  // `name` is a process's, "admin" or "ca". Empty without TLS.
  std::filesystem::path get_tls_directory(const std::string& name) const;
  std::filesystem::path get_key_directory() const { return directory_ / "keys"; }
  std::filesystem::path get_data_directory(ProcessId id) const;
  std::filesystem::path get_config_path(ProcessId id) const;
  std::filesystem::path get_log_path(ProcessId id) const;
  std::filesystem::path get_pid_path(ProcessId id) const;
  // The cluster's directory, or one in /tmp if that is too long for a Unix socket's path.
  std::filesystem::path get_socket_directory() const;
  // The parent of each get_vhost_user_directory(), which leaves room for a name and a token.
  std::filesystem::path get_vhost_user_root() const;
  std::filesystem::path get_vhost_user_directory(ProcessId id) const;
  std::filesystem::path get_nbd_socket_path(ProcessId id) const;

 private:
  std::filesystem::path select_socket_directory(size_t relative_path_bytes) const;
  ClusterLayout(std::filesystem::path directory, ClusterManifest manifest)
      : directory_(std::move(directory)), manifest_(std::move(manifest)) {}

  std::string format_address(uint32_t port_offset, ProcessId id = {}) const;
  Result<> choose_addresses();

  std::filesystem::path directory_;
  ClusterManifest manifest_;
  std::string program_path_;
  std::optional<ClusterHosts> hosts_;
};

}  // namespace steadydisk
