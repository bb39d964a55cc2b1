#pragma once

#include <string>

#include "control/admin.pb.h"

namespace steadydisk {

// Returns Prometheus's text format. `status` is null if no manager has answered.
std::string format_metrics(const proto::ClusterStatus* status);

}  // namespace steadydisk
