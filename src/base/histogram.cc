#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace steadydisk {
namespace {

constexpr size_t get_bucket_index(Duration latency, int mantissa_bits) {
  const auto value = static_cast<uint64_t>(latency.count());
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - mantissa_bits - 1);
  return (static_cast<size_t>(shift) << mantissa_bits) + (value >> shift);
}

}  // namespace

// It extends into the range of its successor, up to kLateWriteLatency.
const size_t LatencyHistogram::kLastTimelyIndex =
    get_bucket_index(kLateWriteLatency, kMantissaBits) - 1;

void LatencyHistogram::record(Duration latency) {
  const size_t index = get_bucket_index(
      std::clamp(latency, Duration(0), Duration((int64_t{1} << kValueBits) - 1)), kMantissaBits);
  ++buckets_[latency <= kLateWriteLatency ? std::min(index, kLastTimelyIndex) : index];
  ++count_;
  sum_ += latency;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  sum_ += other.sum_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_mean() const {
  return count_ == 0 ? Duration{} : sum_ / static_cast<int64_t>(count_);
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const auto rank = std::max<uint64_t>(1, std::ceil(quantile * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) {
      return std::min(maximum_, get_upper_bound(index));
    }
  }
  return maximum_;
}

std::vector<LatencyHistogram::Bucket> LatencyHistogram::list_coarse_buckets() const {
  constexpr size_t kMergedCount = (size_t{1} << kMantissaBits) / 4;
  std::vector<Bucket> buckets;
  uint64_t count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    count += buckets_[index];
    const bool is_bound = (index + 1) % kMergedCount == 0 || index == kLastTimelyIndex;
    if (count > 0 && is_bound && get_upper_bound(index) >= 16us) {
      buckets.push_back({get_upper_bound(index), std::exchange(count, 0)});
    }
  }
  return buckets;
}

Duration LatencyHistogram::get_upper_bound(size_t index) {
  if (index == kLastTimelyIndex) {
    return kLateWriteLatency;
  }
  const size_t shift = std::max<size_t>(1, index >> kMantissaBits) - 1;
  return Duration(((index - (shift << kMantissaBits) + 1) << shift) - 1);
}

}  // namespace steadydisk
