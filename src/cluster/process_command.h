#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_layout.h"

namespace steadydisk {

// Writes the configuration file of a local cluster's process, and returns its command line.
Result<std::vector<std::string>> prepare_command(const ClusterLayout& layout, ProcessId id);

Result<> write_client_config(const ClusterLayout& layout);

}  // namespace steadydisk
