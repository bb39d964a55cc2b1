#include "sim/cluster/tear_monitor.h"

#include "group/layout.h"
#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

// A torn entry stays in its log tail for 15 s before it becomes a doubtful write.
constexpr Duration kScanInterval = 5s;

// Returns the first sector of the lineage of `sector`, and its block within the volume.
std::pair<SectorAddress, Interval> locate_sector(SectorAddress sector) {
  const SectorAddress first_sector = make_sector_address(sector >> kVolumeAddressBits, 0);
  const uint64_t block = (sector - first_sector) * kSectorSize / kBlockSize;
  return {first_sector, {block, block + 1}};
}

}  // namespace

TearMonitor::TearMonitor(Cluster& cluster) : cluster_(cluster) {
  if (cluster.get_scenario().has_feature(Feature::kTailRot)) {
    record_torn_blocks();
  }
}

void TearMonitor::record_corrupt_block(SectorAddress sector) {
  const auto [first_sector, block] = locate_sector(sector);
  torn_blocks_[first_sector].insert(block);
}

void TearMonitor::record_lost_block(SectorAddress sector) {
  const auto [first_sector, block] = locate_sector(sector);
  lost_blocks_[first_sector].insert(block);
  torn_blocks_[first_sector].insert(block);
}

bool TearMonitor::may_be_lost(SectorAddress first_sector, Interval volume_blocks) const {
  const auto blocks = get_lost_blocks().find(first_sector);
  return blocks != get_lost_blocks().end() && blocks->second.intersects(volume_blocks);
}

void TearMonitor::record_torn_blocks() {
  for (const auto& node : cluster_.get_nodes()) {
    if (node->get_store() == nullptr || torn_blocks_.empty()) {
      continue;
    }
    for (const StoredReplica* replica : node->list_replicas()) {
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
  const BlockRange blocks = entry.get_mutation()->blocks;
  const uint64_t first = replica.get_metadata().label.layout.get_volume_block(
      {replica.get_metadata().label.group_index, blocks.first});
  const Interval volume_blocks{first, first + blocks.count};
  for (BlockSets* sets : {&torn_blocks_, &lost_blocks_}) {
    for (auto& [first_sector, set] : *sets) {
      if (set.intersects(volume_blocks)) {
        set.insert(volume_blocks);
      }
    }
  }
}

}  // namespace steadydisk::sim
