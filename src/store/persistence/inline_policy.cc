#include "store/persistence/inline_policy.h"

#include <algorithm>

#include "group/types.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {
namespace {

// A device with power-loss protection is faster, and would only wear.
constexpr Duration kMinLatency = 100us;
constexpr size_t kMaxPayloadSize = 1024;
constexpr Duration kTimePerBlock = kBlockSize * 40ns;  // 25 MB/s.
constexpr Duration kMaxLightBacklog = 10ms;
// Light load is recognized at most this long after heavy load has ended.
constexpr Duration kMaxBacklog = 200ms;

}  // namespace

bool InlinePolicy::decide_batch(Instant now, size_t payload_size, size_t block_count) {
  const Duration backlog = std::max(backlog_end_time_, now) - now;
  backlog_end_time_ =
      now + std::min(backlog + static_cast<int64_t>(block_count) * kTimePerBlock, kMaxBacklog);
  return backlog <= kMaxLightBacklog && mean_latency_ >= kMinLatency &&
         block_count <= kMaxInlineBlockCount && payload_size <= kMaxPayloadSize;
}

}  // namespace steadydisk
