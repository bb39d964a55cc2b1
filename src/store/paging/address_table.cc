#include "store/paging/address_table.h"

namespace steadydisk {
namespace {

// A read of a split pair loads the page. Below 1% of the reads, that does not set their p99.
constexpr uint32_t kMaxSplitPairCount = 4;

}  // namespace

AddressTable::AddressTable(const ExtentVersions& extent) {
  create_parts(0);
  uint32_t split_count = 0;
  for (uint32_t pair = 0; pair < kValuesPerPart && split_count <= kMaxSplitPairCount; ++pair) {
    const StoredVersion first = extent.get_newest_version(2 * pair);
    const StoredVersion second = extent.get_newest_version(2 * pair + 1);
    if (first.has_data() && uint64_t{first.slot} + 1 == second.slot) {
      set_unit(pair, first.slot, combine_checksums(first.checksum, second.checksum));
    } else if (first.has_data() || second.has_data()) {
      set_unit(pair, kSplitSlot, 0);
      ++split_count;
    }
  }
  if (split_count > kMaxSplitPairCount) {
    create_parts(1);
    for (uint32_t offset = 0; offset < kBlocksPerExtent; ++offset) {
      const StoredVersion version = extent.get_newest_version(offset);
      set_unit(offset, version.slot, version.checksum);
    }
  }
}

void AddressTable::create_parts(size_t part_index) {
  slots_[part_index] = std::make_unique<Part>();
  checksums_[part_index] = std::make_unique<Part>();
}

void AddressTable::set_unit(uint32_t index, Slot slot, Checksum checksum) {
  slots_[index / kValuesPerPart]->values[index % kValuesPerPart] = slot;
  checksums_[index / kValuesPerPart]->values[index % kValuesPerPart] = checksum;
}

}  // namespace steadydisk
