#pragma once

#include "cluster/cluster_layout.h"

namespace steadydisk {

// If the cluster uses TLS, creates its authority and each credential that is missing or has
// expired.
Result<> prepare_credentials(const ClusterLayout& layout);

}  // namespace steadydisk
