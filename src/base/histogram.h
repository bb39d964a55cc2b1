#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace steadydisk {

// A write above this latency times a database out.
inline constexpr Duration kLateWriteLatency = 10ms;

// A log-linear histogram of durations up to 18 minutes, with a relative error below 1.8%. One
// bucket ends at exactly kLateWriteLatency. Recording takes constant time and never allocates.
class LatencyHistogram {
 public:
  struct Bucket {
    Duration upper_bound;
    uint64_t count;
  };

  void record(Duration latency);
  void merge(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  Duration get_maximum() const { return maximum_; }
  Duration get_sum() const { return sum_; }
  Duration get_mean() const;
  // An upper bound of the given quantile, which is in [0, 1]. Zero if the histogram is empty.
  Duration get_quantile(double quantile) const;
  // The nonempty buckets at a resolution of four for each power of two, in ascending order. The
  // first one includes everything below 16 us, and one ends at kLateWriteLatency.
  std::vector<Bucket> list_coarse_buckets() const;

 private:
  static Duration get_upper_bound(size_t index);

  static constexpr int kMantissaBits = 6;
  static constexpr int kValueBits = 40;
  static const size_t kLastTimelyIndex;

  std::array<uint64_t, (kValueBits - kMantissaBits + 1) << kMantissaBits> buckets_{};
  uint64_t count_ = 0;
  Duration sum_{};
  Duration maximum_{};
};

}  // namespace steadydisk
