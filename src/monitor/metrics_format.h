#pragma once

#include <string>
#include <vector>

#include "control/admin.pb.h"

namespace steadydisk {

// Returns Prometheus's text format. `status` is null if no manager has answered.
// Without a status, the metrics cover only etcd's `alarmed_members`.
std::string format_metrics(const proto::ClusterStatus* status,
                           const std::vector<proto::EtcdMemberInfo>& alarmed_members);

}  // namespace steadydisk
