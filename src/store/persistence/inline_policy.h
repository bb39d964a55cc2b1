#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace steadydisk {

// Decides which batches carry a copy of their data in the journal record. Such a batch is durable
// after one device write instead of two, but writes its data twice. Batches complete in order, so
// that pays only while nearly all of them are inline. See journal/one-device-write.md.
class InlinePolicy {
 public:
  // A larger entry is bulk data, whose latency is mostly its transfer.
  static constexpr size_t kMaxSmallEntryBlocks = 8;

  // Call once for each batch with data. `bulk_block_count` is part of `block_count`.
  bool decide_batch(Instant now, size_t block_count, size_t bulk_block_count);
  // The utilization of the node's thread. Call it before decide_batch().
  void record_utilization(Instant now, double utilization);
  // The time that the durable write of a batch's record took.
  void record_latency(Duration latency) { mean_latency_ += (latency - mean_latency_) / 8; }

 private:
  Duration mean_latency_{};
  // When the data so far would have been written at the highest rate that is inlined.
  Instant small_backlog_end_time_;
  Instant bulk_backlog_end_time_;
  std::optional<Instant> saturation_start_time_;
  bool is_thread_saturated_ = false;
};

}  // namespace steadydisk
