#include "store/extent_versions.h"

#include <algorithm>
#include <bit>

namespace steadydisk {
namespace {

constexpr uint32_t kBlocksPerMaskBit = kBlocksPerExtent / 64;
constexpr size_t kRetainedVersionsPerStep = 1024;
constexpr size_t kImageHeaderBytes = 32;
constexpr size_t kImageVersionBytes = 16;

// An `offset` of kBlocksPerExtent would overflow.
uint64_t make_key(uint32_t offset, LogIndex index) {
  return uint64_t{offset} << kLogIndexBits | std::min(index, kMaxLogIndex);
}
uint32_t get_key_offset(uint64_t key) { return key >> kLogIndexBits; }
LogIndex get_key_index(uint64_t key) { return key & kMaxLogIndex; }

void append_words(std::vector<uint64_t>& words, uint32_t offset, const StoredVersion& version) {
  words.push_back(make_key(offset, version.index));
  words.push_back(uint64_t{version.slot} << 32 | version.checksum);
}

StoredVersion parse_words(uint64_t key, uint64_t location) {
  return {get_key_index(key), static_cast<Slot>(location >> 32), static_cast<Checksum>(location)};
}

void release_slot(Slot slot, RetentionContext context) {
  if (slot != kNoSlot) {
    context.released_slots.push_back(slot);
  }
}

}  // namespace

StoredVersion ExtentVersions::resolve_block(uint32_t offset, LogIndex as_of_index) const {
  const StoredVersion newest = get_newest(offset);
  if (newest.index != 0 && newest.index <= as_of_index) {
    return newest;
  }
  StoredVersion version;
  if (auto trim = std::ranges::upper_bound(whole_trims_, as_of_index);
      trim != whole_trims_.begin()) {
    version.index = *--trim;
  }
  if (auto entry = retained_.upper_bound(make_key(offset, as_of_index));
      entry != retained_.begin()) {
    const auto& [key, location] = *--entry;
    if (get_key_offset(key) == offset && get_key_index(key) > version.index) {
      version = {get_key_index(key), location.slot, location.checksum};
    }
  }
  return version;
}

bool ExtentVersions::contains_version(uint32_t offset, LogIndex index) const {
  return resolve_block(offset, index).index == index;
}

bool ExtentVersions::is_version_needed(uint32_t offset, LogIndex index,
                                       const GroupState& state) const {
  LogIndex successor_index = std::max(get_newest(offset).index, get_last_whole_trim());
  if (index >= successor_index) {
    return true;
  }
  if (const auto trim = std::ranges::upper_bound(whole_trims_, index); trim != whole_trims_.end()) {
    successor_index = *trim;
  }
  if (const auto entry = retained_.upper_bound(make_key(offset, index));
      entry != retained_.end() && get_key_offset(entry->first) == offset) {
    successor_index = std::min(successor_index, get_key_index(entry->first));
  }
  return state.is_version_retained(index, successor_index);
}

bool ExtentVersions::is_whole_trim_needed(LogIndex index, const GroupState& state) const {
  const auto successor = std::ranges::upper_bound(whole_trims_, index);
  return successor == whole_trims_.end() || state.is_version_retained(index, *successor);
}

bool ExtentVersions::visit_versions(uint32_t first, LogIndex first_index, uint32_t end,
                                    Visitor visitor) const {
  auto entry = retained_.lower_bound(make_key(first, first_index));
  for (uint32_t offset = find_populated_offset(first);;
       offset = find_populated_offset(offset + 1)) {
    for (; entry != retained_.end() && get_key_offset(entry->first) < std::min(offset + 1, end);
         ++entry) {
      const auto& [key, location] = *entry;
      if (!visitor(get_key_offset(key), {get_key_index(key), location.slot, location.checksum})) {
        return false;
      }
    }
    if (offset >= end) {
      return true;
    }
    const StoredVersion& version = (*newest_)[offset];
    if ((offset > first || version.index >= first_index) && !visitor(offset, version)) {
      return false;
    }
  }
}

bool ExtentVersions::has_unneeded_version(uint32_t first, uint32_t end,
                                          const GroupState& state) const {
  for (auto entry = retained_.lower_bound(make_key(first, 0));
       entry != retained_.end() && get_key_offset(entry->first) < end; ++entry) {
    if (!is_version_needed(get_key_offset(entry->first), get_key_index(entry->first), state)) {
      return true;
    }
  }
  return first == 0 && !std::ranges::all_of(whole_trims_, [&](LogIndex index) {
           return is_whole_trim_needed(index, state);
         });
}

size_t ExtentVersions::collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const {
  size_t version_count = 0;
  const auto add_slot = [&](Slot slot) {
    ++version_count;
    if (slot != kNoSlot) {
      slots.push_back(slot);
    }
  };
  for (uint32_t offset = first; newest_ && offset < end; ++offset) {
    add_slot((*newest_)[offset].slot);
  }
  for (auto entry = retained_.lower_bound(make_key(first, 0));
       entry != retained_.end() && get_key_offset(entry->first) < end; ++entry) {
    add_slot(entry->second.slot);
  }
  return version_count;
}

VersionUsage ExtentVersions::get_usage() const {
  // The extra byte of a retained version pays for the header of each further range.
  return {.slot_count = newest_slot_count_ + retained_slot_count_,
          .retained_slot_count = retained_slot_count_,
          .image_bytes = kImageHeaderBytes + whole_trims_.size() * sizeof(LogIndex) +
                         newest_run_count_ * kImageVersionBytes +
                         retained_.size() * (kImageVersionBytes + 1)};
}

uint32_t ExtentVersions::find_step_end(uint32_t first) const {
  if (retained_.size() <= kRetainedVersionsPerStep) {
    return kBlocksPerExtent;
  }
  auto entry = retained_.lower_bound(make_key(first, 0));
  for (size_t count = 0; count < kRetainedVersionsPerStep && entry != retained_.end(); ++count) {
    ++entry;
  }
  return entry == retained_.end() ? kBlocksPerExtent : get_key_offset(entry->first) + 1;
}

void ExtentVersions::insert_version(uint32_t offset, StoredVersion version, bool is_repair,
                                    RetentionContext context) {
  const StoredVersion newest = get_newest(offset);
  if (version.index > std::max(newest.index, get_last_whole_trim())) {
    replace_newest(offset, version, version.index, context);
    return;
  }
  if (const StoredVersion held = resolve_block(offset, version.index);
      held.index == version.index) {
    if (!is_repair || !held.has_data() || !version.has_data()) {
      release_slot(version.slot, context);
      return;
    }
    release_slot(held.slot, context);
    if (newest.index == version.index) {
      set_newest(offset, version);
    } else {
      retained_[make_key(offset, version.index)] = {version.slot, version.checksum};
    }
    return;
  }
  if (!is_version_needed(offset, version.index, context.state)) {
    release_slot(version.slot, context);
    return;
  }
  add_retained(offset, version);
  if (auto entry = retained_.find(make_key(offset, version.index));
      entry != retained_.begin() && get_key_offset((--entry)->first) == offset) {
    reclaim_retained(entry, context);
  }
}

void ExtentVersions::insert_whole_trim(LogIndex index, RetentionContext context) {
  const auto successor = std::ranges::lower_bound(whole_trims_, index);
  if (successor != whole_trims_.end() && *successor == index) {
    return;
  }
  whole_trims_.insert(successor, index);
  highest_index_ = std::max(highest_index_, index);
  reclaim_whole_trims(context.state);
  for (uint32_t offset = find_populated_offset(0); offset < kBlocksPerExtent;
       offset = find_populated_offset(offset + 1)) {
    if ((*newest_)[offset].index <= index) {
      replace_newest(offset, {}, index, context);
    }
  }
}

void ExtentVersions::reclaim_versions(uint32_t first, uint32_t end, RetentionContext context) {
  if (first == 0) {
    reclaim_whole_trims(context.state);
  }
  auto entry = retained_.lower_bound(make_key(first, 0));
  while (entry != retained_.end() && get_key_offset(entry->first) < end) {
    entry = reclaim_retained(entry, context);
  }
}

ExtentImage ExtentVersions::make_image(uint32_t first, uint32_t end) const {
  ExtentImage image;
  if (first == 0) {
    image.whole_trims = whole_trims_;
  }
  image.newest.reserve(size_t{2} * newest_run_count_);
  for (uint32_t offset = find_populated_offset(first); offset < end;
       offset = find_populated_offset(offset + 1)) {
    const StoredVersion& version = (*newest_)[offset];
    if (offset == first || is_run_start(offset)) {
      append_words(image.newest, offset, version);
    }
    if (!version.has_data()) {
      ++image.newest.back();
    }
  }
  for (auto entry = retained_.lower_bound(make_key(first, 0));
       entry != retained_.end() && get_key_offset(entry->first) < end; ++entry) {
    const auto& [key, location] = *entry;
    append_words(image.retained, get_key_offset(key),
                 {get_key_index(key), location.slot, location.checksum});
  }
  return image;
}

bool ExtentVersions::load_image(uint32_t first, uint32_t end, const ExtentImage& image) {
  if (image.newest.size() % 2 != 0 || image.retained.size() % 2 != 0 ||
      !std::ranges::is_sorted(image.whole_trims) || !load_newest(first, end, image.newest)) {
    return false;
  }
  if (first == 0) {
    whole_trims_ = image.whole_trims;
    highest_index_ = std::max(highest_index_, get_last_whole_trim());
  }
  auto entry = retained_.lower_bound(make_key(first, 0));
  while (entry != retained_.end() && get_key_offset(entry->first) < end) {
    entry = erase_retained(entry);
  }

  for (size_t word = 0; word < image.retained.size(); word += 2) {
    const uint32_t offset = get_key_offset(image.retained[word]);
    const StoredVersion version = parse_words(image.retained[word], image.retained[word + 1]);
    if (version.index == 0 || offset < first || offset >= end ||
        (word > 0 && image.retained[word] <= image.retained[word - 2])) {
      return false;
    }
    add_retained(offset, version);
  }
  return true;
}

// Fills the array and then counts once, which is faster than set_newest() for each block.
bool ExtentVersions::load_newest(uint32_t first, uint32_t end, const std::vector<uint64_t>& words) {
  if (newest_) {
    std::fill(newest_->begin() + first, newest_->begin() + end, StoredVersion{});
  } else if (words.empty()) {
    return true;
  } else {
    newest_ = std::make_unique<std::array<StoredVersion, kBlocksPerExtent>>();
  }
  StoredVersion* const newest = newest_->data();
  uint64_t mask = populated_mask_;
  for (size_t word = 0; word < words.size(); word += 2) {
    const uint32_t offset = get_key_offset(words[word]);
    StoredVersion version = parse_words(words[word], words[word + 1]);
    const uint32_t count = version.has_data() ? 1 : std::exchange(version.checksum, 0);
    if (version.index == 0 || offset < first || uint64_t{offset} + count > end) {
      return false;
    }
    for (uint32_t block = offset; block < offset + count; ++block) {
      newest[block] = version;
      mask |= uint64_t{1} << (block / kBlocksPerMaskBit);
    }
  }
  populated_mask_ = mask;

  uint32_t run_count = 0;
  uint32_t slot_count = 0;
  LogIndex highest_index = highest_index_;
  for (; mask != 0; mask &= mask - 1) {
    const uint32_t begin = std::countr_zero(mask) * kBlocksPerMaskBit;
    for (uint32_t offset = begin; offset < begin + kBlocksPerMaskBit; ++offset) {
      const bool has_data = newest[offset].has_data();
      slot_count += has_data ? 1 : 0;
      run_count += has_data || is_run_start(offset) ? 1 : 0;
      highest_index = std::max(highest_index, newest[offset].index);
    }
  }
  newest_run_count_ = run_count;
  newest_slot_count_ = slot_count;
  highest_index_ = highest_index;
  free_array_if_empty();
  return true;
}

uint32_t ExtentVersions::find_populated_offset(uint32_t first) const {
  for (uint32_t offset = first; offset < kBlocksPerExtent;) {
    const uint64_t mask = populated_mask_ >> (offset / kBlocksPerMaskBit);
    if ((mask & 1) == 0) {
      offset = (offset / kBlocksPerMaskBit + std::countr_zero(mask)) * kBlocksPerMaskBit;
    } else if ((*newest_)[offset].index != 0) {
      return offset;
    } else {
      ++offset;
    }
  }
  return kBlocksPerExtent;
}

bool ExtentVersions::is_run_start(uint32_t offset) const {
  if (offset == kBlocksPerExtent || (*newest_)[offset].index == 0) {
    return false;
  }
  const StoredVersion& version = (*newest_)[offset];
  return version.has_data() || offset == 0 || (*newest_)[offset - 1].has_data() ||
         (*newest_)[offset - 1].index != version.index;
}

void ExtentVersions::set_newest(uint32_t offset, StoredVersion version) {
  if (!newest_) {
    newest_ = std::make_unique<std::array<StoredVersion, kBlocksPerExtent>>();
  }
  StoredVersion& entry = (*newest_)[offset];
  newest_run_count_ -= is_run_start(offset) + is_run_start(offset + 1);
  newest_slot_count_ += version.has_data() - entry.has_data();
  entry = version;
  newest_run_count_ += is_run_start(offset) + is_run_start(offset + 1);
  populated_mask_ |= uint64_t{1} << (offset / kBlocksPerMaskBit);
  highest_index_ = std::max(highest_index_, version.index);
  free_array_if_empty();
}

void ExtentVersions::free_array_if_empty() {
  if (newest_run_count_ == 0) {
    newest_.reset();
    populated_mask_ = 0;
  }
}

void ExtentVersions::replace_newest(uint32_t offset, StoredVersion version,
                                    LogIndex successor_index, RetentionContext context) {
  const StoredVersion replaced = get_newest(offset);
  if (replaced.index != 0 && context.state.is_version_retained(replaced.index, successor_index)) {
    add_retained(offset, replaced);
  } else {
    release_slot(replaced.slot, context);
  }
  set_newest(offset, version);
}

void ExtentVersions::add_retained(uint32_t offset, StoredVersion version) {
  const bool is_new =
      retained_.insert({make_key(offset, version.index), {version.slot, version.checksum}}).second;
  retained_slot_count_ += is_new && version.has_data() ? 1 : 0;
}

ExtentVersions::RetainedMap::iterator ExtentVersions::erase_retained(RetainedMap::iterator entry) {
  retained_slot_count_ -= entry->second.slot != kNoSlot ? 1 : 0;
  return retained_.erase(entry);
}

ExtentVersions::RetainedMap::iterator ExtentVersions::reclaim_retained(RetainedMap::iterator entry,
                                                                       RetentionContext context) {
  if (is_version_needed(get_key_offset(entry->first), get_key_index(entry->first), context.state)) {
    return ++entry;
  }
  release_slot(entry->second.slot, context);
  return erase_retained(entry);
}

void ExtentVersions::reclaim_whole_trims(const GroupState& state) {
  size_t kept_count = 0;
  for (size_t trim = 0; trim < whole_trims_.size(); ++trim) {
    if (trim + 1 == whole_trims_.size() ||
        state.is_version_retained(whole_trims_[trim], whole_trims_[trim + 1])) {
      whole_trims_[kept_count++] = whole_trims_[trim];
    }
  }
  whole_trims_.resize(kept_count);
}

}  // namespace steadydisk
