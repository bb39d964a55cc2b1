#include "bench/report/statistics.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace steadydisk::bench {
namespace {

std::span<const Sample> select_samples(std::span<const Sample> samples, Interval interval) {
  const auto first = std::ranges::lower_bound(samples, interval.start, {}, &Sample::intended_time);
  return {first,
          std::ranges::lower_bound(first, samples.end(), interval.end, {}, &Sample::intended_time)};
}

Distribution summarize_latencies(std::span<const Sample> samples, DiskRange disks,
                                 Operation operation) {
  std::vector<float> latencies;
  for (const Sample& sample : samples) {
    if (sample.operation == operation && disks.contains(sample.disk_index)) {
      latencies.push_back(sample.latency_ms);
    }
  }
  return compute_distribution(std::move(latencies));
}

}  // namespace

Distribution compute_distribution(std::vector<float> values) {
  if (values.empty()) {
    return {};
  }
  const auto select_quantile = [&](size_t basis_points) {
    const auto position = values.begin() + ((values.size() * basis_points + 9999) / 10000 - 1);
    std::ranges::nth_element(values, position);
    return *position;
  };
  return {.count = values.size(),
          .mean = std::accumulate(values.begin(), values.end(), 0.0) / values.size(),
          .p50 = select_quantile(5000),
          .p99 = select_quantile(9900),
          .p999 = select_quantile(9990),
          .p9999 = select_quantile(9999),
          .maximum = std::ranges::max(values)};
}

PhaseSummary summarize_phase(std::string name, std::span<const Sample> samples, Interval interval,
                             DiskRange disks) {
  samples = select_samples(samples, interval);
  PhaseSummary summary{.name = std::move(name),
                       .interval = interval,
                       .writes = summarize_latencies(samples, disks, Operation::kWrite),
                       .reads = summarize_latencies(samples, disks, Operation::kRead),
                       .commits = summarize_latencies(samples, disks, Operation::kCommit)};
  uint64_t late_read_count = 0;
  std::vector<float> send_lags;
  std::vector<std::vector<float>> disk_latencies(disks.count);
  std::set<std::pair<uint32_t, int64_t>> late_disk_seconds;
  // A remainder of under half a second belongs to the last second.
  const int64_t second_count = std::max(1L, std::lround(interval.get_seconds()));
  std::vector<std::vector<float>> second_latencies(second_count);
  for (const Sample& sample : samples) {
    if (!disks.contains(sample.disk_index)) {
      continue;
    }
    send_lags.push_back(sample.send_lag_ms);
    if (sample.operation == Operation::kRead) {
      summary.read_bytes += sample.size_bytes;
      late_read_count += sample.latency_ms > kLateWriteMilliseconds ? 1 : 0;
    } else if (sample.operation == Operation::kWrite) {
      summary.written_bytes += sample.size_bytes;
      disk_latencies[sample.disk_index - disks.first_index].push_back(sample.latency_ms);
      const int64_t second =
          std::min((sample.intended_time - interval.start) / 1s, second_count - 1);
      second_latencies[second].push_back(sample.latency_ms);
      if (sample.latency_ms > kLateWriteMilliseconds) {
        ++summary.late_write_count;
        late_disk_seconds.emplace(sample.disk_index, second);
      }
    }
  }
  summary.send_lag = compute_distribution(std::move(send_lags));
  summary.iops = (summary.writes.count + summary.reads.count) / interval.get_seconds();
  if (summary.writes.count > 0) {
    summary.late_disk_seconds_percent =
        100.0 * late_disk_seconds.size() / static_cast<double>(disks.count * second_count);
    summary.late_writes_per_million = 1e6 * summary.late_write_count / summary.writes.count;
  }
  if (summary.reads.count > 0) {
    summary.late_reads_per_million = 1e6 * late_read_count / summary.reads.count;
  }
  for (std::vector<float>& latencies : second_latencies) {
    summary.worst_second_write_p99 =
        std::fmax(summary.worst_second_write_p99, compute_distribution(std::move(latencies)).p99);
  }
  for (uint32_t index = 0; index < disks.count; ++index) {
    const Distribution writes = compute_distribution(std::move(disk_latencies[index]));
    if (summary.worst_disk_writes.count == 0 || writes.p99 > summary.worst_disk_writes.p99) {
      summary.worst_disk_index = disks.first_index + index;
      summary.worst_disk_writes = writes;
    }
  }
  return summary;
}

PhaseSummary summarize_intervals(std::string name, std::span<const Sample> samples,
                                 std::span<const Interval> intervals, DiskRange disks) {
  std::vector<Sample> joined_samples;
  Interval joined{intervals.front().start, intervals.front().start};
  for (const Interval& interval : intervals) {
    for (const Sample& sample : select_samples(samples, interval)) {
      joined_samples.emplace_back(sample).intended_time -= interval.start - joined.end;
    }
    joined.end += interval.end - interval.start;
  }
  return summarize_phase(std::move(name), joined_samples, joined, disks);
}

uint64_t sum_written_bytes(std::span<const Sample> samples, Interval interval) {
  uint64_t written_bytes = 0;
  for (const Sample& sample : select_samples(samples, interval)) {
    written_bytes += sample.operation == Operation::kWrite ? sample.size_bytes : 0;
  }
  return written_bytes;
}

std::vector<TimelinePoint> compute_timeline(std::span<const Sample> samples, DiskRange disks) {
  std::vector<TimelinePoint> timeline;
  if (samples.empty()) {
    return timeline;
  }
  const Interval interval{samples.front().intended_time, samples.back().intended_time};
  const Duration width = std::max<Duration>(100ms, (interval.end - interval.start) / 200);
  for (Instant time = interval.start; time <= interval.end; time += width) {
    const auto bucket = select_samples(samples, {time, time + width});
    timeline.push_back({time, summarize_latencies(bucket, disks, Operation::kWrite),
                        summarize_latencies(bucket, disks, Operation::kRead)});
  }
  return timeline;
}

}  // namespace steadydisk::bench
