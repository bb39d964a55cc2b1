#pragma once

#include <limits>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "bench/load/recording.h"

namespace steadydisk::bench {

// Stands for a figure that could not be measured. It propagates, and meets no target.
inline constexpr double kNotMeasured = std::numeric_limits<double>::quiet_NaN();

// Above this, stalls of the virtual processors set the p99. See journal/stolen-time.md.
inline constexpr double kMaxStolenCores = 0.1;

// Exact nearest-rank quantiles, in milliseconds.
struct Distribution {
  uint64_t count = 0;
  double mean = kNotMeasured;
  double p50 = kNotMeasured;
  double p99 = kNotMeasured;
  double p999 = kNotMeasured;
  double p9999 = kNotMeasured;
  double maximum = kNotMeasured;
};

// One of the gateways' histograms. The quantiles are in milliseconds, and up to 25% too high.
struct StageSummary {
  std::string stage;
  uint64_t count = 0;
  double p50 = kNotMeasured;
  double p99 = kNotMeasured;
  double p999 = kNotMeasured;
};

// Describes the requests whose intended time lies in an interval, whenever they completed.
inline constexpr float kLateWriteMilliseconds = 10;

struct PhaseSummary {
  std::string name;
  Interval interval;
  Distribution writes;
  Distribution reads;
  Distribution commits;
  Distribution send_lag;
  double iops = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  // The disk with the highest write p99.
  uint32_t worst_disk_index = 0;
  Distribution worst_disk_writes;
  // The share of all (disk, second) pairs that hold a write slower than 10 ms.
  double late_disk_seconds_percent = kNotMeasured;
  uint64_t late_write_count = 0;  // Slower than 10 ms, as the clients saw them.
  double late_writes_per_million = kNotMeasured;
  double late_reads_per_million = kNotMeasured;
  double worst_second_write_p99 = kNotMeasured;
  double device_bytes_per_client_byte = kNotMeasured;  // Both written.
  // Of the whole machine. Stolen cores were runnable, but withheld by the hypervisor.
  double busy_cores = kNotMeasured;
  double stolen_cores = kNotMeasured;
  double tcp_segments_per_request = kNotMeasured;
  // As the gateways report them.
  std::vector<StageSummary> stages;
  std::map<std::string, uint64_t> late_write_counts;  // By cause.

  bool has_stolen_time() const { return stolen_cores > kMaxStolenCores; }
};

struct TimelinePoint {
  Instant time;  // The start of the bucket.
  Distribution writes;
  Distribution reads;
};

Distribution compute_distribution(std::vector<float> values);

// `samples` is ascending by intended_time.
PhaseSummary summarize_phase(std::string name, std::span<const Sample> samples, Interval interval,
                             DiskRange disks);
// Summarizes the ascending `intervals` as if each began where its predecessor ends.
PhaseSummary summarize_intervals(std::string name, std::span<const Sample> samples,
                                 std::span<const Interval> intervals, DiskRange disks);
uint64_t sum_written_bytes(std::span<const Sample> samples, Interval interval);
// Has at most about 600 points, at least 100 ms apart.
std::vector<TimelinePoint> compute_timeline(std::span<const Sample> samples, DiskRange disks);

}  // namespace steadydisk::bench
