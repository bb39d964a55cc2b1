#pragma once

#include <cstdint>

#include "control/admin.pb.h"

namespace steadydisk {

// Adds a cause for each risk that the groups' health does not show, judging by the processes that
// `status` lists. Returns true if one of them is a loss of redundancy, and not only a warning.
// `reserved_metadata_bytes` is what a rebuild must leave free, besides the reported metadata.
bool add_risk_causes(proto::ClusterStatus& status, int64_t unix_seconds,
                     uint64_t reserved_metadata_bytes = 0);

}  // namespace steadydisk
