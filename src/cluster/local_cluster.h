#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_options.h"
#include "config/client_config.h"

namespace steadydisk {

class ClusterLayout;

struct ClusterProcess {
  std::string name;          // "node-0", "gateway-0", "manager-0" or "etcd-0".
  std::string role;          // "node", "gateway", "manager" or "etcd".
  std::optional<pid_t> pid;  // Unset unless the process exists. A paused process exists.
  std::optional<std::filesystem::path> data_directory;
  std::optional<std::filesystem::path> nbd_socket;
  std::optional<std::filesystem::path> vhost_user_directory;
  std::filesystem::path log_file;
};

// A cluster of real processes on loopback, etcd included, whose state is all in one directory.
// The daemons run the calling executable. They are detached and outlive this object: call
// stop_cluster(). Every method blocks, and any thread may call it.
class LocalCluster {
 public:
  // Creates the cluster, or starts the missing processes of the one in `directory`, and returns
  // once it serves I/O. On failure it stops every process that it started.
  static Result<LocalCluster> start_cluster(const std::filesystem::path& directory,
                                            const ClusterOptions& options);
  // Starts nothing. Fails with kNotFound if `directory` holds no cluster.
  static Result<LocalCluster> open_cluster(const std::filesystem::path& directory);

  ClientConfig get_client_config() const;
  std::filesystem::path get_client_config_path() const;
  // Empty without TLS.
  std::filesystem::path get_authority_directory() const;

  // Ordered by role (etcd, managers, nodes, gateways), then by index.
  std::vector<ClusterProcess> list_processes() const;

  // Starts `name` unless it is running, and returns once it listens.
  Result<> start_process(const std::string& name) const;
  // Has a new process take over the clients of the gateway `name`, and returns once it has.
  Result<> reload_gateway(const std::string& name) const;
  // Fails if `name` is not running. For SIGKILL it returns once the process has exited. A node
  // with a device profile hangs its device on SIGUSR1 and resumes it on SIGUSR2.
  Result<> signal_process(const std::string& name, int signal_number) const;
  // Ends every process, paused ones included, and keeps the data.
  Result<> stop_cluster() const;

 private:
  explicit LocalCluster(std::shared_ptr<const ClusterLayout> layout) : layout_(std::move(layout)) {}

  std::shared_ptr<const ClusterLayout> layout_;
};

}  // namespace steadydisk
