#include "manager/registry/health_quorum.h"

#include <algorithm>
#include <array>

namespace steadydisk {
namespace {

constexpr Duration kErraticClusterWindow = 2 * kHealthNoticeLifetime;

struct Tally {
  std::vector<const proto::HealthReport::SlowNode*> entries;
  const proto::HealthReport* last_report = nullptr;  // A report counts once for each node.
};

// A node reports on its own device and CPU. A newer release may send an unknown cause.
bool is_network_cause(uint32_t cause) {
  return cause >= static_cast<uint32_t>(SlowCause::kNetworkDelay) &&
         cause < static_cast<uint32_t>(SlowCause::kCount);
}

// The most frequent cause, and the median delay of the entries that name it.
HealthVerdict summarize_entries(std::vector<const proto::HealthReport::SlowNode*>& entries) {
  std::array<size_t, static_cast<size_t>(SlowCause::kCount)> counts{};
  for (const auto* entry : entries) {
    ++counts[entry->cause()];
  }
  const auto cause = static_cast<uint32_t>(std::ranges::max_element(counts) - counts.begin());
  std::erase_if(entries, [&](const auto* entry) { return entry->cause() != cause; });
  const auto median = entries.begin() + std::ssize(entries) / 2;
  std::ranges::nth_element(entries, median, {}, &proto::HealthReport::SlowNode::delay_us);
  return {static_cast<SlowCause>(cause), std::chrono::microseconds((*median)->delay_us())};
}

}  // namespace

std::map<NodeId, HealthVerdict> combine_reports(
    const std::vector<const proto::HealthReport*>& reports) {
  std::map<NodeId, Tally> tallies;
  for (const proto::HealthReport* report : reports) {
    for (int index = 0; index < std::min(report->slow_nodes_size(), kMaxReportedSlowNodes);
         ++index) {
      const proto::HealthReport::SlowNode& entry = report->slow_nodes(index);
      if (!is_network_cause(entry.cause())) {
        continue;
      }
      if (Tally& tally = tallies[entry.node_id()];
          std::exchange(tally.last_report, report) != report) {
        tally.entries.push_back(&entry);
      }
    }
  }
  std::map<NodeId, HealthVerdict> verdicts;
  for (auto& [node_id, tally] : tallies) {
    const auto is_healthy = [id = node_id](const proto::HealthReport* report) {
      return is_reported_healthy(*report, id);
    };
    const auto slow_count = std::ssize(tally.entries);
    const bool has_quorum =
        slow_count >= 2 && slow_count > std::ranges::count_if(reports, is_healthy);
    verdicts[node_id] = has_quorum ? summarize_entries(tally.entries) : HealthVerdict();
  }
  return verdicts;
}

void ErraticClusterFilter::remove_common_verdicts(std::map<NodeId, HealthVerdict>& verdicts,
                                                  size_t node_count, Instant now) {
  for (const auto& [node_id, verdict] : verdicts) {
    if (verdict.cause == SlowCause::kPacketLoss) {
      recent_verdicts_[node_id] = {now, verdict.delay};
    }
  }
  std::erase_if(recent_verdicts_,
                [&](const auto& entry) { return now - entry.second.time > kErraticClusterWindow; });
  if (recent_verdicts_.size() <= 1 + node_count / kNodesPerSlowNode) {
    return;
  }
  std::vector<Duration> delays;
  delays.reserve(recent_verdicts_.size());
  for (const auto& [node_id, verdict] : recent_verdicts_) {
    delays.push_back(verdict.delay);
  }
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  for (auto& [node_id, verdict] : verdicts) {
    // A delay of a whole kSlowPeriod, such as a retransmission timeout, is never noise.
    if (verdict.cause == SlowCause::kPacketLoss &&
        verdict.delay <= std::min(kOutlierRatio * *median, kSlowPeriod)) {
      verdict = {};
    }
  }
}

}  // namespace steadydisk
