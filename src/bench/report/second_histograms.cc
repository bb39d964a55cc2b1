#include "bench/report/second_histograms.h"

#include <cmath>
#include <map>

namespace steadydisk::bench {
namespace {

constexpr double kBucketRatio = 1.03;

// From a bucket's upper bound in microseconds to its count.
using Histogram = std::map<uint64_t, uint64_t>;

uint64_t get_upper_bound_us(const Sample& sample) {
  const double latency_us = std::max(1.0, sample.latency_ms * 1e3);
  return std::ceil(
      std::pow(kBucketRatio, std::ceil(std::log(latency_us) / std::log(kBucketRatio))));
}

}  // namespace

nlohmann::ordered_json encode_second_histograms(const Report& report,
                                                std::span<const Sample> samples, Interval interval,
                                                DiskRange disks) {
  const Duration unix_offset =
      report.start_wall_time.time_since_epoch() - report.start_time.time_since_epoch();
  std::map<std::chrono::seconds, uint64_t> completed_counts;
  for (const Sample& sample : samples) {
    const Instant end_time = sample.intended_time + from_seconds(sample.latency_ms / 1e3);
    ++completed_counts[std::chrono::floor<std::chrono::seconds>(end_time.time_since_epoch() +
                                                                unix_offset)];
  }
  auto seconds = nlohmann::ordered_json::array();
  auto unix_time =
      std::chrono::ceil<std::chrono::seconds>(interval.start.time_since_epoch() + unix_offset);
  for (; Instant(unix_time + 1s - unix_offset) <= interval.end; ++unix_time) {
    const Instant start_time(unix_time - unix_offset);
    Histogram writes;
    Histogram reads;
    for (auto sample = std::ranges::lower_bound(samples, start_time, {}, &Sample::intended_time);
         sample != samples.end() && sample->intended_time < start_time + 1s; ++sample) {
      ++(sample->operation == Operation::kWrite ? writes : reads)[get_upper_bound_us(*sample)];
    }
    const double late_percent = summarize_phase("", samples, {start_time, start_time + 1s}, disks)
                                    .late_disk_seconds_percent;
    seconds.push_back(
        {{"unix_seconds", unix_time.count()},
         {"late_disk_count", writes.empty() ? 0 : std::lround(late_percent * disks.count / 100)},
         {"completed_count", completed_counts[unix_time]},
         {"write", writes},
         {"read", reads}});
  }
  return seconds;
}

}  // namespace steadydisk::bench
