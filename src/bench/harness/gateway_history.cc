#include "bench/harness/gateway_history.h"

#include <algorithm>

namespace steadydisk::bench {
namespace {

// The counts that have grown since `first`.
template <typename Counts>
Counts subtract_counts(const Counts& last, Counts first) {
  Counts increases;
  for (const auto& [key, count] : last) {
    if (count > first[key]) {
      increases[key] = count - first[key];
    }
  }
  return increases;
}

StageSummary summarize_buckets(std::string stage,
                               const absl::btree_map<uint64_t, uint64_t>& buckets) {
  StageSummary summary{.stage = std::move(stage)};
  for (const auto& [bound_us, count] : buckets) {
    summary.count += count;
  }
  uint64_t lower_count = 0;
  for (const auto& [bound_us, count] : buckets) {
    for (const auto& [quantile, value] :
         {std::pair{0.5, &summary.p50}, {0.99, &summary.p99}, {0.999, &summary.p999}}) {
      if (lower_count < quantile * summary.count) {
        *value = bound_us / 1e3;
      }
    }
    lower_count += count;
  }
  return summary;
}

}  // namespace

void GatewayHistory::record_status(Instant time, const proto::ClusterStatus& status) {
  Totals& totals = totals_.emplace_back(Totals{.time = time});
  for (const proto::GatewayInfo& gateway : status.gateways()) {
    for (const proto::LatencySummary& latency : gateway.statistics().latencies()) {
      for (int index = 0; index < latency.bucket_counts_size(); ++index) {
        totals.buckets_by_stage[latency.stage()][latency.bucket_bounds_us(index)] +=
            latency.bucket_counts(index);
      }
    }
    for (const proto::LateWriteCount& late : gateway.statistics().late_write_counts()) {
      totals.late_write_counts[late.cause()] += late.count();
    }
  }
}

GatewayHistory::Totals GatewayHistory::find_totals(Instant time) const {
  const auto next = std::ranges::upper_bound(totals_, time, {}, &Totals::time);
  return next == totals_.begin() ? Totals{} : *std::prev(next);
}

void GatewayHistory::describe_phase(PhaseSummary& phase) const {
  Totals first = find_totals(phase.interval.start);
  const Totals last = find_totals(phase.interval.end);
  for (const auto& [stage, buckets] : last.buckets_by_stage) {
    if (const auto increases = subtract_counts(buckets, first.buckets_by_stage[stage]);
        !increases.empty()) {
      phase.stages.push_back(summarize_buckets(stage, increases));
    }
  }
  const auto counts = subtract_counts(last.late_write_counts, first.late_write_counts);
  phase.late_write_counts = {counts.begin(), counts.end()};
}

}  // namespace steadydisk::bench
