#include "store/versions/newest_versions.h"

#include <cstring>

namespace steadydisk {
namespace {

// One more run would need the size class of the dense array.
constexpr uint32_t kMaxSparseRunCount = kPoolSpanBytes / 2 / sizeof(KeyedVersion);
// The margin keeps alternating writes and trims from converting the extent each time.
constexpr uint32_t kMinDenseRunCount = kMaxSparseRunCount * 2 / 3;
// From this many runs on, the dense image is smaller than 16 bytes a run.
constexpr uint32_t kMinDenseImageRunCount = 800;

size_t count_words(size_t size_bytes) {
  return (size_bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

}  // namespace

VersionRun NewestVersions::find_run(uint32_t first, uint32_t end) const {
  if (!dense_) {
    const KeyedVersion* entry = first < end ? find_sparse_run(first) : runs_.end();
    if (entry == runs_.end() || entry->get_offset() >= end) {
      return {end, end};
    }
    return entry->get_run().get_intersection(first, end);
  }
  for (; first < end; ++first) {
    if (VersionRun run{first, first + 1, get_version(first)}; run.version.index != 0) {
      while (!run.version.has_data() && run.end < end && get_version(run.end) == run.version) {
        ++run.end;
      }
      return run;
    }
  }
  return {end, end};
}

size_t NewestVersions::collect_slots(uint32_t first, uint32_t end, std::vector<Slot>& slots) const {
  if (!dense_) {
    const std::span<const KeyedVersion> entries = list_sparse_runs(first, end);
    for (const KeyedVersion& entry : entries) {
      if (entry.slot != kNoSlot) {
        slots.push_back(entry.slot);
      }
    }
    return entries.size();
  }
  size_t slot_count = slots.size();
  slots.resize(slot_count + end - first);
  for (uint32_t offset = first; offset < end; ++offset) {
    const Slot slot = dense_->entries[offset].slot;
    slots[slot_count] = slot;
    slot_count += slot != kNoSlot ? 1 : 0;
  }
  slots.resize(slot_count);
  return end - first;
}

void NewestVersions::set_run(const VersionRun& run) {
  store_run(run);
  choose_representation();
}

void NewestVersions::encode_image(uint32_t first, uint32_t end, ExtentImage& image) const {
  image.is_newest_dense = run_count_ >= kMinDenseImageRunCount && !high_indexes_;
  if (image.is_newest_dense) {
    const size_t size = (end - first) * sizeof(Entry);
    image.newest.resize(count_words(size));
    std::memcpy(image.newest.data(), &dense_->entries[first], size);
    return;
  }
  image.newest.reserve(size_t{2} * run_count_);
  visit_runs(first, end, [&](const VersionRun& run) {
    KeyedVersion::make_from_run(run).append_words(image.newest);
    return true;
  });
}

bool NewestVersions::load_image(uint32_t first, uint32_t end, const ExtentImage& image,
                                LogIndex& highest_index) {
  if (!find_run(first, end).empty()) {
    set_run({first, end});
  }
  const bool is_valid = image.is_newest_dense
                            ? load_dense_image(first, end, image.newest, highest_index)
                            : load_sparse_image(first, end, image.newest, highest_index);
  if (is_valid) {
    choose_representation();
  }
  return is_valid;
}

void NewestVersions::store_run(const VersionRun& run) {
  if (!dense_) {
    set_sparse_run(run);
    return;
  }
  for (uint32_t offset = run.first; offset < run.end; ++offset) {
    set_dense_version(offset, run.version);
  }
}

const KeyedVersion* NewestVersions::find_sparse_run(uint32_t offset) const {
  return std::ranges::partition_point(
      runs_, [&](const KeyedVersion& entry) { return entry.get_run().end <= offset; });
}

std::span<const KeyedVersion> NewestVersions::list_sparse_runs(uint32_t first, uint32_t end) const {
  const KeyedVersion* start = first < end ? find_sparse_run(first) : runs_.end();
  return {start, std::find_if(start, runs_.end(), [&](const KeyedVersion& entry) {
            return entry.get_offset() >= end;
          })};
}

void NewestVersions::set_sparse_run(VersionRun run) {
  // The adjacent runs are included, since tombstones of the same index join `run`.
  const auto replaced = list_sparse_runs(std::max(run.first, 1U) - 1, run.end + 1);
  VersionRun left;
  VersionRun right;
  if (!replaced.empty() && replaced.front().get_offset() < run.first) {
    left = replaced.front().get_run();
    left.end = run.first =
        !run.version.has_data() && left.version == run.version ? left.first : run.first;
  }
  if (!replaced.empty() && replaced.back().get_run().end > run.end) {
    right = replaced.back().get_run();
    right.first = run.end =
        !run.version.has_data() && right.version == run.version ? right.end : run.end;
  }
  absl::InlinedVector<KeyedVersion, 3> entries;
  for (const VersionRun& part : {left, run, right}) {
    if (!part.empty() && part.version.index != 0) {
      entries.push_back(KeyedVersion::make_from_run(part));
      slot_count_ += part.version.has_data() ? 1 : 0;
    }
  }
  slot_count_ -= replaced.size() - std::ranges::count(replaced, kNoSlot, &KeyedVersion::slot);
  runs_.replace_range(replaced.data(), replaced.data() + replaced.size(), entries);
  run_count_ = runs_.size();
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

void NewestVersions::set_dense_version(uint32_t offset, StoredVersion version) {
  if (!high_indexes_ && version.index >> 32 != 0) {
    high_indexes_ = std::make_unique<HighIndexes>();
  }
  Entry& entry = dense_->entries[offset];
  run_count_ -= is_run_start(offset) + is_run_start(offset + 1);
  slot_count_ += version.has_data() - (entry.slot != kNoSlot);
  entry = {static_cast<uint32_t>(version.index), version.slot, version.checksum};
  if (high_indexes_) {
    high_indexes_->values[offset] = version.index >> 32;
  }
  run_count_ += is_run_start(offset) + is_run_start(offset + 1);
}

void NewestVersions::convert_to_dense() {
  if (dense_) {
    return;
  }
  const NewestVersions sparse = std::exchange(*this, {});
  dense_ = std::make_unique<DenseEntries>();
  for (const KeyedVersion& entry : sparse.runs_) {
    store_run(entry.get_run());
  }
}

void NewestVersions::choose_representation() {
  if (run_count_ > kMaxSparseRunCount) {
    convert_to_dense();
  } else if (dense_ && run_count_ < kMinDenseRunCount) {
    runs_.resize(run_count_);
    visit_runs(0, kBlocksPerExtent, [entry = runs_.begin()](const VersionRun& run) mutable {
      *entry++ = KeyedVersion::make_from_run(run);
      return true;
    });
    dense_.reset();
    high_indexes_.reset();
  }
}

// The range is empty. It is copied whole and counted once, which is faster than block by block.
bool NewestVersions::load_dense_image(uint32_t first, uint32_t end,
                                      const std::vector<uint64_t>& words, LogIndex& highest_index) {
  const size_t size = (end - first) * sizeof(Entry);
  if (words.size() != count_words(size)) {
    return false;
  }
  convert_to_dense();
  run_count_ -= is_run_start(end);
  std::memcpy(&dense_->entries[first], words.data(), size);
  run_count_ += is_run_start(end);

  uint32_t slot_count = 0;
  uint32_t highest_low_index = 0;
  for (uint32_t offset = first; offset < end; ++offset) {
    const Entry& entry = dense_->entries[offset];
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
  if (const size_t run_count = run_count_ + words.size() / 2; run_count > kMaxSparseRunCount) {
    convert_to_dense();
  } else if (!dense_) {
    runs_.reserve(run_count);
  }
  for (size_t word = 0; word + 1 < words.size(); word += 2) {
    const VersionRun run = KeyedVersion::parse_words(&words[word]).get_run();
    if (run.version.index == 0 || run.first < first || run.end <= run.first || run.end > end) {
      return false;
    }
    // Most runs follow all others, and need no search.
    const VersionRun last = runs_.empty() ? VersionRun{} : runs_.back().get_run();
    if (!dense_ && last.end <= run.first &&
        (run.version.has_data() || last.version != run.version)) {
      runs_.resize(++run_count_);
      runs_.end()[-1] = KeyedVersion::make_from_run(run);
      slot_count_ += run.version.has_data() ? 1 : 0;
    } else {
      store_run(run);
    }
    highest_index = std::max(highest_index, run.version.index);
  }
  return words.size() % 2 == 0;
}

}  // namespace steadydisk
