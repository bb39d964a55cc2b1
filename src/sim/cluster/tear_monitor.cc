#include "sim/cluster/tear_monitor.h"

#include "group/layout.h"

namespace steadydisk::sim {
namespace {

// A torn entry stays in its log tail for 15 s before it becomes a doubtful write.
constexpr Duration kScanInterval = 5s;

}  // namespace

TearMonitor::TearMonitor(Cluster& cluster) : cluster_(cluster) {
  if (cluster.get_scenario().has_feature(Feature::kTailRot)) {
    record_torn_blocks();
  }
}

void TearMonitor::record_corrupt_block(uint64_t volume_block) {
  if (torn_blocks_.contains(volume_block)) {
    twice_corrupt_blocks_.insert({volume_block, volume_block + 1});
  }
  torn_blocks_.insert({volume_block, volume_block + 1});
}

bool TearMonitor::may_be_lost(Interval volume_blocks) const {
  return has_data_loss_ && torn_blocks_.intersects(volume_blocks);
}

void TearMonitor::record_torn_blocks() {
  for (const auto& node : cluster_.get_nodes()) {
    if (node->get_store() == nullptr) {
      continue;
    }
    for (const StoredReplica* replica : node->get_store()->list_replicas()) {
      for (const LogEntry& entry : replica->get_log_tail()) {
        if (!entry.is_readable()) {
          record_torn_write(*replica, entry);
        }
      }
    }
  }
  cluster_.get_world().schedule_event(kScanInterval,
                                      lifetime_.bind([this] { record_torn_blocks(); }));
}

// An entry can hold several writes of a client, and all its blocks share one fate.
void TearMonitor::record_torn_write(const StoredReplica& replica, const LogEntry& entry) {
  const GroupId group_id = replica.get_group_id();
  const BlockRange blocks = entry.get_mutation()->blocks;
  const uint64_t first = get_volume_block({replica.get_metadata().label.group_index, blocks.first});
  torn_blocks_.insert({first, first + blocks.count});
  has_unknown_previous_data_ |= twice_corrupt_blocks_.intersects({first, first + blocks.count});
  for (const auto& [index, other_blocks] : torn_writes_[group_id]) {
    has_unknown_previous_data_ |= index != entry.position.index && other_blocks.overlaps(blocks);
  }
  torn_writes_[group_id][entry.position.index] = blocks;
}

}  // namespace steadydisk::sim
