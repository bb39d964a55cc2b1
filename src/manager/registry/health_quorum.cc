#include "manager/registry/health_quorum.h"

#include <algorithm>
#include <array>

namespace steadydisk {
namespace {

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

}  // namespace steadydisk
