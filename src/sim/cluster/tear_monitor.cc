#include "sim/cluster/tear_monitor.h"

#include "group/layout.h"

namespace steadydisk::sim {
namespace {

// A torn entry stays in its log tail for 15 s before it becomes a doubtful write.
constexpr Duration kScanInterval = 5s;

}  // namespace

TearMonitor::TearMonitor(Cluster& cluster) : cluster_(cluster) { record_torn_blocks(); }

void TearMonitor::record_corrupt_block(uint64_t volume_block) {
  const BlockNumber block = locate_block(volume_block).block;
  if (torn_blocks_.contains(block)) {
    twice_corrupt_blocks_.insert({block, block + 1});
  }
  torn_blocks_.insert({block, block + 1});
}

bool TearMonitor::may_be_lost(Interval volume_blocks) const {
  for (uint64_t block = volume_blocks.begin; block < volume_blocks.end; ++block) {
    if (has_data_loss_ && torn_blocks_.contains(locate_block(block).block)) {
      return true;
    }
  }
  return false;
}

void TearMonitor::record_torn_blocks() {
  for (const auto& node : cluster_.get_nodes()) {
    if (node->get_store() == nullptr ||
        (node->is_damaged() && !cluster_.get_scenario().has_feature(Feature::kTailRot))) {
      continue;
    }
    for (const StoredReplica* replica : node->get_store()->list_replicas()) {
      for (const LogEntry& entry : replica->get_log_tail()) {
        if (!entry.is_readable()) {
          record_torn_write(replica->get_group_id(), entry);
        }
      }
    }
  }
  cluster_.get_world().schedule_event(kScanInterval,
                                      lifetime_.bind([this] { record_torn_blocks(); }));
}

void TearMonitor::record_torn_write(GroupId group_id, const LogEntry& entry) {
  const BlockRange blocks = entry.get_mutation()->blocks;
  torn_blocks_.insert({blocks.first, blocks.get_end()});
  has_unknown_previous_data_ |= twice_corrupt_blocks_.intersects({blocks.first, blocks.get_end()});
  for (const auto& [index, other_blocks] : torn_writes_[group_id]) {
    has_unknown_previous_data_ |= index != entry.position.index && other_blocks.overlaps(blocks);
  }
  torn_writes_[group_id][entry.position.index] = blocks;
}

}  // namespace steadydisk::sim
