#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "store/block_store.h"

namespace steadydisk {

// Limits a store's changes that are not yet durable. A slow device gets a short backlog, which
// keeps its latency low. A stalled one borrows unused memory, because a spare can secure only the
// writes that two voters have in their logs. See journal/two-stalled-devices.md.
class BacklogLimit {
 public:
  // Also the limit of a node's spare logs, before they borrow.
  static constexpr size_t kBaseBytes = size_t{16} << 20;

  // Only the simulator passes less, to reach the limit with its small workloads.
  explicit BacklogLimit(size_t base_bytes = kBaseBytes) : base_bytes_(base_bytes) {}

  // How much a backlog may exceed kBaseBytes. It never makes the store full.
  size_t compute_borrowable_bytes(const StoreStatistics& statistics) const;

  // Call before each admission, also while the backlog is short.
  bool is_exceeded(const BlockStore& store, Instant now);

 private:
  size_t base_bytes_;
  // The journal's sequence when the backlog rose above half of that. The device is stalled
  // while it stays.
  std::optional<uint64_t> initial_sequence_;
  // Both are of the last call in that stall.
  size_t stall_bytes_ = 0;
  Instant stall_time_;
};

}  // namespace steadydisk
