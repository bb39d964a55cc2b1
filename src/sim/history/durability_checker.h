#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>

#include "sim/history/history.h"
#include "sim/history/violation.h"

namespace steadydisk::sim {

// P1: before a write is acknowledged, each of its blocks has become durable on two hosts' disks.
// This observes the data. Power losses test the journal records that describe it.
// P4: by then, a voter other than its sender has also received each block.
class DurabilityChecker {
 public:
  // Call with the contents of every device block that becomes durable. `host_index` is below 32.
  void record_durable_block(size_t host_index, std::span<const std::byte> block);
  // Call with the data of every log entry that a voter receives from another member.
  void record_received_entry(std::span<const std::byte> data);
  Violation check_acknowledgement(const History& history, WriteId id) const;

 private:
  Violation check_block(const History& history, WriteId id, uint64_t block) const;
  // A gateway stores none of the sectors that a later write has replaced first. True if each of
  // the write's sectors in `block` has a later write that passes check_block(), or that is a trim,
  // which leaves no data to observe.
  bool is_block_overwritten(const History& history, WriteId id, uint64_t block) const;

  // By write and volume block, a bit for each host.
  absl::flat_hash_map<std::pair<WriteId, uint64_t>, uint32_t> host_masks_;
  absl::flat_hash_set<std::pair<WriteId, uint64_t>> received_blocks_;
};

}  // namespace steadydisk::sim
