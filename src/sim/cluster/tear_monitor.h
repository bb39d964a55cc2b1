#pragma once

#include <map>

#include "base/interval_set.h"
#include "sim/cluster/cluster.h"
#include "sim/history/history.h"

namespace steadydisk::sim {

// Decides which blocks may be lost: those of a log entry that Feature::kTailRot has corrupted, once
// its second copy is destroyed too. A power loss alone never leaves an entry unreadable.
class TearMonitor {
 public:
  // `cluster` must outlive the monitor.
  explicit TearMonitor(Cluster& cluster);

  // `sector` is the label of a block that has been corrupted on a survivor.
  void record_corrupt_block(SectorAddress sector);
  // The lost host's copy of such a block has been corrupted too.
  void record_lost_block(SectorAddress sector);
  void record_host_wipe() { is_host_wiped_ = true; }

  bool may_have_lost_blocks() const { return !get_lost_blocks().empty(); }
  // Whether one of `volume_blocks` may be lost in the lineage that starts at `first_sector`.
  bool may_be_lost(SectorAddress first_sector, Interval volume_blocks) const;

 private:
  // Block numbers within a volume, by the first sector of its lineage.
  using BlockSets = std::map<SectorAddress, IntervalSet>;

  const BlockSets& get_lost_blocks() const { return is_host_wiped_ ? torn_blocks_ : lost_blocks_; }
  void record_torn_blocks();
  void record_torn_write(const StoredReplica& replica, const LogEntry& entry);

  Cluster& cluster_;
  BlockSets torn_blocks_;
  BlockSets lost_blocks_;
  bool is_host_wiped_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
