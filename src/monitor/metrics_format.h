#pragma once

#include <string>
#include <vector>

#include "control/admin.pb.h"

namespace steadydisk {

// Returns Prometheus's text format. `reply` answers GetStatus, and also has the volumes' counters.
// It is null if no manager has answered, and the metrics then cover only etcd's `alarmed_members`.
std::string format_metrics(const proto::AdminReply* reply,
                           const std::vector<proto::EtcdMemberInfo>& alarmed_members);

}  // namespace steadydisk
