#pragma once

#include "control/control.pb.h"
#include "health/health_estimator.h"

namespace steadydisk {

// A report covers the nodes that were sampled within this time, and counts for as long again.
inline constexpr Duration kHealthReportLifetime = 3s;
inline constexpr Duration kHealthNoticeLifetime = 10 * kHealthReportLifetime;
// Bounds a report's size, and the manager's work for one observer.
inline constexpr int kMaxReportedSlowNodes = 64;

// Takes one bit for each healthy node and about 10 bytes for each slow one.
proto::HealthReport make_health_report(const HealthEstimator& estimator, Instant now);
bool is_reported_healthy(const proto::HealthReport& report, NodeId node_id);

}  // namespace steadydisk
