#pragma once

#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// Decides which batches carry a copy of their data in the journal record. Such a batch is durable
// after one device write instead of two, but writes its data twice. That pays only for a small
// batch on a lightly loaded device whose durable writes are slow. See journal/inline-data.md.
class InlinePolicy {
 public:
  // Call once for each batch with data.
  bool decide_batch(Instant now, size_t payload_size, size_t block_count);
  // The time that the durable write of a batch's record took.
  void record_latency(Duration latency) { mean_latency_ += (latency - mean_latency_) / 8; }

 private:
  Duration mean_latency_{};
  // When the data so far would have been written at the highest rate that counts as light load.
  Instant backlog_end_time_;
};

}  // namespace steadydisk
