#include "store/versions/retained_trims.h"

#include <bit>

namespace steadydisk {
namespace {

using Trim = RetainedTrims::Trim;

// The segments that end at or before `end`. Segments are numbered by their end, then by their size.
constexpr uint32_t count_segments(uint32_t end) { return end - std::popcount(end); }

constexpr uint32_t kSegmentCount = count_segments(kBlocksPerExtent);

// Of the segment of `block_count` blocks that contains `offset`.
constexpr uint32_t get_segment_number(uint32_t offset, uint32_t block_count) {
  return count_segments(offset | (block_count - 1)) + std::countr_zero(block_count) - 1;
}

struct Segment {
  uint16_t first = 0;
  uint16_t end = 0;
};

constexpr auto kSegments = [] {
  std::array<Segment, kSegmentCount> segments;
  for (uint16_t size = 2; size <= kBlocksPerExtent; size *= 2) {
    for (uint16_t first = 0; first < kBlocksPerExtent; first += size) {
      segments[get_segment_number(first, size)] = {first, static_cast<uint16_t>(first + size)};
    }
  }
  return segments;
}();

Trim decode_trim(const KeyedVersion& entry) {
  const Segment segment = kSegments[entry.get_offset()];
  return {segment.first, segment.end, entry.get_index(),
          LogIndex{entry.slot} << 32 | entry.checksum};
}

}  // namespace

uint32_t RetainedTrims::get_segment_end(uint32_t first, uint32_t end) {
  const uint32_t alignment = uint32_t{1} << std::countr_zero(first | kBlocksPerExtent);
  return first + std::min(alignment, std::bit_floor(end - first));
}

LogIndex RetainedTrims::find_last_index(uint32_t first, uint32_t end, LogIndex as_of_index) const {
  LogIndex last_index = 0;
  for (uint32_t size = std::max(end - first, 2U); size <= kBlocksPerExtent; size *= 2) {
    const uint32_t number = get_segment_number(first, size);
    if (!used_segments_[number]) {
      continue;
    }
    if (auto entry = trims_.find_upper_bound(KeyedVersion::make_key(number, as_of_index));
        entry != trims_.begin() && (--entry)->get_offset() == number) {
      last_index = std::max(last_index, entry->get_index());
    }
  }
  return last_index;
}

LogIndex RetainedTrims::find_next_index(uint32_t first, uint32_t end, LogIndex index,
                                        LogIndex max_index) const {
  for (uint32_t size = std::max(end - first, 2U); size <= kBlocksPerExtent; size *= 2) {
    const uint32_t number = get_segment_number(first, size);
    if (!used_segments_[number]) {
      continue;
    }
    if (const auto entry = trims_.find_upper_bound(KeyedVersion::make_key(number, index));
        entry != trims_.end() && entry->get_offset() == number) {
      max_index = std::min(max_index, entry->get_index());
    }
  }
  return max_index;
}

uint32_t RetainedTrims::find_next_start(uint32_t first, uint32_t end) const {
  for (uint32_t offset = first; offset < end; ++offset) {
    for (uint32_t size = 2; size <= kBlocksPerExtent && (offset & (size - 1)) == 0; size *= 2) {
      if (used_segments_[get_segment_number(offset, size)]) {
        return offset;
      }
    }
  }
  return end;
}

void RetainedTrims::visit_trims(uint32_t offset, uint32_t min_first,
                                absl::FunctionRef<void(const Trim&)> visitor) const {
  for (uint32_t size = 2; size <= kBlocksPerExtent && offset - offset % size >= min_first;
       size *= 2) {
    const uint32_t number = get_segment_number(offset, size);
    trims_.visit_spans(number, number + 1, [&](std::span<const KeyedVersion> entries) {
      for (const KeyedVersion& entry : entries) {
        visitor(decode_trim(entry));
      }
    });
  }
}

void RetainedTrims::insert_trim(const Trim& trim, const GroupState& state) {
  store_trim(trim);
  const uint32_t number = get_segment_number(trim.first, trim.end - trim.first);
  auto entry = trims_.find_lower_bound(KeyedVersion::make_key(number, trim.index));
  if (entry == trims_.begin() || (--entry)->get_offset() != number) {
    return;
  }
  Trim previous = decode_trim(*entry);
  previous.successor_index = std::min(previous.successor_index, trim.index);
  if (previous.is_needed(state)) {
    store_trim(previous);
  } else {
    trims_.erase_version(entry);
  }
}

void RetainedTrims::store_trim(const Trim& trim) {
  const uint32_t number = get_segment_number(trim.first, trim.end - trim.first);
  const std::array words{KeyedVersion::make_key(number, trim.index), trim.successor_index};
  trims_.insert_version(KeyedVersion::parse_words(words.data()));
  used_segments_.set(number);
}

uint32_t RetainedTrims::find_step_end(uint32_t first, size_t trim_count) const {
  const auto entry = trims_.skip_versions(find_range_start(first), trim_count);
  return entry == trims_.end() ? kBlocksPerExtent : decode_trim(*entry).end;
}

bool RetainedTrims::has_unneeded_trim(uint32_t first, uint32_t end, const GroupState& state) const {
  const auto last = find_range_start(end);
  for (auto entry = find_range_start(first); entry != last; ++entry) {
    if (!decode_trim(*entry).is_needed(state)) {
      return true;
    }
  }
  return false;
}

void RetainedTrims::reclaim_trims(uint32_t first, uint32_t end, const GroupState& state) {
  for (uint32_t number = count_segments(first); number < count_segments(end); ++number) {
    used_segments_[number] = false;
  }
  auto entry = find_range_start(first);
  while (entry != trims_.end() && entry->get_offset() < count_segments(end)) {
    if (decode_trim(*entry).is_needed(state)) {
      used_segments_.set(entry->get_offset());
      ++entry;
    } else {
      entry = trims_.erase_version(entry);
    }
  }
}

size_t RetainedTrims::count_crossing_trims(uint32_t offset) const {
  size_t count = 0;
  visit_crossing_spans(offset,
                       [&](std::span<const KeyedVersion> entries) { count += entries.size(); });
  return count;
}

std::vector<uint64_t> RetainedTrims::make_image(uint32_t first, uint32_t end) const {
  std::vector<uint64_t> words;
  const auto last = find_range_start(end);
  for (auto entry = find_range_start(first); entry != last; ++entry) {
    entry->append_words(words);
  }
  visit_crossing_spans(end, [&](std::span<const KeyedVersion> entries) {
    for (const KeyedVersion& entry : entries) {
      entry.append_words(words);
    }
  });
  return words;
}

bool RetainedTrims::load_image(std::span<const uint64_t> words) {
  for (; words.size() >= 2; words = words.subspan(2)) {
    const KeyedVersion entry = KeyedVersion::parse_words(words.data());
    if (entry.get_offset() >= kSegmentCount || entry.get_index() == 0 ||
        decode_trim(entry).successor_index <= entry.get_index()) {
      return false;
    }
    store_trim(decode_trim(entry));
  }
  return words.empty();
}

void RetainedTrims::visit_crossing_spans(
    uint32_t offset, absl::FunctionRef<void(std::span<const KeyedVersion>)> visitor) const {
  for (uint32_t size = kBlocksPerExtent; offset % size != 0; size /= 2) {
    const uint32_t number = get_segment_number(offset, size);
    trims_.visit_spans(number, number + 1, visitor);
  }
}

RetainedVersions::Iterator RetainedTrims::find_range_start(uint32_t first) const {
  return trims_.find_offset(count_segments(first));
}

}  // namespace steadydisk
