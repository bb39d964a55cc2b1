#include "store/versions/extent_versions.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kImageHeaderBytes = 32;
constexpr size_t kImageVersionBytes = 16;

void release_slot(Slot slot, RetentionContext context) {
  if (slot != kNoSlot) {
    context.released_slots.push_back(slot);
  }
}

}  // namespace

StoredVersion ExtentVersions::resolve_block(uint32_t offset, LogIndex as_of_index) const {
  const StoredVersion newest = newest_.get_version(offset);
  if (newest.index != 0 && newest.index <= as_of_index) {
    return newest;
  }
  StoredVersion version;
  if (auto trim = std::ranges::upper_bound(whole_trims_, as_of_index);
      trim != whole_trims_.begin()) {
    version.index = *--trim;
  }
  if (auto entry = retained_.find_upper_bound(KeyedVersion::make_key(offset, as_of_index));
      entry != retained_.begin() && (--entry)->get_offset() == offset &&
      entry->get_index() > version.index) {
    version = entry->get_version();
  }
  return version;
}

bool ExtentVersions::contains_version(uint32_t offset, LogIndex index) const {
  return resolve_block(offset, index).index == index;
}

bool ExtentVersions::is_version_needed(uint32_t offset, LogIndex index,
                                       const GroupState& state) const {
  const LogIndex newest_index = newest_.get_version(offset).index;
  if (index >= std::max(newest_index, get_last_whole_trim())) {
    return true;
  }
  const auto successor = retained_.find_upper_bound(KeyedVersion::make_key(offset, index));
  return is_needed_before(index, get_index_or_newest(successor, offset), state);
}

bool ExtentVersions::is_whole_trim_needed(LogIndex index, const GroupState& state) const {
  const auto successor = std::ranges::upper_bound(whole_trims_, index);
  return successor == whole_trims_.end() || state.is_version_retained(index, *successor);
}

bool ExtentVersions::visit_versions(uint32_t first, LogIndex first_index, uint32_t end,
                                    Visitor visitor) const {
  auto entry = retained_.find_lower_bound(KeyedVersion::make_key(first, first_index));
  for (uint32_t offset = newest_.find_populated_offset(first);;
       offset = newest_.find_populated_offset(offset + 1)) {
    for (; entry != retained_.end() && entry->get_offset() < std::min(offset + 1, end); ++entry) {
      if (!visitor(entry->get_offset(), entry->get_version())) {
        return false;
      }
    }
    if (offset >= end) {
      return true;
    }
    const StoredVersion version = newest_.get_version(offset);
    if ((offset > first || version.index >= first_index) && !visitor(offset, version)) {
      return false;
    }
  }
}

bool ExtentVersions::has_unneeded_version(uint32_t first, uint32_t end,
                                          const GroupState& state) const {
  const auto last = retained_.find_offset(end);
  for (auto entry = retained_.find_offset(first); entry != last; ++entry) {
    if (!is_retained_needed(entry, state)) {
      return true;
    }
  }
  return first == 0 && !std::ranges::all_of(whole_trims_, [&](LogIndex index) {
           return is_whole_trim_needed(index, state);
         });
}

size_t ExtentVersions::collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const {
  size_t version_count = newest_.collect_slots(first, end, slots);
  retained_.visit_spans(first, end, [&](std::span<const KeyedVersion> entries) {
    version_count += entries.size();
    for (const KeyedVersion& entry : entries) {
      if (entry.slot != kNoSlot) {
        slots.push_back(entry.slot);
      }
    }
  });
  return version_count;
}

VersionUsage ExtentVersions::get_usage() const {
  // The extra byte of a retained version pays for the header of each further range.
  return {.slot_count = newest_.get_slot_count() + retained_slot_count_,
          .retained_slot_count = retained_slot_count_,
          .image_bytes = kImageHeaderBytes + whole_trims_.size() * sizeof(LogIndex) +
                         newest_.get_run_count() * kImageVersionBytes +
                         retained_.size() * (kImageVersionBytes + 1)};
}

uint32_t ExtentVersions::find_step_end(uint32_t first, size_t retained_count) const {
  if (retained_.size() <= retained_count) {
    return kBlocksPerExtent;
  }
  const auto entry = retained_.skip_versions(retained_.find_offset(first), retained_count);
  return entry == retained_.end() ? kBlocksPerExtent : entry->get_offset() + 1;
}

void ExtentVersions::insert_version(uint32_t offset, StoredVersion version, bool is_repair,
                                    RetentionContext context) {
  const StoredVersion newest = newest_.get_version(offset);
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
      retained_.insert_version(KeyedVersion::make_from_version(offset, version));
    }
    return;
  }
  if (!is_version_needed(offset, version.index, context.state)) {
    release_slot(version.slot, context);
    return;
  }
  add_retained(offset, version);
  if (auto entry = retained_.find_lower_bound(KeyedVersion::make_key(offset, version.index));
      entry != retained_.begin() && (--entry)->get_offset() == offset) {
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
  for (uint32_t offset = newest_.find_populated_offset(0); offset < kBlocksPerExtent;
       offset = newest_.find_populated_offset(offset + 1)) {
    if (newest_.get_version(offset).index <= index) {
      replace_newest(offset, {}, index, context);
    }
  }
}

void ExtentVersions::reclaim_versions(uint32_t first, uint32_t end, RetentionContext context) {
  if (first == 0) {
    reclaim_whole_trims(context.state);
  }
  auto entry = retained_.find_offset(first);
  while (entry != retained_.end() && entry->get_offset() < end) {
    entry = reclaim_retained(entry, context);
  }
}

ExtentImage ExtentVersions::make_image(uint32_t first, uint32_t end) const {
  ExtentImage image;
  if (first == 0) {
    image.whole_trims = whole_trims_;
  }
  newest_.encode_image(first, end, image);
  image.retained.reserve(2 * std::min(retained_.size(), 2 * kRetainedVersionsPerImage));
  retained_.visit_spans(first, end, [&](std::span<const KeyedVersion> entries) {
    for (const KeyedVersion& entry : entries) {
      entry.append_words(image.retained);
    }
  });
  return image;
}

bool ExtentVersions::load_image(uint32_t first, uint32_t end, const ExtentImage& image) {
  if (image.retained.size() % 2 != 0 || !std::ranges::is_sorted(image.whole_trims) ||
      !newest_.load_image(first, end, image, highest_index_)) {
    return false;
  }
  if (first == 0) {
    whole_trims_ = image.whole_trims;
    highest_index_ = std::max(highest_index_, get_last_whole_trim());
  }
  auto entry = retained_.find_offset(first);
  while (entry != retained_.end() && entry->get_offset() < end) {
    entry = erase_retained(entry);
  }

  std::vector<KeyedVersion> versions(image.retained.size() / 2);
  uint64_t previous_key = KeyedVersion::make_key(first, 0);
  size_t slot_count = 0;
  for (size_t number = 0; number < versions.size(); ++number) {
    const KeyedVersion version = KeyedVersion::parse_words(&image.retained[2 * number]);
    if (version.key <= previous_key || version.get_index() == 0 || version.get_offset() >= end) {
      return false;
    }
    previous_key = version.key;
    slot_count += version.slot != kNoSlot ? 1 : 0;
    versions[number] = version;
  }
  retained_.insert_versions(versions);
  retained_slot_count_ += slot_count;
  return true;
}

bool ExtentVersions::is_needed_before(LogIndex index, LogIndex successor_index,
                                      const GroupState& state) const {
  if (const auto trim = std::ranges::upper_bound(whole_trims_, index);
      trim != whole_trims_.end() && (successor_index == 0 || *trim < successor_index)) {
    successor_index = *trim;
  }
  return successor_index == 0 || state.is_version_retained(index, successor_index);
}

bool ExtentVersions::is_retained_needed(RetainedVersions::Iterator entry,
                                        const GroupState& state) const {
  const KeyedVersion& version = *entry;
  return is_needed_before(version.get_index(), get_index_or_newest(++entry, version.get_offset()),
                          state);
}

LogIndex ExtentVersions::get_index_or_newest(RetainedVersions::Iterator entry,
                                             uint32_t offset) const {
  return entry != retained_.end() && entry->get_offset() == offset
             ? entry->get_index()
             : newest_.get_version(offset).index;
}

void ExtentVersions::set_newest(uint32_t offset, StoredVersion version) {
  newest_.set_version(offset, version);
  highest_index_ = std::max(highest_index_, version.index);
}

void ExtentVersions::replace_newest(uint32_t offset, StoredVersion version,
                                    LogIndex successor_index, RetentionContext context) {
  const StoredVersion replaced = newest_.get_version(offset);
  if (replaced.index != 0 && context.state.is_version_retained(replaced.index, successor_index)) {
    add_retained(offset, replaced);
  } else {
    release_slot(replaced.slot, context);
  }
  set_newest(offset, version);
}

void ExtentVersions::add_retained(uint32_t offset, StoredVersion version) {
  const bool is_new = retained_.insert_version(KeyedVersion::make_from_version(offset, version));
  retained_slot_count_ += is_new && version.has_data() ? 1 : 0;
}

RetainedVersions::Iterator ExtentVersions::erase_retained(RetainedVersions::Iterator entry) {
  retained_slot_count_ -= entry->slot != kNoSlot ? 1 : 0;
  return retained_.erase_version(entry);
}

RetainedVersions::Iterator ExtentVersions::reclaim_retained(RetainedVersions::Iterator entry,
                                                            RetentionContext context) {
  if (is_retained_needed(entry, context.state)) {
    return ++entry;
  }
  release_slot(entry->slot, context);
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
