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

Violation DurabilityChecker::check_acknowledgement(const History& history, WriteId id) const {
  const WriteRecord& write = history.writes[id];
  for (uint64_t block = write.sectors.begin / kSectorsPerBlock;
       !write.is_zeroes && block * kSectorsPerBlock < write.sectors.end; ++block) {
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
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
