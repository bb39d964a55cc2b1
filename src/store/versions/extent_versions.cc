#include "store/versions/extent_versions.h"

#include <algorithm>

#include "base/check.h"
#include "store/versions/thin_image.h"

namespace steadydisk {
namespace {

constexpr size_t kImageHeaderBytes = 32;
// With the header of the DefineThinExtents that may follow the extent.
constexpr size_t kSparseImageHeaderBytes = kImageHeaderBytes + kThinRecordHeaderBytes;
constexpr size_t kTrimsHeaderBytes = 20;
// The header word, and a share of the header of its DefineThinExtents.
constexpr size_t kThinImageHeaderBytes = 9;
constexpr size_t kImageVersionBytes = 16;
constexpr LogIndex kNoSuccessor = kMaxLogIndex + 1;

bool is_needed_before(LogIndex index, LogIndex successor_index, const GroupState& state) {
  return successor_index == kNoSuccessor || state.is_version_retained(index, successor_index);
}

// The end of the blocks from `first` that one retained entry can hold.
uint32_t get_entry_end(uint32_t first, uint32_t end, FormatVersion format_version) {
  return format_version >= kSparseFormatVersion ? RetainedTrims::get_segment_end(first, end)
                                                : first + 1;
}

void release_slot(const StoredVersion& version, const RetentionContext& context) {
  if (!version.has_data()) {
    return;
  }
  context.released_slots.push_back(version.slot);
  if (context.on_release != nullptr) {
    (*context.on_release)(version.slot, version.checksum);
  }
}

}  // namespace

StoredVersion ExtentVersions::resolve_block(uint32_t offset, LogIndex as_of_index) const {
  const StoredVersion newest = newest_.get_version(offset);
  if (newest.index != 0 && newest.index <= as_of_index) {
    return newest;
  }
  StoredVersion version;
  if (const auto* trim = std::ranges::upper_bound(whole_trims_, as_of_index);
      trim != whole_trims_.begin()) {
    version.index = *--trim;
  }
  if (retained_trims_) {
    version.index =
        std::max(version.index, retained_trims_->find_last_index(offset, offset + 1, as_of_index));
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
  return is_needed_before(index, find_successor_index(offset, index), state);
}

bool ExtentVersions::is_whole_trim_needed(LogIndex index, const GroupState& state) const {
  const auto* successor = std::ranges::upper_bound(whole_trims_, index);
  return successor == whole_trims_.end() || state.is_version_retained(index, *successor);
}

bool ExtentVersions::can_trim_free_space(uint32_t first, uint32_t end) const {
  size_t inner_run_count = 0;
  // The adjacent blocks show whether a run reaches beyond the range.
  return !newest_.visit_runs(
      std::max(first, 1U) - 1, std::min(end + 1, kBlocksPerExtent), [&](const VersionRun& run) {
        const bool is_inner = run.first >= first && run.end <= end;
        return !is_inner || (!run.version.has_data() && ++inner_run_count < 2);
      });
}

bool ExtentVersions::is_trim_retaining(uint32_t first, uint32_t end,
                                       const GroupState& state) const {
  if (end - first == kBlocksPerExtent && !whole_trims_.empty() &&
      state.is_version_retained(whole_trims_.back(), kNoSuccessor)) {
    return true;
  }
  return !newest_.visit_runs(first, end, [&](const VersionRun& run) {
    return !state.is_version_retained(run.version.index, kNoSuccessor);
  });
}

bool ExtentVersions::is_emptied_by_trim(uint32_t first, uint32_t end,
                                        const GroupState& state) const {
  return retained_slot_count_ == 0 && newest_.get_slot_count() <= end - first &&
         newest_.visit_runs(0, kBlocksPerExtent, [&](const VersionRun& run) {
           return !run.version.has_data() ||
                  (run.first >= first && run.end <= end &&
                   !state.is_version_retained(run.version.index, kNoSuccessor));
         });
}

bool ExtentVersions::visit_versions(uint32_t first, LogIndex first_index, uint32_t end,
                                    Visitor visitor) const {
  auto entry = retained_.find_lower_bound(KeyedVersion::make_key(first, first_index));
  const auto visit_retained = [&](uint32_t end_offset) {
    for (; entry != retained_.end() && entry->get_offset() < end_offset; ++entry) {
      if (!visitor({entry->get_offset(), entry->get_offset() + 1, entry->get_version()})) {
        return false;
      }
    }
    return true;
  };
  const bool is_first_skipped = newest_.get_version(first).index < first_index;
  return newest_.visit_runs(first + (is_first_skipped ? 1 : 0), end, [&](const VersionRun& run) {
    return visit_retained(run.first + 1) && visitor(run);
  }) && visit_retained(end);
}

bool ExtentVersions::has_unneeded_version(uint32_t first, uint32_t end,
                                          const GroupState& state) const {
  const auto last = retained_.find_offset(end);
  for (auto entry = retained_.find_offset(first); entry != last; ++entry) {
    if (!is_retained_needed(entry, state)) {
      return true;
    }
  }
  if (retained_trims_ && retained_trims_->has_unneeded_trim(first, end, state)) {
    return true;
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

size_t ExtentVersions::count_retained_slots(uint32_t first, uint32_t end) const {
  size_t slot_count = 0;
  retained_.visit_spans(first, end, [&](std::span<const KeyedVersion> entries) {
    slot_count += entries.size() - std::ranges::count(entries, kNoSlot, &KeyedVersion::slot);
  });
  return slot_count;
}

bool ExtentVersions::is_thin() const {
  return whole_trims_.size() + newest_.get_run_count() + retained_.size() <=
             (has_only_whole_trims() ? kMaxThinWholeTrimCount : kMaxThinEntryCount) &&
         !retained_trims_;
}

VersionUsage ExtentVersions::get_usage() const {
  // The extra byte of a retained version pays for the headers of each further range.
  const size_t version_bytes =
      whole_trims_.size() * sizeof(LogIndex) + newest_.get_run_count() * kImageVersionBytes +
      (retained_.size() + count_retained_trims()) * (kImageVersionBytes + 1);
  return {.slot_count = newest_.get_slot_count() + retained_slot_count_,
          .retained_slot_count = retained_slot_count_,
          .image_bytes = kImageHeaderBytes + version_bytes,
          .sparse_image_bytes = (is_thin() ? kThinImageHeaderBytes : kSparseImageHeaderBytes) +
                                count_trim_overhead_bytes() + version_bytes,
          .memory_bytes = newest_.get_memory_bytes() + whole_trims_.get_memory_bytes() +
                          retained_.get_memory_bytes() +
                          (retained_trims_ ? retained_trims_->get_memory_bytes() : 0)};
}

size_t ExtentVersions::count_trim_overhead_bytes() const {
  if (!retained_trims_) {
    return 0;
  }
  // A trim is repeated for each boundary between two ranges that it crosses. Each range but the
  // last has at least as many entries as cross its start.
  const size_t trim_count = retained_trims_->size();
  const size_t boundary_count =
      trim_count / kRetainedVersionsPerImage + retained_.size() / kRetainedVersionsPerImage;
  return kTrimsHeaderBytes + kImageVersionBytes * std::min(boundary_count * trim_count,
                                                           retained_.size() + 2 * trim_count);
}

uint32_t ExtentVersions::find_step_end(uint32_t first, size_t retained_count) const {
  if (retained_trims_) {
    retained_count = std::max(retained_count, retained_trims_->count_crossing_trims(first));
  }
  const uint32_t end =
      retained_trims_ ? retained_trims_->find_step_end(first, retained_count) : kBlocksPerExtent;
  if (retained_.size() <= retained_count) {
    return end;
  }
  const auto entry = retained_.skip_versions(retained_.find_offset(first), retained_count);
  return entry == retained_.end() ? end : std::min(end, entry->get_offset() + 1);
}

void ExtentVersions::insert_version(uint32_t offset, StoredVersion version, bool is_repair,
                                    const RetentionContext& context) {
  const StoredVersion newest = newest_.get_version(offset);
  if (version.index > std::max(newest.index, get_last_whole_trim())) {
    replace_newest({offset, offset + 1, version}, context);
    return;
  }
  if (const StoredVersion held = resolve_block(offset, version.index);
      held.index == version.index) {
    if (!is_repair || !held.has_data() || !version.has_data()) {
      release_slot(version, context);
      return;
    }
    release_slot(held, context);
    if (newest.index == version.index) {
      newest_.set_run({offset, offset + 1, version});
    } else {
      retained_.insert_version(KeyedVersion::make_from_version(offset, version));
    }
    return;
  }
  if (!is_version_needed(offset, version.index, context.state)) {
    release_slot(version, context);
    return;
  }
  add_retained(offset, version);
  reclaim_predecessors(offset, version.index, context);
}

bool ExtentVersions::insert_trim(uint32_t first, uint32_t end, LogIndex index,
                                 const RetentionContext& context) {
  if (end - first == kBlocksPerExtent) {
    const bool needs_reclaim = index <= highest_index_ && count_retained_versions() > 0;
    insert_whole_trim(index, context);
    return needs_reclaim;
  }
  if (index <= get_last_whole_trim()) {
    return insert_replaced_trim({first, end, {index}},
                                *std::ranges::lower_bound(whole_trims_, index), context);
  }
  bool needs_reclaim = false;
  while (first < end) {
    const VersionRun newer = find_newer_blocks(first, end, index);
    if (newer.first > first) {
      replace_newest({first, newer.first, {index}}, context);
    }
    if (newer.version.index > index) {
      needs_reclaim |=
          insert_replaced_trim({newer.first, newer.end, {index}}, newer.version.index, context);
    }
    first = newer.end;
  }
  return needs_reclaim;
}

void ExtentVersions::reclaim_versions(uint32_t first, uint32_t end,
                                      const RetentionContext& context) {
  if (first == 0) {
    reclaim_whole_trims(context.state);
  }
  auto entry = retained_.find_offset(first);
  while (entry != retained_.end() && entry->get_offset() < end) {
    entry = reclaim_retained(entry, context);
  }
  reclaim_retained_trims(first, end, context.state);
}

void ExtentVersions::erase_versions(uint32_t first, uint32_t end) {
  STEADYDISK_CHECK(load_image(first, end, {}));
  reclaim_retained_trims(first, end, GroupState{});
}

void ExtentVersions::compact_memory(uint32_t first, uint32_t end) {
  newest_.compact_memory();
  whole_trims_.compact_memory();
  retained_.compact_memory(retained_.find_offset(first), retained_.find_offset(end));
  compact_object(retained_trims_);
  if (retained_trims_) {
    retained_trims_->compact_memory(first, end);
  }
}

ExtentImage ExtentVersions::make_image(uint32_t first, uint32_t end) const {
  ExtentImage image;
  if (first == 0) {
    image.whole_trims.assign(whole_trims_.begin(), whole_trims_.end());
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
    whole_trims_.replace_range(whole_trims_.begin(), whole_trims_.end(), image.whole_trims);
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

bool ExtentVersions::load_retained_trims(std::span<const uint64_t> words) {
  return !words.empty() && create_retained_trims().load_image(words);
}

LogIndex ExtentVersions::find_successor_index(uint32_t offset, LogIndex index,
                                              RetainedVersions::Iterator next_entry) const {
  LogIndex successor_index = next_entry != retained_.end() && next_entry->get_offset() == offset
                                 ? next_entry->get_index()
                                 : newest_.get_version(offset).index;
  if (successor_index == 0) {
    successor_index = kNoSuccessor;
  }
  if (const auto* trim = std::ranges::upper_bound(whole_trims_, index);
      trim != whole_trims_.end()) {
    successor_index = std::min(successor_index, *trim);
  }
  return retained_trims_
             ? retained_trims_->find_next_index(offset, offset + 1, index, successor_index)
             : successor_index;
}

LogIndex ExtentVersions::find_successor_index(uint32_t offset, LogIndex index) const {
  return find_successor_index(offset, index,
                              retained_.find_upper_bound(KeyedVersion::make_key(offset, index)));
}

bool ExtentVersions::is_retained_needed(RetainedVersions::Iterator entry,
                                        const GroupState& state) const {
  const KeyedVersion& version = *entry;
  return is_needed_before(version.get_index(),
                          find_successor_index(version.get_offset(), version.get_index(), ++entry),
                          state);
}

void ExtentVersions::insert_whole_trim(LogIndex index, const RetentionContext& context) {
  const auto* successor = std::ranges::lower_bound(whole_trims_, index);
  if (successor != whole_trims_.end() && *successor == index) {
    return;
  }
  whole_trims_.replace_range(successor, successor, {&index, 1});
  highest_index_ = std::max(highest_index_, index);
  reclaim_whole_trims(context.state);
  std::exchange(newest_, {}).visit_runs(0, kBlocksPerExtent, [&](const VersionRun& run) {
    run.version.index > index ? newest_.set_run(run) : retire_run(run, index, context);
    return true;
  });
}

VersionRun ExtentVersions::find_newer_blocks(uint32_t first, uint32_t end, LogIndex index) const {
  VersionRun newer{end, end};
  newest_.visit_runs(first, end, [&](const VersionRun& run) {
    if (newer.empty()) {
      newer = run.version.index >= index ? run : newer;
      return run.version.index != index;
    }
    if (run.first != newer.end || run.version.index <= index) {
      return false;
    }
    newer = {newer.first, run.end, {std::max(newer.version.index, run.version.index)}};
    return true;
  });
  return newer;
}

// The division into entries must not depend on the retained versions, of which a replay can hold
// unneeded ones. If it split a segment into single blocks, load_image() would drop those.
bool ExtentVersions::insert_replaced_trim(const VersionRun& run, LogIndex max_successor_index,
                                          const RetentionContext& context) {
  const LogIndex index = run.version.index;
  bool needs_reclaim = false;
  for (uint32_t first = run.first, end = 0; first < run.end; first = end) {
    end = get_entry_end(first, run.end, context.format_version);
    if (end == first + 1) {
      insert_version(first, run.version, false, context);
    } else if (!retained_trims_ || retained_trims_->find_last_index(first, end, index) != index) {
      retire_run({first, end, run.version},
                 retained_trims_
                     ? retained_trims_->find_next_index(first, end, index, max_successor_index)
                     : max_successor_index,
                 context);
      needs_reclaim |= retained_.find_offset(first) != retained_.find_offset(end);
    }
  }
  return needs_reclaim;
}

void ExtentVersions::replace_newest(const VersionRun& run, const RetentionContext& context) {
  newest_.visit_runs(run.first, run.end, [&](const VersionRun& replaced) {
    retire_run(replaced, run.version.index, context);
    return true;
  });
  newest_.set_run(run);
  highest_index_ = std::max(highest_index_, run.version.index);
}

void ExtentVersions::retire_run(const VersionRun& run, LogIndex successor_index,
                                const RetentionContext& context) {
  if (!context.state.is_version_retained(run.version.index, successor_index)) {
    release_slot(run.version, context);
    return;
  }
  for (uint32_t first = run.first, end = 0; first < run.end; first = end) {
    end = get_entry_end(first, run.end, context.format_version);
    if (end == first + 1) {
      add_retained(first, run.version);
    } else {
      create_retained_trims().insert_trim({first, end, run.version.index, successor_index},
                                          context.state);
    }
  }
}

RetainedTrims& ExtentVersions::create_retained_trims() {
  if (!retained_trims_) {
    retained_trims_ = std::make_unique<RetainedTrims>();
  }
  return *retained_trims_;
}

void ExtentVersions::reclaim_retained_trims(uint32_t first, uint32_t end, const GroupState& state) {
  if (retained_trims_) {
    retained_trims_->reclaim_trims(first, end, state);
    if (retained_trims_->size() == 0) {
      retained_trims_.reset();
    }
  }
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
                                                            const RetentionContext& context) {
  if (is_retained_needed(entry, context.state)) {
    return ++entry;
  }
  release_slot(entry->get_version(), context);
  return erase_retained(entry);
}

// A replay must release every slot that the original change did. It can hold a single tombstone
// where the original had a segment, so the search for the data version passes over tombstones.
void ExtentVersions::reclaim_predecessors(uint32_t offset, LogIndex index,
                                          const RetentionContext& context) {
  auto entry = retained_.find_lower_bound(KeyedVersion::make_key(offset, index));
  for (bool is_adjacent = true; entry != retained_.begin() && (--entry)->get_offset() == offset;
       is_adjacent = false) {
    const bool has_data = entry->slot != kNoSlot;
    if ((is_adjacent || has_data) && !is_retained_needed(entry, context.state)) {
      release_slot(entry->get_version(), context);
      entry = erase_retained(entry);
    }
    if (has_data || context.format_version < kSparseFormatVersion) {
      return;
    }
  }
}

void ExtentVersions::reclaim_whole_trims(const GroupState& state) {
  size_t kept_count = 0;
  for (size_t trim = 0; trim < whole_trims_.size(); ++trim) {
    if (trim + 1 == whole_trims_.size() ||
        state.is_version_retained(whole_trims_[trim], whole_trims_[trim + 1])) {
      whole_trims_.begin()[kept_count++] = whole_trims_[trim];
    }
  }
  whole_trims_.resize(kept_count);
}

}  // namespace steadydisk
