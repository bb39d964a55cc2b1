#include "control/health_report.h"

#include "wire/microseconds.h"

namespace steadydisk {

proto::HealthReport make_health_report(const HealthEstimator& estimator, Instant now) {
  proto::HealthReport report;
  std::string& bitmap = *report.mutable_healthy_node_bitmap();
  for (const NodeEstimate& estimate : estimator.get_estimates()) {
    // An observer with few samples takes minutes to reverse a verdict, and abstains meanwhile.
    const std::optional<Instant> time =
        estimate.is_slow() ? estimate.late_delay_time : estimate.sample_time;
    if (!time || now - *time > kHealthReportLifetime) {
      continue;
    }
    if (!estimate.is_slow()) {
      const size_t byte_index = estimate.node_id / 8;
      bitmap.resize(std::max(bitmap.size(), byte_index + 1));
      bitmap[byte_index] = static_cast<char>(bitmap[byte_index] | 1 << estimate.node_id % 8);
    } else if (report.slow_nodes_size() < kMaxReportedSlowNodes) {
      proto::HealthReport::SlowNode& node = *report.add_slow_nodes();
      node.set_node_id(estimate.node_id);
      node.set_cause(static_cast<uint32_t>(estimate.signal.is_constantly_late()
                                               ? SlowCause::kNetworkDelay
                                               : SlowCause::kPacketLoss));
      node.set_delay_us(count_microseconds(estimate.late_delay));
    }
  }
  return report;
}

bool is_reported_healthy(const proto::HealthReport& report, NodeId node_id) {
  const std::string& bitmap = report.healthy_node_bitmap();
  return node_id / 8 < bitmap.size() && (bitmap[node_id / 8] >> node_id % 8 & 1) != 0;
}

}  // namespace steadydisk
