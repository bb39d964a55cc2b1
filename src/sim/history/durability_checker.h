#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P1: before a write is acknowledged, each of its blocks has become durable on two hosts' disks.
// This observes the data. Power losses test the journal records that describe it.
class DurabilityChecker {
 public:
  // Call with the contents of every device block that becomes durable. `host_index` is below 32.
  void record_durable_block(size_t host_index, std::span<const std::byte> block);
  Violation check_acknowledgement(const History& history, WriteId id) const;

 private:
  // By write and volume block, a bit for each host.
  absl::flat_hash_map<std::pair<WriteId, uint64_t>, uint32_t> host_masks_;
};

}  // namespace steadydisk::sim
