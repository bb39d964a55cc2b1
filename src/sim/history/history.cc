#include "sim/history/history.h"

#include <fmt/format.h>

#include <algorithm>

namespace steadydisk::sim {

bool WriteRecord::precedes(const WriteRecord& other) const {
  return issued < other.issued && std::min({acknowledged, abandoned, fenced}) < other.issued;
}

WriteIndex::WriteIndex(const History& history) : history_(history) {
  visit_all_reads(history, [&](const ReadRecord& read) {
    for (uint64_t bucket = read.first_sector / kSectorsPerBucket;
         bucket * kSectorsPerBucket < read.first_sector + read.values.size(); ++bucket) {
      writes_by_bucket_.try_emplace(bucket);
    }
  });
  for (WriteId id = 0; id < history.writes.size(); ++id) {
    const Interval sectors = history.writes[id].sectors;
    for (auto bucket = writes_by_bucket_.lower_bound(sectors.begin / kSectorsPerBucket);
         bucket != writes_by_bucket_.end() && bucket->first * kSectorsPerBucket < sectors.end;
         ++bucket) {
      bucket->second.push_back(id);
    }
  }
}

std::vector<WriteId> WriteIndex::list_writes(SectorAddress sector) const {
  std::vector<WriteId> ids = writes_by_bucket_.at(sector / kSectorsPerBucket);
  std::erase_if(ids, [&](WriteId id) { return !history_.writes[id].covers(sector); });
  return ids;
}

std::vector<WriteId> WriteIndex::list_sources(SectorAddress sector, WriteId value,
                                              Tick deadline) const {
  std::vector<WriteId> ids = value == kZeroValue ? list_writes(sector) : std::vector{value};
  std::erase_if(ids, [&](WriteId id) {
    const WriteRecord& write = history_.writes[id];
    return write.issued >= deadline || write.is_zeroes != (value == kZeroValue);
  });
  return ids;
}

std::string format_tick(Tick tick) {
  return tick == kNever ? "never" : fmt::format("{:.6f}", static_cast<double>(tick) * 1e-9);
}

std::string format_sector(SectorAddress sector) {
  return fmt::format("v{}:{}", sector >> kVolumeAddressBits,
                     sector % (uint64_t{1} << kVolumeAddressBits));
}

std::string format_write(const History& history, WriteId id) {
  const WriteRecord& write = history.writes[id];
  return fmt::format("{} {} ({}+{} issued={} acknowledged={} abandoned={} fenced={})",
                     write.is_zeroes ? "zeroes" : "write", id, format_sector(write.sectors.begin),
                     write.sectors.end - write.sectors.begin, format_tick(write.issued),
                     format_tick(write.acknowledged), format_tick(write.abandoned),
                     format_tick(write.fenced));
}

std::string format_value(const History& history, WriteId value) {
  return value == kZeroValue ? "zeros" : format_write(history, value);
}

std::string format_read(const ReadRecord& read) {
  return fmt::format("read ({}+{} issued={} completed={})", format_sector(read.first_sector),
                     read.values.size(), format_tick(read.issued), format_tick(read.completed));
}

}  // namespace steadydisk::sim
