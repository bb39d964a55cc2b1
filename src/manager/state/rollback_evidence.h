#pragma once

#include <optional>
#include <string>

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Describes something in `message` that only a newer catalog can have issued, if there is any. That
// happens after etcd has been restored from a backup.
std::optional<std::string> find_rollback_evidence(ClusterState& state,
                                                  const proto::ToManager& message);

}  // namespace steadydisk
