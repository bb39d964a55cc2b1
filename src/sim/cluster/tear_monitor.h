#pragma once

#include <map>

#include "base/interval_set.h"
#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// Decides which blocks may be lost: those of a log entry that Feature::kTailRot has corrupted, once
// a second copy or disk is destroyed too. A power loss alone never leaves an entry unreadable.
class TearMonitor {
 public:
  // `cluster` must outlive the monitor.
  explicit TearMonitor(Cluster& cluster);

  // Call before a fault destroys durable data.
  void record_data_loss() { has_data_loss_ = true; }
  void record_corrupt_block(uint64_t volume_block);
  bool may_have_lost_blocks() const { return has_data_loss_ && !torn_blocks_.empty(); }
  // Whether one of `volume_blocks` may be lost, in any volume, since clones inherit lost blocks.
  bool may_be_lost(Interval volume_blocks) const;
  // Whether a corrupt write's previous data is corrupt too, so that its group may wait for a host.
  bool has_unknown_previous_data() const { return has_unknown_previous_data_; }

 private:
  void record_torn_blocks();
  void record_torn_write(const StoredReplica& replica, const LogEntry& entry);

  Cluster& cluster_;
  std::map<GroupId, std::map<LogIndex, BlockRange>> torn_writes_;
  // These are numbered within their volumes.
  IntervalSet torn_blocks_;
  IntervalSet twice_corrupt_blocks_;
  bool has_unknown_previous_data_ = false;
  bool has_data_loss_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
