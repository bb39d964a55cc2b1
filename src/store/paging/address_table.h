#pragma once

#include <array>
#include <memory>
#include <optional>

#include "store/versions/extent_versions.h"

namespace steadydisk {

// What a read of an extent's newest versions needs, in a third of their memory: a slot and a
// checksum for each *unit*. A unit is an aligned pair of blocks, or one block if many pairs are not
// in adjacent slots. It has no indexes, so it cannot name a corrupt version.
class AddressTable {
 public:
  explicit AddressTable(const ExtentVersions& extent);

  // The checksum of a pair. It changes with that of either block.
  static Checksum combine_checksums(Checksum first, Checksum second) {
    return first + second * 0x9e3779b3;
  }

  uint32_t get_unit_block_count() const { return slots_[1] ? 1 : 2; }
  // The first slot of the unit that holds `offset`. With kNoSlot, the unit reads as zero. None if
  // one slot cannot describe its blocks.
  std::optional<Slot> find_slot(uint32_t offset) const {
    const Slot slot = get_value(slots_, offset);
    return slot != kSplitSlot ? std::optional(slot) : std::nullopt;
  }
  bool has_checksums() const { return checksums_[0] != nullptr; }
  Checksum get_checksum(uint32_t offset) const { return get_value(checksums_, offset); }
  // Halves the memory. Only the page can then verify a read.
  void drop_checksums() { checksums_ = {}; }
  size_t get_memory_bytes() const {
    return sizeof(Part) * (slots_[1] ? 2 : 1) * (has_checksums() ? 2 : 1);
  }

 private:
  static constexpr uint32_t kValuesPerPart = kBlocksPerExtent / 2;
  static constexpr Slot kSplitSlot = 1;  // It lies in the superblock area.

  struct Part : PooledObject<Part> {
    std::array<uint32_t, kValuesPerPart> values;
  };
  using Parts = std::array<std::unique_ptr<Part>, 2>;

  uint32_t get_value(const Parts& parts, uint32_t offset) const {
    const uint32_t index = slots_[1] ? offset : offset / 2;
    return parts[index / kValuesPerPart]->values[index % kValuesPerPart];
  }
  void create_parts(size_t part_index);
  void set_unit(uint32_t index, Slot slot, Checksum checksum);

  Parts slots_;
  Parts checksums_;
};

}  // namespace steadydisk
