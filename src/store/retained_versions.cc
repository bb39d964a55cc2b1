#include "store/retained_versions.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxChunkVersions = 128;
// A chunk grows by this many versions, and shrinks when it has twice as many to spare.
constexpr size_t kGrowthVersions = 4;

}  // namespace

RetainedVersions::Iterator RetainedVersions::find_lower_bound(uint64_t key) const {
  const auto chunk = std::ranges::lower_bound(chunks_, key, {}, &Chunk::last_key);
  if (chunk == chunks_.end()) {
    return end();
  }
  const auto entry = std::ranges::lower_bound(chunk->entries, key, {}, &KeyedVersion::key);
  return {&*chunk, static_cast<size_t>(entry - chunk->entries.begin())};
}

RetainedVersions::Iterator RetainedVersions::find_offset(uint32_t offset) const {
  if (offset == 0 || offset == kBlocksPerExtent) {
    return offset == 0 ? begin() : end();
  }
  return find_lower_bound(KeyedVersion::make_key(offset, 0));
}

RetainedVersions::Iterator RetainedVersions::skip_versions(Iterator entry, size_t count) const {
  count += entry.entry_index_;
  for (const Chunk* chunk = entry.chunk_; chunk != end().chunk_; ++chunk) {
    if (count < chunk->entries.size()) {
      return {chunk, count};
    }
    count -= chunk->entries.size();
  }
  return end();
}

bool RetainedVersions::insert_version(const KeyedVersion& version) {
  if (chunks_.empty()) {
    chunks_.push_back({version.key, {}});
  }
  const auto chunk = std::ranges::lower_bound(chunks_.begin(), chunks_.end() - 1, version.key, {},
                                              &Chunk::last_key);
  std::vector<KeyedVersion>& entries = chunk->entries;
  if (entries.size() == entries.capacity()) {
    entries.reserve(entries.size() + kGrowthVersions);
  }
  const auto entry = std::ranges::lower_bound(entries, version.key, {}, &KeyedVersion::key);
  if (entry != entries.end() && entry->key == version.key) {
    *entry = version;
    return false;
  }
  entries.insert(entry, version);
  chunk->last_key = entries.back().key;
  ++size_;
  if (entries.size() > kMaxChunkVersions) {
    const auto middle = entries.begin() + std::ssize(entries) / 2;
    Chunk lower_half{middle[-1].key, {entries.begin(), middle}};
    entries = std::vector(middle, entries.end());
    chunks_.insert(chunk, std::move(lower_half));
  }
  return true;
}

void RetainedVersions::insert_versions(std::span<const KeyedVersion> versions) {
  while (!versions.empty()) {
    size_t count = 1;
    if (chunks_.empty() || chunks_.back().last_key < versions.front().key) {
      count = std::min(versions.size(), kMaxChunkVersions * 3 / 4);
      chunks_.push_back({versions[count - 1].key, {versions.data(), versions.data() + count}});
      size_ += count;
    } else {
      insert_version(versions.front());
    }
    versions = versions.subspan(count);
  }
}

RetainedVersions::Iterator RetainedVersions::erase_version(Iterator entry) {
  const ptrdiff_t chunk_index = entry.chunk_ - chunks_.data();
  Chunk& chunk = chunks_[chunk_index];
  std::vector<KeyedVersion>& entries = chunk.entries;
  entries.erase(entries.begin() + static_cast<ptrdiff_t>(entry.entry_index_));
  --size_;
  if (entries.empty()) {
    chunks_.erase(chunks_.begin() + chunk_index);
    if (chunks_.size() <= chunks_.capacity() / 4) {
      chunks_.shrink_to_fit();
    }
    return {chunks_.data() + chunk_index, 0};
  }
  if (entries.capacity() - entries.size() >= 2 * kGrowthVersions) {
    entries.shrink_to_fit();
  }
  chunk.last_key = entries.back().key;
  return entry.entry_index_ < entries.size() ? entry : Iterator(&chunk + 1, 0);
}

}  // namespace steadydisk
