#include "sim/history/durability_checker.h"

#include <fmt/format.h>

#include <bit>

#include "group/types.h"
#include "sim/history/sector_pattern.h"
#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;

}  // namespace

void DurabilityChecker::record_durable_block(size_t host_index, std::span<const std::byte> block) {
  std::pair<WriteId, uint64_t> previous_key{kCorruptValue, 0};
  // The sectors of a journal record's inline data start at any multiple of eight bytes.
  const size_t step = decode_label(block).value == kCorruptValue ? sizeof(uint64_t) : kSectorSize;
  for (size_t offset = 0; offset + 2 * sizeof(uint64_t) <= block.size(); offset += step) {
    const SectorLabel label = decode_label(block.subspan(offset));
    const std::pair key{label.value, label.sector / kSectorsPerBlock};
    if (label.value != kCorruptValue && std::exchange(previous_key, key) != key) {
      host_masks_[key] |= 1U << host_index;
    }
  }
}

void DurabilityChecker::record_received_entry(std::span<const std::byte> data) {
  for (size_t offset = 0; offset < data.size(); offset += kSectorSize) {
    const SectorLabel label = decode_label(data.subspan(offset));
    received_blocks_.emplace(label.value, label.sector / kSectorsPerBlock);
  }
}

void DurabilityChecker::record_requested_data(const History& history, uint64_t first_block,
                                              std::span<const std::byte> data) {
  for (size_t offset = 0; offset < data.size(); offset += kSectorSize) {
    if (const SectorLabel label = decode_label(data.subspan(offset));
        label.value != kCorruptValue) {
      requested_blocks_.emplace(label.value, label.sector / kSectorsPerBlock);
    } else {
      write_counts_by_zeroed_sector_[first_block * kSectorsPerBlock + offset / kSectorSize] =
          history.writes.size();
    }
  }
}

Violation DurabilityChecker::check_acknowledgement(const History& history, WriteId id) const {
  const WriteRecord& write = history.writes[id];
  for (uint64_t block = write.sectors.begin / kSectorsPerBlock;
       !write.is_zeroes && block * kSectorsPerBlock < write.sectors.end; ++block) {
    if (Violation violation = check_block(history, id, block);
        violation && !is_block_overwritten(history, id, block)) {
      return violation;
    }
  }
  return std::nullopt;
}

Violation DurabilityChecker::check_block(const History& history, WriteId id, uint64_t block) const {
  const auto entry = host_masks_.find({id, block});
  const int host_count = entry == host_masks_.end() ? 0 : std::popcount(entry->second);
  if (host_count < 2) {
    return fmt::format("durability: the block at {} of {} is durable on host_count={}",
                       format_sector(block * kSectorsPerBlock), format_write(history, id),
                       host_count);
  }
  if (!received_blocks_.contains({id, block})) {
    return fmt::format("reachability: no second voter has received the block at {} of {}",
                       format_sector(block * kSectorsPerBlock), format_write(history, id));
  }
  return std::nullopt;
}

bool DurabilityChecker::is_block_overwritten(const History& history, WriteId id,
                                             uint64_t block) const {
  // Only a write with a partial block can be overtaken.
  const Interval sectors = history.writes[id].sectors;
  if ((sectors.begin % kSectorsPerBlock == 0 && sectors.end % kSectorsPerBlock == 0) ||
      requested_blocks_.contains({id, block})) {
    return false;
  }
  const auto is_overwritten = [&](SectorAddress sector) {
    for (WriteId later_id = id + 1; later_id < history.writes.size(); ++later_id) {
      const WriteRecord& later = history.writes[later_id];
      if (later.covers(sector) &&
          (later.is_zeroes ? has_trim_taken_effect(history, later_id, sector)
                           : !check_block(history, later_id, block))) {
        return true;
      }
    }
    return false;
  };
  for (SectorAddress sector = block * kSectorsPerBlock; sector < (block + 1) * kSectorsPerBlock;
       ++sector) {
    if (history.writes[id].covers(sector) && !is_overwritten(sector)) {
      return false;
    }
  }
  return true;
}

bool DurabilityChecker::has_trim_taken_effect(const History& history, WriteId trim_id,
                                              SectorAddress sector) const {
  const auto entry = write_counts_by_zeroed_sector_.find(sector % make_sector_address(1, 0));
  return history.writes[trim_id].acknowledged != kNever ||
         (entry != write_counts_by_zeroed_sector_.end() && entry->second > trim_id);
}

}  // namespace steadydisk::sim
