#include "sim/history/snapshot_checker.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

namespace steadydisk::sim {
namespace {

using SnapshotContents = absl::btree_map<SectorAddress, WriteId>;

Violation collect_contents(const History& history, const SnapshotRecord& snapshot,
                           SnapshotContents& contents) {
  ViolationLog log;
  for (const ReadRecord& read : snapshot.reads) {
    visit_sectors(read, [&](SectorAddress sector, WriteId value) {
      const WriteId first_value = contents.try_emplace(sector, value).first->second;
      if (first_value != value) {
        log.report(fmt::format("changed from {} to {} at {} in {}",
                               format_value(history, first_value), format_value(history, value),
                               format_sector(sector), format_read(read)));
      }
    });
  }
  return log.get_first();
}

Violation check_snapshot(const History& history, const WriteIndex& index,
                         const SnapshotRecord& snapshot) {
  SnapshotContents contents;
  if (Violation violation = collect_contents(history, snapshot, contents)) {
    return violation;
  }
  // Every write acknowledged before `horizon` must be in the snapshot, or overwritten in it.
  Tick horizon = snapshot.requested;
  for (const auto& [sector, value] : contents) {
    if (history.writes[value].issued > snapshot.acknowledged) {
      return fmt::format("contains the later {}", format_write(history, value));
    }
    horizon = std::max(horizon, history.writes[value].issued);
  }
  for (const auto& [sector, value] : contents) {
    const std::vector<WriteId> sources = index.list_sources(sector, value, snapshot.acknowledged);
    for (const WriteId id : index.list_writes(sector)) {
      const WriteRecord& write = history.writes[id];
      if (write.acknowledged < horizon && std::ranges::all_of(sources, [&](WriteId source) {
            return history.writes[source].precedes(write);
          })) {
        return fmt::format("has {} at {} and lacks {}, acknowledged before horizon={}",
                           format_value(history, value), format_sector(sector),
                           format_write(history, id), format_tick(horizon));
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Violation check_snapshots(const History& history, const WriteIndex& index) {
  for (const SnapshotRecord& snapshot : history.snapshots) {
    if (const Violation violation = check_snapshot(history, index, snapshot)) {
      return fmt::format("snapshot: {} (requested={} acknowledged={}) {}", snapshot.name,
                         format_tick(snapshot.requested), format_tick(snapshot.acknowledged),
                         *violation);
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
