#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_options.h"

namespace steadydisk::bench {

struct BenchOptions {
  // In (0, 1]. Load and sizes shrink in proportion, and durations by its square root.
  double scale = 1;
  // The parent of the cluster's temporary directory. By default the scenario decides.
  std::optional<std::filesystem::path> directory;
  // Receives the daemons' logs before the cluster is deleted.
  std::optional<std::filesystem::path> log_directory;
  uint64_t seed = 1;
  std::optional<uint32_t> thread_count;             // Of the load generator.
  std::optional<uint32_t> shard_count;              // Of each node, in the dense scenario.
  std::optional<uint32_t> night_count;              // Of snapshots, in the control-plane scenario.
  std::map<std::string, std::string> peer_drivers;  // By peer name, in the speed scenario.
  double load_factor = 1;                  // Multiplies the request rate, in the storm scenario.
  std::optional<double> loss_probability;  // Replaces all faults of the rough scenario.
  std::optional<std::string> congestion_control;  // Of TCP, in the rough scenario.
  bool has_tls = true;
  bool is_encrypted = false;
  bool uses_vhost_user = false;  // Snapshots always use NBD.
  // Whether to run the separate clusters that some targets compare with.
  bool has_baselines = true;
  bool pins_daemons = true;                  // See DaemonPinning.
  std::vector<std::string> gray_conditions;  // By name. Empty selects all.
  bool is_victim_slow = false;
  bool pauses_second_node = false;
  bool has_second_failure = false;
  bool has_three_racks = false;             // In the control-plane scenario.
  bool has_overloaded_hosts = false;        // Likewise.
  std::optional<uint32_t> disks_per_host;   // Likewise.
  double reference_peak_iops = 0;           // Of another build, in the overload scenario.
  std::optional<std::string> program_path;  // See ClusterOptions.
  SettingOverrides node_settings;
  SettingOverrides gateway_settings;
  SettingOverrides manager_settings;
};

}  // namespace steadydisk::bench
