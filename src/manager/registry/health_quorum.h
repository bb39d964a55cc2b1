#pragma once

#include <map>
#include <vector>

#include "control/health_report.h"

namespace steadydisk {

struct HealthVerdict {
  SlowCause cause = SlowCause::kNone;
  Duration delay{};
};

// Combines the reports of independent observers about the nodes' networks. The result has each
// node that any of them finds slow. Its cause is kNone unless at least two do, and they outnumber
// those that have measured it to be healthy.
std::map<NodeId, HealthVerdict> combine_reports(
    const std::vector<const proto::HealthReport*>& reports);

// More than one slow node in this many, besides the first, suggests a common cause.
inline constexpr size_t kNodesPerSlowNode = 10;

}  // namespace steadydisk
