#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster_layout.h"

namespace steadydisk {

std::string read_log_tail(const std::filesystem::path& path);

// Both fail, with the end of its log, as soon as a process that they wait for has exited.

// Waits until each process of `ids` accepts connections.
Result<> wait_until_listening(const ClusterLayout& layout, const std::vector<ProcessId>& ids);

// Waits until every node and gateway is up, every group has a quorum, and every attached volume is
// exported.
// With `was_stopped`, no process ran before, and a cluster that was copied whole is confirmed.
Result<> wait_until_serving(const ClusterLayout& layout, bool was_stopped = false);

}  // namespace steadydisk
