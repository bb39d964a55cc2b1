#include "store/versions/page_directory.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace steadydisk {
namespace {

// The pieces are the bitmap's chunks, and then the maps.
constexpr MemberId kFirstMapPieceId = PageDirectory::kFirstPieceId + (1 << 16);
constexpr MapId kMaxMapId = MapId{1} << 47;
constexpr size_t kPagesPerImage = 128;
// Upper bounds on encoded sizes. A page's includes its share of the header of each further image.
constexpr size_t kImageHeaderBytes = 32;
constexpr size_t kPageImageBytes = 39;

PageUsage get_page_usage(const PageDescriptor& descriptor) {
  return {.page_count = 1,
          .page_bytes = descriptor.size_bytes,
          .slot_count = descriptor.slot_count,
          .retained_slot_count = descriptor.retained_slot_count,
          .image_bytes = kPageImageBytes + descriptor.blocks.size() * sizeof(PageBlockRun)};
}

bool is_valid_descriptor(const PageDescriptor& descriptor) {
  uint64_t block_count = 0;
  for (const PageBlockRun& run : descriptor.blocks) {
    if (run.count == 0) {
      return false;
    }
    block_count += run.count;
  }
  return block_count > 0 &&
         block_count == (uint64_t{descriptor.size_bytes} + kBlockSize - 1) / kBlockSize;
}

}  // namespace

void PageUsage::replace_part(const PageUsage& old_part, const PageUsage& new_part) {
  page_count += new_part.page_count - old_part.page_count;
  page_bytes += new_part.page_bytes - old_part.page_bytes;
  slot_count += new_part.slot_count - old_part.slot_count;
  retained_slot_count += new_part.retained_slot_count - old_part.retained_slot_count;
  image_bytes += new_part.image_bytes - old_part.image_bytes;
  memory_bytes += new_part.memory_bytes - old_part.memory_bytes;
}

PagedMap::PagedMap(const PagedMapLabel& label)
    : label_(label), usage_{.image_bytes = kImageHeaderBytes, .memory_bytes = sizeof(PagedMap)} {}

uint32_t PagedMap::find_next_number(uint32_t number) const {
  for (; number < kExtentsPerGroup; number = (number / kPagesPerChunk + 1) * kPagesPerChunk) {
    if (const uint32_t mask = masks_[number / kPagesPerChunk] >> number % kPagesPerChunk) {
      return number + std::countr_zero(mask);
    }
  }
  return kExtentsPerGroup;
}

uint32_t PagedMap::find_unpaged_start(uint32_t number) const {
  while (number > 0 && find_page(number - 1) == nullptr) {
    const uint32_t index = (number - 1) / kPagesPerChunk;
    number = masks_[index] == 0 ? index * kPagesPerChunk : number - 1;
  }
  return number;
}

void PagedMap::set_page(uint32_t number, PageDescriptor descriptor) {
  const size_t index = number / kPagesPerChunk;
  if (!chunks_[index]) {
    chunks_[index] = std::make_unique<Chunk>();
    usage_.memory_bytes += round_to_size_class(sizeof(Chunk));
  }
  MapPage& page = chunks_[index]->pages[number % kPagesPerChunk];
  STEADYDISK_CHECK(page.cached == nullptr && !page.is_damaged, "extent_number={}", number);
  usage_.replace_part(find_page(number) != nullptr ? get_page_usage(page.descriptor) : PageUsage{},
                      get_page_usage(descriptor));
  page.descriptor = std::move(descriptor);
  masks_[index] |= uint32_t{1} << number % kPagesPerChunk;
}

void PagedMap::erase_page(uint32_t number) {
  const MapPage* page = find_page(number);
  if (page == nullptr) {
    return;
  }
  STEADYDISK_CHECK(page->cached == nullptr && !page->is_damaged, "extent_number={}", number);
  usage_.replace_part(get_page_usage(page->descriptor), {});
  const size_t index = number / kPagesPerChunk;
  masks_[index] &= ~(uint32_t{1} << number % kPagesPerChunk);
  if (masks_[index] == 0) {
    chunks_[index].reset();
    usage_.memory_bytes -= round_to_size_class(sizeof(Chunk));
  }
}

const PagedMap* PageDirectory::find_map(MapId map_id) const {
  const auto entry = maps_.find(map_id);
  return entry != maps_.end() ? &entry->second : nullptr;
}

PagedMapLabel PageDirectory::make_live_label(MemberId member_id) const {
  const PagedMap* map = find_live_map(member_id);
  return map != nullptr ? map->get_label()
                        : PagedMapLabel{maps_.empty() ? 1 : maps_.rbegin()->first + 1, member_id};
}

uint64_t PageDirectory::get_image_bytes() const {
  return usage_.image_bytes + slots_.get_chunk_count() * (kImageHeaderBytes + kPoolSpanBytes);
}

uint64_t PageDirectory::get_memory_bytes() const {
  return usage_.memory_bytes + slots_.get_chunk_count() * kPoolSpanBytes;
}

bool PageDirectory::apply_change(change::ReplacePage& change) {
  return modify_map(change.map, [&](PagedMap& map) {
    if (change.extent_number >= kExtentsPerGroup ||
        (change.page && !is_valid_descriptor(*change.page))) {
      return false;
    }
    change.page ? map.set_page(change.extent_number, *std::move(change.page))
                : map.erase_page(change.extent_number);
    return true;
  });
}

bool PageDirectory::apply_change(change::DefinePages& change) {
  return modify_map(change.map, [&](PagedMap& map) {
    for (auto& [number, descriptor] : change.pages) {
      if (number >= kExtentsPerGroup || !is_valid_descriptor(descriptor)) {
        return false;
      }
      map.set_page(number, std::move(descriptor));
    }
    return true;
  });
}

bool PageDirectory::apply_change(const change::UpdatePagedSlots& change) {
  slots_.erase_slots(change.removed_slots);
  slots_.insert_slots(change.added_slots);
  return true;
}

bool PageDirectory::apply_change(const change::DefinePagedSlots& change) {
  return slots_.load_chunk(change.chunk_number, change.words);
}

void PageDirectory::delete_replica(MemberId member_id) {
  if (const auto entry = live_maps_.extract(member_id)) {
    entry.mapped()->mark_deleted();
    deleted_slot_count_ += entry.mapped()->get_usage().slot_count;
  }
}

bool PageDirectory::merge_shard(PageDirectory shard) {
  maps_.merge(shard.maps_);
  if (!shard.maps_.empty()) {
    return false;
  }
  live_maps_.merge(shard.live_maps_);
  usage_.replace_part({}, shard.usage_);
  deleted_slot_count_ += shard.deleted_slot_count_;
  if (shard.slots_.get_chunk_count() > 0) {
    slots_ = std::move(shard.slots_);
  }
  return true;
}

bool PageDirectory::encode_next_image(MemberId& piece_id, BlockNumber& next_block,
                                      Encoder& encoder) const {
  for (uint64_t number = piece_id < kFirstPieceId ? 0 : piece_id - kFirstPieceId + 1;
       number < slots_.get_chunk_end(); ++number) {
    if (const std::span<const uint64_t> words = slots_.get_chunk_words(number); !words.empty()) {
      encoder.encode(Change(
          change::DefinePagedSlots{static_cast<uint16_t>(number), {words.begin(), words.end()}}));
      piece_id = kFirstPieceId + number;
      return true;
    }
  }
  for (auto entry = maps_.lower_bound(std::max(piece_id, kFirstMapPieceId) - kFirstMapPieceId);
       entry != maps_.end(); ++entry) {
    const auto& [map_id, map] = *entry;
    if (std::exchange(piece_id, kFirstMapPieceId + map_id) != kFirstMapPieceId + map_id) {
      next_block = 0;
    }
    change::DefinePages image{map.get_label()};
    uint32_t number = map.find_next_number(next_block / kBlocksPerExtent);
    for (; number < kExtentsPerGroup && image.pages.size() < kPagesPerImage;
         number = map.find_next_number(number + 1)) {
      image.pages.push_back({static_cast<uint16_t>(number), map.find_page(number)->descriptor});
    }
    next_block = number * kBlocksPerExtent;
    if (!image.pages.empty()) {
      encoder.encode(Change(std::move(image)));
      return true;
    }
  }
  return false;
}

bool PageDirectory::modify_map(const PagedMapLabel& label,
                               absl::FunctionRef<bool(PagedMap&)> function) {
  if (label.map_id == 0 || label.map_id > kMaxMapId) {
    return false;
  }
  const auto [entry, is_new] = maps_.try_emplace(label.map_id, label);
  PagedMap& map = entry->second;
  if (is_new ? !label.is_deleted && !live_maps_.try_emplace(label.member_id, &map).second
             : map.get_label() != label) {
    return false;
  }
  const PageUsage old_usage = is_new ? PageUsage{} : map.get_usage();
  const bool is_valid = function(map);
  const bool is_empty = map.get_usage().page_count == 0;
  replace_usage(label, old_usage, is_empty ? PageUsage{} : map.get_usage());
  if (is_empty) {
    if (!label.is_deleted) {
      live_maps_.erase(label.member_id);
    }
    maps_.erase(entry);
  }
  return is_valid;
}

void PageDirectory::replace_usage(const PagedMapLabel& label, const PageUsage& old_part,
                                  const PageUsage& new_part) {
  usage_.replace_part(old_part, new_part);
  deleted_slot_count_ += label.is_deleted ? new_part.slot_count - old_part.slot_count : 0;
}

}  // namespace steadydisk
