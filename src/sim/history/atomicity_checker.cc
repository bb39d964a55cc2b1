#include "sim/history/atomicity_checker.h"

#include <fmt/format.h>

#include "group/types.h"
#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

constexpr uint64_t kMaxAtomicSectors = (64 << 10) / kSectorSize;

bool is_atomic(const WriteRecord& write, VolumeLayout layout) {
  const uint64_t unit_sectors = layout.stripe_size_bytes / kSectorSize;
  return write.sectors.end - write.sectors.begin <= kMaxAtomicSectors &&
         write.sectors.begin / unit_sectors == (write.sectors.end - 1) / unit_sectors;
}

// For each atomic write in `reads`, the completion of the first read that returned part of it.
std::map<WriteId, Tick> find_first_observations(const History& history,
                                                const std::vector<ReadRecord>& reads) {
  std::map<WriteId, Tick> times;
  for (const ReadRecord& read : reads) {
    WriteId previous_value = kZeroValue;
    visit_sectors(read, [&](SectorAddress, WriteId value) {
      if (std::exchange(previous_value, value) != value &&
          is_atomic(history.writes[value], history.layout)) {
        Tick& time = times.try_emplace(value, kNever).first->second;
        time = std::min(time, read.completed);
      }
    });
  }
  return times;
}

Violation check_reads(const History& history, const WriteIndex& index,
                      const std::vector<ReadRecord>& reads, bool is_snapshot) {
  for (const auto& [id, observation_time] : find_first_observations(history, reads)) {
    const WriteRecord& write = history.writes[id];
    if (!is_snapshot && write.acknowledged < observation_time) {
      continue;  // Linearizability already requires all of it.
    }
    for (const ReadRecord& read : reads) {
      // Only a write that could still take effect during the read may be seen in part.
      const bool is_settled = is_snapshot || observation_time < read.issued ||
                              (write.fenced < read.issued && observation_time <= read.completed);
      const SectorAddress end = std::min(write.sectors.end, read.first_sector + read.values.size());
      for (SectorAddress sector = std::max(write.sectors.begin, read.first_sector);
           is_settled && sector < end; ++sector) {
        const WriteId value = read.values[sector - read.first_sector];
        if (value != id && value != kUnknownValue &&
            std::ranges::all_of(
                index.list_sources(sector, value, read.completed),
                [&](WriteId source) { return history.writes[source].precedes(write); })) {
          return fmt::format("atomicity: {} is torn: {} returned the older {} at {}",
                             format_write(history, id), format_read(read),
                             format_value(history, value), format_sector(sector));
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Violation check_atomicity(const History& history, const WriteIndex& index) {
  ViolationLog log;
  log.report(check_reads(history, index, history.reads, /*is_snapshot=*/false));
  for (const SnapshotRecord& snapshot : history.snapshots) {
    log.report(check_reads(history, index, snapshot.reads, /*is_snapshot=*/true));
  }
  return log.get_first();
}

}  // namespace steadydisk::sim
