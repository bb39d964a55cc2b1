#pragma once

#include "cluster/cluster_layout.h"

namespace steadydisk {

// If the cluster uses TLS, creates its authority and each credential that is missing or has
// expired.
Result<> prepare_credentials(const ClusterLayout& layout);

// Only for a new cluster: a lost key file must not be replaced by another. It keeps an existing
// one.
Result<> prepare_key_file(const ClusterLayout& layout);

}  // namespace steadydisk
