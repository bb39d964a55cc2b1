#pragma once

#include <map>

#include "base/interval_set.h"
#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// Decides which blocks may be lost. A write that is torn on one disk cannot be told from one that
// was acknowledged and then corrupted, so its blocks are lost if another disk is destroyed before
// it has answered. So are those that Feature::kTailRot has corrupted.
// No other block may ever be lost.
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
  // Whether a torn write's previous data is unreadable too, so that its group may wait for a host.
  bool has_unknown_previous_data() const { return has_unknown_previous_data_; }

 private:
  void record_torn_blocks();
  void record_torn_write(GroupId group_id, const LogEntry& entry);

  Cluster& cluster_;
  std::map<GroupId, std::map<LogIndex, BlockRange>> torn_writes_;
  // These are numbered within their groups.
  IntervalSet torn_blocks_;
  IntervalSet twice_corrupt_blocks_;
  bool has_unknown_previous_data_ = false;
  bool has_data_loss_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
