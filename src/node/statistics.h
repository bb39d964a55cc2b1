#pragma once

#include "control/admin.pb.h"
#include "replication/member/node_context.h"

namespace steadydisk {

proto::NodeStatistics collect_statistics(const NodeContext& context);

}  // namespace steadydisk
