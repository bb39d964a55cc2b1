#include "store/versions/newest_versions.h"

#include <bit>
#include <cstring>

namespace steadydisk {
namespace {

constexpr uint32_t kBlocksPerMaskBit = kBlocksPerExtent / 64;
// From this many runs on, the dense image is smaller than 16 bytes a run.
constexpr uint32_t kMinDenseRunCount = 800;

size_t count_words(size_t size_bytes) {
  return (size_bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

}  // namespace

uint32_t NewestVersions::find_populated_offset(uint32_t first) const {
  for (uint32_t offset = first; offset < kBlocksPerExtent;) {
    const uint64_t mask = populated_mask_ >> (offset / kBlocksPerMaskBit);
    if ((mask & 1) == 0) {
      offset = (offset / kBlocksPerMaskBit + std::countr_zero(mask)) * kBlocksPerMaskBit;
    } else if (get_version(offset).index != 0) {
      return offset;
    } else {
      ++offset;
    }
  }
  return kBlocksPerExtent;
}

size_t NewestVersions::collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const {
  if (!entries_) {
    return 0;
  }
  size_t slot_count = slots.size();
  slots.resize(slot_count + end - first);
  for (uint32_t offset = first; offset < end; ++offset) {
    const Slot slot = (*entries_)[offset].slot;
    slots[slot_count] = slot;
    slot_count += slot != kNoSlot ? 1 : 0;
  }
  slots.resize(slot_count);
  return end - first;
}

void NewestVersions::set_version(uint32_t offset, StoredVersion version) {
  store_version(offset, version);
  free_arrays_if_empty();
}

void NewestVersions::encode_image(uint32_t first, uint32_t end, ExtentImage& image) const {
  image.is_newest_dense = run_count_ >= kMinDenseRunCount && !high_indexes_;
  if (image.is_newest_dense) {
    const size_t size = (end - first) * sizeof(Entry);
    image.newest.resize(count_words(size));
    std::memcpy(image.newest.data(), &(*entries_)[first], size);
    return;
  }
  image.newest.reserve(size_t{2} * run_count_);
  for (uint32_t offset = find_populated_offset(first); offset < end;
       offset = find_populated_offset(offset + 1)) {
    const StoredVersion version = get_version(offset);
    if (offset == first || is_run_start(offset)) {
      KeyedVersion::make_from_version(offset, version).append_words(image.newest);
    }
    if (!version.has_data()) {
      ++image.newest.back();
    }
  }
}

bool NewestVersions::load_image(uint32_t first, uint32_t end, const ExtentImage& image,
                                LogIndex& highest_index) {
  for (uint32_t offset = find_populated_offset(first); offset < end;
       offset = find_populated_offset(offset + 1)) {
    store_version(offset, {});
  }
  const bool is_valid = image.is_newest_dense
                            ? load_dense_image(first, end, image.newest, highest_index)
                            : load_sparse_image(first, end, image.newest, highest_index);
  free_arrays_if_empty();
  return is_valid;
}

void NewestVersions::allocate_entries() {
  if (!entries_) {
    entries_ = allocate_pooled<Entries>();
    std::memset(entries_.get(), 0, sizeof(Entries));
  }
}

bool NewestVersions::is_run_start(uint32_t offset) const {
  if (offset == kBlocksPerExtent) {
    return false;
  }
  const StoredVersion version = get_version(offset);
  if (version.has_data() || version.index == 0 || offset == 0) {
    return version.index != 0;
  }
  const StoredVersion predecessor = get_version(offset - 1);
  return predecessor.has_data() || predecessor.index != version.index;
}

void NewestVersions::store_version(uint32_t offset, StoredVersion version) {
  allocate_entries();
  if (!high_indexes_ && version.index >> 32 != 0) {
    high_indexes_ = std::make_unique<std::array<uint32_t, kBlocksPerExtent>>();
  }
  Entry& entry = (*entries_)[offset];
  run_count_ -= is_run_start(offset) + is_run_start(offset + 1);
  slot_count_ += version.has_data() - (entry.slot != kNoSlot);
  entry = {static_cast<uint32_t>(version.index), version.slot, version.checksum};
  if (high_indexes_) {
    (*high_indexes_)[offset] = version.index >> 32;
  }
  run_count_ += is_run_start(offset) + is_run_start(offset + 1);
  populated_mask_ |= uint64_t{1} << (offset / kBlocksPerMaskBit);
}

void NewestVersions::free_arrays_if_empty() {
  if (run_count_ == 0) {
    *this = {};
  }
}

// The range is empty. It is copied whole and counted once, which is faster than block by block.
bool NewestVersions::load_dense_image(uint32_t first, uint32_t end,
                                      const std::vector<uint64_t>& words, LogIndex& highest_index) {
  const size_t size = (end - first) * sizeof(Entry);
  if (words.size() != count_words(size)) {
    return false;
  }
  allocate_entries();
  run_count_ -= is_run_start(end);
  std::memcpy(&(*entries_)[first], words.data(), size);
  run_count_ += is_run_start(end);
  populated_mask_ = ~uint64_t{0};

  uint32_t slot_count = 0;
  uint32_t highest_low_index = 0;
  for (uint32_t offset = first; offset < end; ++offset) {
    const Entry& entry = (*entries_)[offset];
    if (entry.slot != kNoSlot && entry.low_index != 0) {
      ++slot_count;
    } else if (entry.slot == kNoSlot && entry.checksum == 0) {
      run_count_ += is_run_start(offset);
    } else {
      return false;
    }
    highest_low_index = std::max(highest_low_index, entry.low_index);
  }
  run_count_ += slot_count;
  slot_count_ += slot_count;
  highest_index = std::max<LogIndex>(highest_index, highest_low_index);
  return true;
}

bool NewestVersions::load_sparse_image(uint32_t first, uint32_t end,
                                       const std::vector<uint64_t>& words,
                                       LogIndex& highest_index) {
  for (size_t word = 0; word + 1 < words.size(); word += 2) {
    const KeyedVersion entry = KeyedVersion::parse_words(&words[word]);
    const uint32_t offset = entry.get_offset();
    StoredVersion version = entry.get_version();
    const uint32_t count = version.has_data() ? 1 : std::exchange(version.checksum, 0);
    if (version.index == 0 || offset < first || uint64_t{offset} + count > end) {
      return false;
    }
    for (uint32_t block = offset; block < offset + count; ++block) {
      store_version(block, version);
    }
    highest_index = std::max(highest_index, version.index);
  }
  return words.size() % 2 == 0;
}

}  // namespace steadydisk
