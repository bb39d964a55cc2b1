#include "store/persistence/inline_policy.h"

#include <algorithm>

#include "group/types.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {
namespace {

// A device with power-loss protection is faster, and would only wear.
constexpr Duration kMinLatency = 100us;
// These rates bound the added wear, and leave the device's bandwidth to a heavier load.
constexpr Duration kTimePerSmallBlock = kBlockSize * 5ns;  // 200 MB/s.
constexpr Duration kTimePerBulkBlock = kBlockSize * 40ns;  // 25 MB/s.
// Covers the burst that follows a stall.
constexpr Duration kMaxInlineBacklog = 50ms;
// Inlining resumes at most this long after a heavier load has ended.
constexpr Duration kMaxBacklog = 200ms;
// The second copy takes thread time, and a saturated thread's queue is longer than the device write
// that it saves. See journal/inline-saturation.md.
constexpr double kSaturatedUtilization = 0.98;
constexpr double kRecoveredUtilization = 0.9;
// Longer than the load window that one stall fills.
constexpr Duration kMinSaturationDuration = 100ms;

// Returns whether the blocks are within the rate.
bool add_to_backlog(Instant& end_time, Instant now, size_t block_count, Duration time_per_block) {
  const Duration backlog = std::max(end_time, now) - now;
  end_time =
      now + std::min(backlog + static_cast<int64_t>(block_count) * time_per_block, kMaxBacklog);
  return block_count == 0 || backlog <= kMaxInlineBacklog;
}

}  // namespace

void InlinePolicy::record_utilization(Instant now, double utilization) {
  if (utilization < (is_thread_saturated_ ? kRecoveredUtilization : kSaturatedUtilization)) {
    saturation_start_time_.reset();
    is_thread_saturated_ = false;
    return;
  }
  saturation_start_time_ = saturation_start_time_.value_or(now);
  is_thread_saturated_ = now - *saturation_start_time_ >= kMinSaturationDuration;
}

bool InlinePolicy::decide_batch(Instant now, size_t block_count, size_t bulk_block_count) {
  const bool is_small_rate_low = add_to_backlog(small_backlog_end_time_, now,
                                                block_count - bulk_block_count, kTimePerSmallBlock);
  const bool is_bulk_rate_low =
      add_to_backlog(bulk_backlog_end_time_, now, bulk_block_count, kTimePerBulkBlock);
  return is_small_rate_low && is_bulk_rate_low && mean_latency_ >= kMinLatency &&
         block_count <= kMaxInlineBlockCount && !is_thread_saturated_;
}

}  // namespace steadydisk
