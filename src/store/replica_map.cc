#include "store/replica_map.h"

#include <algorithm>

#include "base/check.h"
#include "store/block_reader.h"
#include "store/versions/change_scan.h"
#include "store/versions/extent_record.h"
#include "store/versions/trim_analysis.h"

namespace steadydisk {
namespace {

const ExtentVersions* find_loaded_versions(const MapPage* page) {
  if (page == nullptr || page->cached == nullptr || page->cached->get_versions() == nullptr) {
    return nullptr;
  }
  page->cached->record_use();
  return page->cached->get_versions();
}

struct Pin {
  std::vector<std::shared_ptr<void>> holds;
  size_t pending_count = 1;
  Result<> result;
  Callback<Result<>> on_loaded;
};

}  // namespace

PageUsage ReplicaMap::get_page_usage() const {
  const PagedMap* map = find_map();
  return map != nullptr ? map->get_usage() : PageUsage{};
}

const MapPage* ReplicaMap::find_page(BlockNumber block) const {
  const PagedMap* map = find_map();
  return map != nullptr && block < kBlocksPerGroup ? map->find_page(block / kBlocksPerExtent)
                                                   : nullptr;
}

uint32_t ReplicaMap::find_first_paged_number(Interval numbers) const {
  const PagedMap* map = find_map();
  const uint32_t number = map != nullptr ? map->find_next_number(numbers.begin) : kExtentsPerGroup;
  return number < kExtentsPerGroup ? std::min<uint64_t>(number, numbers.end) : numbers.end;
}

bool ReplicaMap::is_loaded(BlockRange blocks) const {
  for (Interval numbers = get_extent_numbers(blocks);
       (numbers.begin = find_first_paged_number(numbers)) < numbers.end; ++numbers.begin) {
    if (find_loaded_versions(find_page(numbers.begin * kBlocksPerExtent)) == nullptr) {
      return false;
    }
  }
  return true;
}

std::shared_ptr<void> ReplicaMap::pin_extents(const IntervalSet& extent_numbers, LogIndex min_index,
                                              IoClass io_class, Callback<Result<>> on_loaded) {
  const auto pin = std::make_shared<Pin>(Pin{.on_loaded = std::move(on_loaded)});
  auto finish_load = core_.device.bind_callback(
      lifetime_.bind([weak_pin = std::weak_ptr(pin)](const Result<>& result) {
        if (const std::shared_ptr<Pin> live_pin = weak_pin.lock()) {
          live_pin->result = result ? live_pin->result : result;
          if (--live_pin->pending_count == 0) {
            std::exchange(live_pin->on_loaded, nullptr)(live_pin->result);
          }
        }
      }));
  for (const Interval numbers : extent_numbers.get_intervals()) {
    for (uint32_t number = numbers.begin; number < numbers.end; ++number) {
      pin->holds.push_back(core_.extent_pins.pin_extent({replica_.get_member_id(), number}));
      const MapPage* page = find_page(number * kBlocksPerExtent);
      if (page == nullptr || page->descriptor.highest_index < min_index) {
        continue;
      }
      const PageHandle handle = core_.pager->get_cache().get_handle(*page);
      pin->holds.push_back(handle);
      if (handle->get_versions() == nullptr) {
        ++pin->pending_count;
        core_.pager->get_cache().load_page(handle, io_class, finish_load);
      }
    }
  }
  core_.loop.defer([finish_load]() mutable { finish_load(Result<>{}); });
  return pin;
}

std::vector<uint32_t> ReplicaMap::list_damaged_extents() const {
  std::vector<uint32_t> numbers;
  if (const PagedMap* map = find_map();
      map != nullptr && core_.pager->get_cache().get_damaged_page_count() > 0) {
    for (uint32_t number = map->find_next_number(0); number < kExtentsPerGroup;
         number = map->find_next_number(number + 1)) {
      if (map->find_page(number)->is_damaged) {
        numbers.push_back(number);
      }
    }
  }
  return numbers;
}

void ReplicaMap::discard_damaged_page(uint32_t extent_number) {
  if (const MapPage* page = find_page(extent_number * kBlocksPerExtent);
      page != nullptr && page->is_damaged) {
    core_.pager->get_writer().discard_page(*find_map(), extent_number);
    core_.pager->schedule_steps();
  }
}

StoredVersion ReplicaMap::resolve_block(BlockNumber block, LogIndex as_of_index) const {
  const StoredVersion buffered = replica_.get_versions().resolve_block(block, as_of_index);
  const MapPage* page = find_page(block);
  if (page == nullptr || buffered.index > page->descriptor.highest_index) {
    return buffered;
  }
  const ExtentVersions* versions = find_loaded_versions(page);
  STEADYDISK_CHECK(versions != nullptr, "the map page is not pinned: member_id={} block={}",
                   replica_.get_member_id(), block);
  return select_version(versions->resolve_block(block % kBlocksPerExtent, as_of_index), buffered);
}

bool ReplicaMap::contains_version(BlockNumber block, LogIndex index) const {
  const auto contains = [&](const ExtentVersions* extent) {
    return extent != nullptr && extent->contains_version(block % kBlocksPerExtent, index);
  };
  return contains(replica_.get_versions().find_extent(block)) ||
         contains(find_loaded_versions(find_page(block)));
}

bool ReplicaMap::is_version_needed(BlockNumber block, LogIndex index) const {
  const auto is_needed = [&](const ExtentVersions* extent) {
    return extent == nullptr ||
           extent->is_version_needed(block % kBlocksPerExtent, index, replica_.get_applied_state());
  };
  return is_needed(replica_.get_versions().find_extent(block)) &&
         is_needed(find_loaded_versions(find_page(block)));
}

std::shared_ptr<const VersionMap> ReplicaMap::find_merged_extent(BlockRange blocks) const {
  const MapPage* page = find_page(blocks.first);
  if (is_several_extents(blocks) || find_loaded_versions(page) == nullptr) {
    return nullptr;
  }
  return core_.merged_extents.get_merged_extent(
      core_.pager->get_cache().get_handle(*page), blocks.first / kBlocksPerExtent,
      replica_.get_versions().find_extent(blocks.first), replica_.get_applied_state());
}

bool ReplicaMap::can_trim_free_space(BlockRange blocks) const {
  const Interval numbers = get_extent_numbers(blocks);
  if (find_first_paged_number(numbers) == numbers.end) {
    return steadydisk::can_trim_free_space(replica_.get_versions(), blocks);
  }
  const std::shared_ptr<const VersionMap> merged = find_merged_extent(blocks);
  return !merged || steadydisk::can_trim_free_space(*merged, blocks);
}

bool ReplicaMap::is_trim_retaining(BlockRange blocks) const {
  const GroupState& state = replica_.get_applied_state();
  const Interval numbers = get_extent_numbers(blocks);
  if (find_first_paged_number(numbers) == numbers.end ||
      (state.snapshots.empty() && !state.head.has_previous_indexes())) {
    return steadydisk::is_trim_retaining(replica_.get_versions(), blocks, state);
  }
  const std::shared_ptr<const VersionMap> merged = find_merged_extent(blocks);
  return !merged || steadydisk::is_trim_retaining(*merged, blocks, state);
}

BlockRange ReplicaMap::widen_trim(BlockRange blocks, Interval extent_numbers) const {
  if (const PagedMap* map = find_map()) {
    const uint32_t number = blocks.first / kBlocksPerExtent;
    if (map->find_page(number) != nullptr) {
      return blocks;
    }
    extent_numbers = {std::max<uint64_t>(extent_numbers.begin, map->find_unpaged_start(number)),
                      std::min<uint64_t>(extent_numbers.end, map->find_next_number(number))};
  }
  return steadydisk::widen_trim(replica_.get_versions(), blocks, extent_numbers,
                                replica_.get_applied_state());
}

BlockChanges ReplicaMap::list_changes(ChangeQuery query, BlockNumber base_end) const {
  const VersionMap& buffer = replica_.get_versions();
  const LogIndex threshold = query.replaced_by_index ? query.as_of_index : query.base_index;
  const auto truncate_query = [&](uint32_t end_number) {
    query.blocks.count =
        std::min(query.blocks.get_end(), end_number * kBlocksPerExtent) - query.blocks.first;
  };
  for (Interval numbers = get_extent_numbers(query.blocks);
       (numbers.begin = find_first_paged_number(numbers)) < numbers.end; ++numbers.begin) {
    const BlockNumber block = numbers.begin * kBlocksPerExtent;
    const ExtentVersions* extent = buffer.find_extent(block);
    if (find_page(block)->descriptor.highest_index <= threshold &&
        (extent == nullptr || extent->get_highest_index() <= threshold)) {
      continue;
    }
    if (block > query.blocks.first) {
      truncate_query(numbers.begin);
      break;
    }
    truncate_query(numbers.begin + 1);
    const std::shared_ptr<const VersionMap> merged = find_merged_extent(query.blocks);
    STEADYDISK_CHECK(merged != nullptr, "the map page is not pinned: member_id={} block={}",
                     replica_.get_member_id(), block);
    return scan_changes(*merged, query, base_end);
  }
  return scan_changes(buffer, query, base_end);
}

void ReplicaMap::read_blocks(BlockRange blocks, LogIndex as_of_index, IoClass io_class,
                             Callback<BlockData> on_done) {
  STEADYDISK_CHECK(blocks.count <= kMaxTransferBlocks, "block_count={}", blocks.count);
  const MapPage* page = find_page(blocks.first);
  DataArea::VersionList versions;
  bool needs_page = false;
  for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
    versions.push_back(replica_.get_versions().resolve_block(block, as_of_index));
    needs_page |= page != nullptr && versions.back().index <= page->descriptor.highest_index;
  }
  if (needs_page) {
    const ExtentVersions* paged = find_loaded_versions(page);
    if (paged == nullptr) {
      PageCache& cache = core_.pager->get_cache();
      PageHandle handle = cache.get_handle(*page);
      handle->record_use();
      read_paged_blocks(core_.device, *core_.data_area, cache,
                        {blocks, as_of_index, io_class, std::move(versions), std::move(handle),
                         lifetime_.bind(std::move(on_done))});
      return;
    }
    for (uint32_t offset = blocks.first % kBlocksPerExtent; StoredVersion & version : versions) {
      version = select_version(paged->resolve_block(offset++, as_of_index), version);
    }
  }
  read_resolved_blocks(core_.device, *core_.data_area, blocks.first, versions, io_class, lifetime_,
                       std::move(on_done));
}

size_t ReplicaMap::run_scan_step(VersionQuery query, ScanStep step) {
  const BlockNumber end_block = std::min(query.end_block, kBlocksPerGroup);
  Interval numbers;
  if (query.start.block < end_block) {
    numbers = get_extent_numbers({query.start.block, end_block - query.start.block});
  }
  for (; (numbers.begin = find_first_paged_number(numbers)) < numbers.end; ++numbers.begin) {
    const BlockNumber block = numbers.begin * kBlocksPerExtent;
    const MapPage& page = *find_page(block);
    // Such a page has no selected version, and replaces none.
    if (!query.indexes.intersects({0, page.descriptor.highest_index + 1})) {
      continue;
    }
    if (block > query.start.block) {
      query.end_block = block;
      break;
    }
    query.end_block = std::min(query.end_block, block + kBlocksPerExtent);
    const std::shared_ptr<const VersionMap> merged = find_merged_extent({block, kBlocksPerExtent});
    return merged ? step(merged.get(), query, replica_.get_applied_state())
                  : run_scan_step_after_load(page, std::move(query), std::move(step));
  }
  return step(&replica_.get_versions(), query, replica_.get_applied_state());
}

size_t ReplicaMap::run_scan_step_after_load(const MapPage& page, VersionQuery query,
                                            ScanStep step) {
  const ExtentVersions* current = replica_.get_versions().find_extent(query.start.block);
  ExtentVersions buffer = current != nullptr ? copy_extent(*current) : ExtentVersions{};
  std::vector<Slot> slots = list_extent_slots(buffer);
  for (const Slot slot : slots) {
    core_.data_area->pin_slot(slot);
  }
  const PageHandle handle = core_.pager->get_cache().get_handle(page);
  auto finish_load =
      lifetime_.bind([handle, buffer = std::move(buffer), state = replica_.get_applied_state(),
                      query = std::move(query), step = std::move(step)](bool is_loaded) mutable {
        const std::shared_ptr<const VersionMap> merged =
            is_loaded ? make_merged_extent(*handle->get_versions(),
                                           query.start.block / kBlocksPerExtent, &buffer, state)
                      : nullptr;
        step(merged.get(), query, state);
      });
  core_.pager->get_cache().load_page(
      handle, IoClass::kBackground,
      core_.device.bind_callback(
          [&data_area = *core_.data_area, slots = std::move(slots),
           finish_load = std::move(finish_load)](const Result<>& result) mutable {
            finish_load(result.has_value());
            for (const Slot slot : slots) {
              data_area.unpin_slot(slot);
            }
          }));
  return page.descriptor.size_bytes + core_.scheduler.get_step_bytes() +
         2 * BackgroundScheduler::kOperationCostBytes;
}

}  // namespace steadydisk
