#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "base/interval_set.h"
#include "group/layout.h"

// What clients sent and got back. The checkers judge a run from this record alone.
namespace steadydisk::sim {

// Virtual nanoseconds, adjusted so that no two recorded events share a value.
using Tick = int64_t;
inline constexpr Tick kNever = std::numeric_limits<Tick>::max();

// Identifies one sector among those of all volumes.
using SectorAddress = uint64_t;
inline constexpr int kVolumeAddressBits = 40;
constexpr SectorAddress make_sector_address(uint64_t volume_index, uint64_t sector) {
  return volume_index << kVolumeAddressBits | sector;
}

// An index into History::writes. A sector's value is the write that filled it, or one of these.
using WriteId = uint32_t;
inline constexpr WriteId kZeroValue = 0;
inline constexpr WriteId kUnknownValue = std::numeric_limits<WriteId>::max();  // Not revealed.
inline constexpr WriteId kCorruptValue = kUnknownValue - 1;

struct WriteRecord {
  Interval sectors;
  Tick issued = 0;
  Tick acknowledged = kNever;
  bool is_zeroes = false;
  // An unacknowledged write may take effect or not. If it does, it precedes the writes issued
  // after `abandoned` (an error or a closed handle), and all requests issued after `fenced`.
  Tick abandoned = kNever;
  Tick fenced = kNever;
  Tick resent = 0;  // When a node last received a repeated request with this write's data.

  bool covers(SectorAddress sector) const {
    return sectors.begin <= sector && sector < sectors.end;
  }
  // True if this write, should both take effect, does so before `other`.
  bool precedes(const WriteRecord& other) const;
};

// Only successful reads are recorded.
struct ReadRecord {
  SectorAddress first_sector = 0;
  Tick issued = 0;
  Tick completed = 0;
  std::vector<WriteId> values;
  bool is_fenced = false;  // Its attachment had ended before it was issued.
};

// One request, which may have covered all volumes of a consistency group.
struct SnapshotRecord {
  std::string name;
  Tick requested = 0;
  Tick acknowledged = 0;
  std::vector<ReadRecord> reads;
};

// The answer to a change query between two snapshots, which are indexes into History::snapshots.
struct ChangeRecord {
  size_t base_index = 0;
  size_t target_index = 0;
  Interval sectors;  // That the answer covers.
  IntervalSet changed_sectors;
  IntervalSet data_sectors;
};

struct History {
  // The first record stands for the zeros that a new volume contains.
  std::vector<WriteRecord> writes{{{0, std::numeric_limits<uint64_t>::max()}, 0, 0, true}};
  std::vector<ReadRecord> reads;          // Of volumes, not of snapshots.
  std::vector<ReadRecord> standby_reads;  // Through the destination of an unfinished migration.
  std::vector<SnapshotRecord> snapshots;
  IntervalSet inherited_sectors;  // Of each clone or revert.
  std::vector<ChangeRecord> changes;
  VolumeLayout layout;  // Of every volume.
};

// Finds the writes that cover a sector which some read has returned. `history` must outlive it.
class WriteIndex {
 public:
  explicit WriteIndex(const History& history);

  // Ascending.
  std::vector<WriteId> list_writes(SectorAddress sector) const;
  // The writes, issued before `deadline`, that could have left `value` in `sector`.
  std::vector<WriteId> list_sources(SectorAddress sector, WriteId value, Tick deadline) const;

 private:
  static constexpr uint64_t kSectorsPerBucket = 8;

  const History& history_;
  std::map<uint64_t, std::vector<WriteId>> writes_by_bucket_;
};

// Calls `function(sector, value)` for each sector whose value `read` reveals.
template <typename Function>
void visit_sectors(const ReadRecord& read, Function function) {
  for (size_t index = 0; index < read.values.size(); ++index) {
    if (read.values[index] != kUnknownValue) {
      function(read.first_sector + index, read.values[index]);
    }
  }
}

// Calls `function(read)` for the reads of volumes and of snapshots.
template <typename Function>
void visit_all_reads(const History& history, Function function) {
  std::ranges::for_each(history.reads, function);
  std::ranges::for_each(history.standby_reads, function);
  for (const SnapshotRecord& snapshot : history.snapshots) {
    std::ranges::for_each(snapshot.reads, function);
  }
}

std::string format_tick(Tick tick);
std::string format_sector(SectorAddress sector);
std::string format_write(const History& history, WriteId id);
std::string format_value(const History& history, WriteId value);
std::string format_read(const ReadRecord& read);

}  // namespace steadydisk::sim
