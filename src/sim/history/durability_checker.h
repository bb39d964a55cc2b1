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
  // Call with the plaintext of every write that a node receives from a gateway. `first_block` is
  // numbered within the volume.
  void record_requested_data(const History& history, uint64_t first_block,
                             std::span<const std::byte> data);
  Violation check_acknowledgement(const History& history, WriteId id) const;

 private:
  Violation check_block(const History& history, WriteId id, uint64_t block) const;
  // A gateway sends a later write's contents in place of the sectors that it has replaced first.
  // True if no node has received the write's own data for `block`, and each of its sectors there
  // has such a later write.
  bool is_block_overwritten(const History& history, WriteId id, uint64_t block) const;
  // Zeros have no label to find on a disk. A trim can remain unanswered after one piece has
  // committed, but the write that this piece has overtaken then carries the zeros to a node.
  bool has_trim_taken_effect(const History& history, WriteId trim_id, SectorAddress sector) const;

  // By write and volume block, a bit for each host.
  absl::flat_hash_map<std::pair<WriteId, uint64_t>, uint32_t> host_masks_;
  absl::flat_hash_set<std::pair<WriteId, uint64_t>> received_blocks_;
  absl::flat_hash_set<std::pair<WriteId, uint64_t>> requested_blocks_;
  // By sector within a volume: the size of History::writes when a node last received zeros for it.
  absl::flat_hash_map<uint64_t, size_t> write_counts_by_zeroed_sector_;
};

}  // namespace steadydisk::sim
