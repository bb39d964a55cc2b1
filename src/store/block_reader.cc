#include "store/block_reader.h"

#include <algorithm>
#include <array>

#include "store/slot_order.h"
#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

using VersionList = DataArea::VersionList;

Checksum get_zero_block_checksum() {
  static const Checksum checksum = compute_checksum(std::array<std::byte, kBlockSize>{});
  return checksum;
}

BlockData make_block_data(BlockNumber first_block, const VersionList& versions,
                          SlotData slot_data) {
  BlockData result{.data = std::move(slot_data.data)};
  for (uint32_t block = 0; block < versions.size(); ++block) {
    const StoredVersion& version = versions[block];
    result.checksums.push_back(version.has_data() ? version.checksum : get_zero_block_checksum());
    if (slot_data.is_corrupt[block]) {
      result.corrupt_versions.push_back(
          {{first_block + block, 1}, version.index, false, version.checksum});
    }
  }
  return result;
}

BlockData make_damaged_map_data(BlockRange blocks) {
  SlotData slot_data{Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize)};
  slot_data.is_corrupt.set();
  BlockData result = make_block_data(blocks.first, VersionList(blocks.count), std::move(slot_data));
  result.is_map_damaged = true;
  return result;
}

// The page is loaded.
VersionList resolve_blocks(const PagedRead& read) {
  VersionList versions;
  for (const StoredVersion& buffered : read.buffered_versions) {
    const uint32_t offset = read.blocks.first % kBlocksPerExtent + versions.size();
    versions.push_back(select_version(
        read.page->get_versions()->resolve_block(offset, read.as_of_index), buffered));
  }
  return versions;
}

// Reads whole units of an address table, in block order.
class AddressRead {
 public:
  // False if the table cannot resolve every block.
  [[nodiscard]] bool resolve_units(const PagedRead& read) {
    const AddressTable* table = read.page->get_addresses();
    const LogIndex highest_index = read.page->get_descriptor().highest_index;
    if (table == nullptr || read.as_of_index < highest_index) {
      return false;
    }
    const bool has_checksums = table->has_checksums();
    const uint32_t unit_size = table->get_unit_block_count();
    std::optional<uint32_t> unit_offset;  // Of the last unit that was added.
    size_t unit_index = 0;
    for (const StoredVersion& buffered : read.buffered_versions) {
      const uint32_t offset = read.blocks.first % kBlocksPerExtent + block_indexes_.size();
      if (buffered.index > highest_index) {
        block_indexes_.push_back(add_unit(buffered.slot, buffered.checksum, 1));
        continue;
      }
      const std::optional<Slot> slot = table->find_slot(offset);
      if (buffered.index != 0 || !slot) {
        return false;
      }
      if (unit_offset != offset - offset % unit_size) {
        unit_offset = offset - offset % unit_size;
        unit_index = add_unit(*slot, has_checksums ? table->get_checksum(offset) : 0, unit_size);
        needs_page_ |= !has_checksums && *slot != kNoSlot;
      }
      block_indexes_.push_back(unit_index + offset % unit_size);
    }
    return versions_.size() <= kMaxTransferBlocks;
  }

  // True if only the page can verify the data.
  bool needs_page() const { return needs_page_; }
  const VersionList& get_versions() const { return versions_; }

  // Keeps only the requested blocks of `slot_data`, and returns their actual checksums. Sets
  // `is_intact` if every unit matches.
  VersionList extract_blocks(SlotData& slot_data, bool& is_intact) const {
    VersionList actual = versions_;
    for (size_t index = 0; index < actual.size(); ++index) {
      if (actual[index].has_data()) {
        actual[index].checksum =
            compute_checksum(slot_data.data.get_bytes().subspan(index * kBlockSize, kBlockSize));
      }
    }
    is_intact = slot_data.is_corrupt.none() && !needs_page_;
    for (size_t index = 0; index < actual.size(); index += starts_pair_[index] ? 2 : 1) {
      is_intact &= versions_[index].checksum ==
                   (starts_pair_[index] ? AddressTable::combine_checksums(
                                              actual[index].checksum, actual[index + 1].checksum)
                                        : actual[index].checksum);
    }
    SlotData requested{gather_blocks(slot_data.data, block_indexes_)};
    VersionList versions;
    for (const uint32_t index : block_indexes_) {
      requested.is_corrupt[versions.size()] = slot_data.is_corrupt[index];
      versions.push_back(actual[index]);
    }
    slot_data = std::move(requested);
    return versions;
  }

 private:
  // Returns the index of its first block.
  size_t add_unit(Slot slot, Checksum checksum, uint32_t block_count) {
    const size_t index = versions_.size();
    versions_.push_back({0, slot, checksum});
    if (block_count == 2) {
      starts_pair_.set(index);
      versions_.push_back({0, slot != kNoSlot ? slot + 1 : kNoSlot});
    }
    return index;
  }

  bool needs_page_ = false;
  VersionList versions_;  // The first block of a unit has the unit's checksum.
  std::bitset<2 * kMaxTransferBlocks> starts_pair_;
  absl::InlinedVector<uint32_t, 4> block_indexes_;  // In `versions_`, of each requested block.
};

void load_page(StoreDevice& device, PageCache& cache, PagedRead read,
               Callback<PagedRead&, bool /*is_loaded*/> on_done) {
  if (read.page->get_versions() != nullptr) {
    on_done(read, true);
    return;
  }
  const PageHandle page = read.page;
  const IoClass io_class = read.io_class;
  cache.load_page(page, io_class,
                  device.bind_callback(
                      [read = std::move(read), on_done = std::move(on_done)](
                          const Result<>& result) mutable { on_done(read, result.has_value()); }));
}

// The slots may have been reused since, so it judges the data that has been read.
void verify_with_page(StoreDevice& device, DataArea& data_area, PageCache& cache, PagedRead read,
                      const VersionList& actual, SlotData slot_data) {
  load_page(device, cache, std::move(read),
            [&data_area, actual, slot_data = std::move(slot_data)](PagedRead& loaded,
                                                                   bool is_loaded) mutable {
              if (!is_loaded) {
                loaded.on_done(make_damaged_map_data(loaded.blocks));
                return;
              }
              const VersionList versions = resolve_blocks(loaded);
              for (size_t block = 0; block < versions.size(); ++block) {
                if (versions[block].checksum != actual[block].checksum) {
                  slot_data.is_corrupt.set(block);
                  data_area.start_read_back_check();
                }
              }
              loaded.on_done(make_block_data(loaded.blocks.first, versions, std::move(slot_data)));
            });
}

void read_after_load(StoreDevice& device, DataArea& data_area, PageCache& cache, PagedRead read) {
  // The page's own slots need no pin, because only a loaded page releases them.
  const auto visit_slots = [&data_area](const PagedRead& pending, void (DataArea::*method)(Slot)) {
    for (const StoredVersion& version : pending.buffered_versions) {
      if (version.has_data()) {
        (data_area.*method)(version.slot);
      }
    }
  };
  visit_slots(read, &DataArea::pin_slot);
  load_page(
      device, cache, std::move(read), [&data_area, visit_slots](PagedRead& loaded, bool is_loaded) {
        const VersionList versions = is_loaded ? resolve_blocks(loaded) : VersionList{};
        if (std::ranges::none_of(versions, &StoredVersion::has_data)) {
          visit_slots(loaded, &DataArea::unpin_slot);
          loaded.on_done(is_loaded ? BlockData{} : make_damaged_map_data(loaded.blocks));
          return;
        }
        data_area.read_slots(versions, loaded.io_class,
                             [first_block = loaded.blocks.first, versions,
                              on_done = std::move(loaded.on_done)](SlotData data) mutable {
                               on_done(make_block_data(first_block, versions, std::move(data)));
                             });
        visit_slots(loaded, &DataArea::unpin_slot);
      });
}

}  // namespace

void read_resolved_blocks(StoreDevice& device, DataArea& data_area, BlockNumber first_block,
                          const VersionList& versions, IoClass io_class, const Lifetime& lifetime,
                          Callback<BlockData> on_done) {
  if (std::ranges::none_of(versions, &StoredVersion::has_data)) {
    device.defer_callback(
        lifetime.bind([on_done = std::move(on_done)]() mutable { on_done(BlockData{}); }));
    return;
  }
  data_area.read_slots(
      versions, io_class,
      lifetime.bind([first_block, versions, on_done = std::move(on_done)](SlotData data) mutable {
        on_done(make_block_data(first_block, versions, std::move(data)));
      }));
}

void read_paged_blocks(StoreDevice& device, DataArea& data_area, PageCache& cache, PagedRead read) {
  AddressRead units;
  if (!units.resolve_units(read)) {
    read_after_load(device, data_area, cache, std::move(read));
    return;
  }
  const VersionList versions = units.get_versions();
  const IoClass io_class = read.io_class;
  if (units.needs_page()) {
    cache.load_page(read.page, io_class, [](const Result<>& /*result*/) {});
  }
  data_area.read_unverified_slots(
      versions, io_class,
      [&device, &data_area, &cache, units = std::move(units),
       read = std::move(read)](SlotData slot_data) mutable {
        bool is_intact = false;
        const VersionList actual = units.extract_blocks(slot_data, is_intact);
        if (!is_intact) {
          verify_with_page(device, data_area, cache, std::move(read), actual, std::move(slot_data));
        } else if (std::ranges::any_of(actual, &StoredVersion::has_data)) {
          read.on_done(make_block_data(read.blocks.first, actual, std::move(slot_data)));
        } else {
          read.on_done(BlockData{});
        }
      });
}

}  // namespace steadydisk
