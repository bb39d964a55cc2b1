#include "sim/history/change_checker.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <tuple>

#include "group/types.h"
#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;

using Contents = absl::btree_map<SectorAddress, WriteId>;

Contents collect_contents(const SnapshotRecord& snapshot) {
  Contents contents;
  for (const ReadRecord& read : snapshot.reads) {
    visit_sectors(read, [&](SectorAddress sector, WriteId value) { contents[sector] = value; });
  }
  return contents;
}

// A trim may take effect after each write that was issued up to its tick. See
// WriteRecord::precedes.
Tick get_order_tick(const WriteRecord& write) {
  return write.is_zeroes
             ? std::max(write.issued, std::min({write.acknowledged, write.abandoned, write.fenced}))
             : write.issued;
}

// Each write comes after exactly those trims that do not precede it.
std::vector<WriteRecord> sort_latest_first(std::vector<WriteRecord> writes) {
  std::ranges::sort(writes, std::greater(), [](const WriteRecord& write) {
    return std::pair(get_order_tick(write), write.is_zeroes);
  });
  return writes;
}

// The sectors that hold data in `snapshot` in every order of the writes.
IntervalSet list_data_sectors(const std::vector<WriteRecord>& latest_first_writes,
                              const SnapshotRecord& snapshot) {
  IntervalSet data_sectors;
  IntervalSet trimmed_sectors;
  for (const WriteRecord& write : latest_first_writes) {
    if (write.is_zeroes && write.issued < snapshot.acknowledged) {
      trimmed_sectors.insert(write.sectors);
    } else if (!write.is_zeroes && write.acknowledged <= snapshot.requested) {
      IntervalSet untrimmed_sectors{write.sectors};
      untrimmed_sectors.erase_all(untrimmed_sectors.get_intersection(trimmed_sectors));
      for (const Interval sectors : untrimmed_sectors.get_intervals()) {
        data_sectors.insert(sectors);
      }
    }
  }
  return data_sectors;
}

// `data_sectors` has one element for each snapshot.
Violation check_against_writes(const History& history, const ChangeRecord& record,
                               const std::vector<IntervalSet>& data_sectors) {
  const SnapshotRecord& base = history.snapshots[record.base_index];
  const SnapshotRecord& target = history.snapshots[record.target_index];
  IntervalSet unexplained = record.changed_sectors;
  for (WriteId id = 1; id < history.writes.size(); ++id) {
    const WriteRecord& write = history.writes[id];
    const Interval sectors{std::max(write.sectors.begin, record.sectors.begin),
                           std::min(write.sectors.end, record.sectors.end)};
    if (write.issued > base.acknowledged && write.acknowledged < target.requested &&
        !record.changed_sectors.contains_all({sectors})) {
      IntervalSet omitted{sectors};
      omitted.erase_all(record.changed_sectors);
      // A trim of a block that is a hole in both snapshots may not be stored.
      if (!write.is_zeroes || !omitted.get_intersection(data_sectors[record.base_index]).empty() ||
          !omitted.get_intersection(data_sectors[record.target_index]).empty()) {
        return "omits " + format_write(history, id);
      }
    }
    // A new primary may store a resent write again, which changes no block's contents.
    if (std::max(write.acknowledged, write.resent) > base.requested &&
        write.issued < target.acknowledged) {
      // The primary may widen a trim over the holes around it.
      if (write.is_zeroes) {
        IntervalSet holes = unexplained;
        holes.erase_all(record.data_sectors);
        holes.erase_all(data_sectors[record.base_index]);
        holes.erase_all(data_sectors[record.target_index]);
        unexplained.erase_all(holes);
      }
      unexplained.erase(
          {write.sectors.begin / kSectorsPerBlock * kSectorsPerBlock,
           (write.sectors.end - 1) / kSectorsPerBlock * kSectorsPerBlock + kSectorsPerBlock});
    }
  }
  if (!unexplained.empty()) {
    return "reports the unwritten " + format_sector(unexplained.get_intervals().front().begin);
  }
  return std::nullopt;
}

Violation check_against_contents(const ChangeRecord& record, const Contents& base,
                                 const Contents& target) {
  for (auto entry = target.lower_bound(record.sectors.begin);
       entry != target.end() && entry->first < record.sectors.end; ++entry) {
    const auto [sector, value] = *entry;
    if (record.changed_sectors.contains(sector)) {
      if (value != kZeroValue && !record.data_sectors.contains(sector)) {
        return "reports a hole for the data at " + format_sector(sector);
      }
    } else if (const auto old_entry = base.find(sector);
               old_entry != base.end() && old_entry->second != value) {
      return "omits the different contents at " + format_sector(sector);
    }
  }
  return std::nullopt;
}

// A clone lists a trimmed block until it has copied it, and so knows whether it was a hole before.
IntervalSet list_stable_changes(const History& history, const ChangeRecord& record) {
  IntervalSet inherited_holes = history.inherited_sectors;
  inherited_holes.erase_all(record.data_sectors);
  IntervalSet sectors = record.changed_sectors;
  sectors.erase_all(inherited_holes);
  return sectors;
}

Violation compare_answers(const History& history, const ChangeRecord& first,
                          const ChangeRecord& second) {
  const IntervalSet overlap{{std::max(first.sectors.begin, second.sectors.begin),
                             std::min(first.sectors.end, second.sectors.end)}};
  if (first.base_index == second.base_index && first.target_index == second.target_index &&
      list_stable_changes(history, first).get_intersection(overlap) !=
          list_stable_changes(history, second).get_intersection(overlap)) {
    return "differs from an earlier answer";
  }
  return std::nullopt;
}

}  // namespace

Violation check_changes(const History& history) {
  std::vector<Contents> contents;
  std::ranges::transform(history.snapshots, std::back_inserter(contents), collect_contents);
  const std::vector<WriteRecord> writes = sort_latest_first(history.writes);
  std::vector<IntervalSet> data_sectors;
  std::ranges::transform(
      history.snapshots, std::back_inserter(data_sectors),
      [&](const SnapshotRecord& snapshot) { return list_data_sectors(writes, snapshot); });
  for (auto record = history.changes.begin(); record != history.changes.end(); ++record) {
    ViolationLog log;
    log.report(check_against_writes(history, *record, data_sectors));
    log.report(check_against_contents(*record, contents[record->base_index],
                                      contents[record->target_index]));
    std::for_each(history.changes.begin(), record, [&](const ChangeRecord& earlier) {
      log.report(compare_answers(history, earlier, *record));
    });
    if (log.get_first()) {
      return fmt::format("changes: the difference from {} to {} {}",
                         history.snapshots[record->base_index].name,
                         history.snapshots[record->target_index].name, *log.get_first());
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
