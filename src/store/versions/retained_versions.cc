#include "store/versions/retained_versions.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxNeighborhoodChunks = 3;
// A repacked neighborhood has room for at least this many versions in each chunk.
constexpr size_t kMinSpareVersions = 1;

}  // namespace

RetainedVersions::Iterator RetainedVersions::find_lower_bound(uint64_t key) const {
  const auto chunk = std::ranges::lower_bound(chunks_, key, {}, &Chunk::last_key);
  return chunk == chunks_.end() ? end() : Iterator(&*chunk, chunk->find_lower_bound(key));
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
    insert_versions({&version, 1});
    return true;
  }
  const auto chunk = std::ranges::lower_bound(chunks_.begin(), chunks_.end() - 1, version.key, {},
                                              &Chunk::last_key);
  const size_t index = chunk->find_lower_bound(version.key);
  if (KeyedVersion* entry = chunk->entries.begin() + index;
      entry != chunk->entries.end() && entry->key == version.key) {
    *entry = version;
    return false;
  }
  if (chunk->entries.size() == kChunkVersions) {
    const std::span<Chunk> neighborhood = get_neighborhood(&*chunk);
    const bool has_capacity =
        count_versions(neighborhood) <= neighborhood.size() * (kChunkVersions - kMinSpareVersions);
    repack_chunks(neighborhood, neighborhood.size() + (has_capacity ? 0 : 1));
    return insert_version(version);
  }
  chunk->replace_entries(index, 0, {&version, 1});
  ++size_;
  return true;
}

void RetainedVersions::insert_versions(std::span<const KeyedVersion> versions) {
  if (versions.empty()) {
    return;
  }
  if (!chunks_.empty() && versions.front().key <= chunks_.back().last_key) {
    for (const KeyedVersion& version : versions) {
      insert_version(version);
    }
    return;
  }
  size_ += versions.size();
  const size_t count = (versions.size() + kChunkVersions - 1) / kChunkVersions;
  insert_empty_chunks(chunks_.size(), count);
  distribute_versions(versions, std::span(chunks_).last(count));
}

RetainedVersions::Iterator RetainedVersions::erase_version(Iterator entry) {
  Chunk& chunk = chunks_[entry.chunk_ - chunks_.data()];
  const uint64_t key = entry->key;
  chunk.replace_entries(entry.entry_index_, 1, {});
  --size_;
  const std::span<Chunk> neighborhood = get_neighborhood(&chunk);
  // The margin keeps an insertion from undoing the merge at once.
  if (count_versions(neighborhood) <=
          (neighborhood.size() - 1) * (kChunkVersions - 2 * kMinSpareVersions) ||
      chunk.entries.empty()) {
    repack_chunks(neighborhood, neighborhood.size() - 1);
    return find_lower_bound(key);
  }
  return entry.entry_index_ < chunk.entries.size() ? entry : Iterator(&chunk + 1, 0);
}

void RetainedVersions::compact_memory(Iterator first, Iterator last) {
  const size_t end_index = std::min<size_t>(last.chunk_ - chunks_.data() + 1, chunks_.size());
  for (size_t index = first.chunk_ - chunks_.data(); index < end_index; ++index) {
    chunks_[index].entries.compact_memory();
  }
  compact_vector(chunks_);
}

size_t RetainedVersions::Chunk::find_lower_bound(uint64_t key) const {
  entries.prefetch_values();
  return std::ranges::lower_bound(entries, key, {}, &KeyedVersion::key) - entries.begin();
}

void RetainedVersions::Chunk::replace_entries(size_t index, size_t count,
                                              std::span<const KeyedVersion> versions) {
  entries.replace_range(entries.begin() + index, entries.begin() + index + count, versions);
  last_key = entries.empty() ? 0 : entries.back().key;
}

size_t RetainedVersions::count_versions(std::span<const Chunk> chunks) {
  size_t count = 0;
  for (const Chunk& chunk : chunks) {
    count += chunk.entries.size();
  }
  return count;
}

void RetainedVersions::distribute_versions(std::span<const KeyedVersion> versions,
                                           std::span<Chunk> chunks) {
  for (; !chunks.empty(); chunks = chunks.subspan(1)) {
    const size_t count = versions.size() / chunks.size();
    chunks.front().replace_entries(0, chunks.front().entries.size(), versions.first(count));
    versions = versions.subspan(count);
  }
}

std::span<RetainedVersions::Chunk> RetainedVersions::get_neighborhood(const Chunk* chunk) {
  const size_t count = std::min(chunks_.size(), kMaxNeighborhoodChunks);
  const size_t index = chunk - chunks_.data();
  return std::span(chunks_).subspan(
      std::min(index - std::min(index, count / 2), chunks_.size() - count), count);
}

void RetainedVersions::insert_empty_chunks(size_t index, size_t count) {
  if (chunks_.size() + count > chunks_.capacity()) {
    chunks_.reserve(chunks_.size() + count + chunks_.size() / 4);
  }
  const bool is_lone_chunk = chunks_.size() + count == 1;
  for (; count > 0; --count) {
    const auto chunk = chunks_.emplace(chunks_.begin() + static_cast<ptrdiff_t>(index++));
    chunk->entries.reserve(is_lone_chunk ? 0 : kChunkVersions);
  }
}

void RetainedVersions::repack_chunks(std::span<Chunk> chunks, size_t new_count) {
  std::array<KeyedVersion, kMaxNeighborhoodChunks * kChunkVersions> versions;
  KeyedVersion* versions_end = versions.data();
  for (const Chunk& chunk : chunks) {
    versions_end = std::copy_n(chunk.entries.begin(), chunk.entries.size(), versions_end);
  }
  const ptrdiff_t index = chunks.data() - chunks_.data();
  if (new_count > chunks.size()) {
    insert_empty_chunks(index, 1);
  } else if (new_count < chunks.size()) {
    chunks_.erase(chunks_.begin() + index);
    if (chunks_.size() <= chunks_.capacity() / 4) {
      chunks_.shrink_to_fit();
    }
  }
  distribute_versions({versions.data(), versions_end},
                      std::span(chunks_).subspan(index, new_count));
}

}  // namespace steadydisk
