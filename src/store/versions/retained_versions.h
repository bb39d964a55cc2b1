#pragma once

#include <array>
#include <span>
#include <vector>

#include "store/versions/pooled_array.h"
#include "store/versions/stored_version.h"

namespace steadydisk {

// The versions of one extent that are not a block's newest, in key order. They lie in sorted chunks
// of 1 KiB. A full chunk first shares with its neighbors, which keeps the chunks about 90% full.
// A lone chunk is only as large as its versions. A change invalidates all iterators.
class RetainedVersions {
 private:
  static constexpr size_t kChunkVersions = 64;

  struct Chunk {
    size_t find_lower_bound(uint64_t key) const;
    // Replaces the `count` entries from `index` on.
    void replace_entries(size_t index, size_t count, std::span<const KeyedVersion> versions);

    PooledArray<KeyedVersion> entries;  // Never empty between two calls.
    uint64_t last_key = 0;
  };

 public:
  class Iterator {
   public:
    const KeyedVersion& operator*() const { return chunk_->entries[entry_index_]; }
    const KeyedVersion* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++entry_index_ == chunk_->entries.size()) {
        *this = {chunk_ + 1, 0};
      }
      return *this;
    }
    Iterator& operator--() {
      if (entry_index_ == 0) {
        *this = {chunk_ - 1, chunk_[-1].entries.size()};
      }
      --entry_index_;
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend class RetainedVersions;
    Iterator(const Chunk* chunk, size_t entry_index) : chunk_(chunk), entry_index_(entry_index) {}

    const Chunk* chunk_;
    size_t entry_index_;
  };

  size_t size() const { return size_; }
  size_t get_memory_bytes() const {
    return count_allocated_bytes(chunks_) +
           (chunks_.size() == 1 ? chunks_.front().entries.get_memory_bytes()
                                : chunks_.size() * kChunkVersions * sizeof(KeyedVersion));
  }
  Iterator begin() const { return {chunks_.data(), 0}; }
  Iterator end() const { return {chunks_.data() + chunks_.size(), 0}; }
  // The first version whose key is not below `key`.
  Iterator find_lower_bound(uint64_t key) const;
  // The first version whose key is above `key`.
  Iterator find_upper_bound(uint64_t key) const {
    return key == ~uint64_t{0} ? end() : find_lower_bound(key + 1);
  }
  // The first version whose offset is not below `offset`, which may be kBlocksPerExtent.
  Iterator find_offset(uint32_t offset) const;
  // Stops at end().
  Iterator skip_versions(Iterator entry, size_t count) const;

  // Calls `function` with consecutive spans that cover the offsets [first, end).
  template <typename Function>
  void visit_spans(uint32_t first, uint32_t end, Function function) const {
    const Iterator last = find_offset(end);
    for (Iterator entry = find_offset(first); entry != last;) {
      const auto rest =
          std::span<const KeyedVersion>(entry.chunk_->entries).subspan(entry.entry_index_);
      const bool is_last = entry.chunk_ == last.chunk_;
      function(is_last ? rest.first(last.entry_index_ - entry.entry_index_) : rest);
      entry = is_last ? last : Iterator(entry.chunk_ + 1, 0);
    }
  }

  // Replaces a version that has the same key, and returns false then.
  bool insert_version(const KeyedVersion& version);
  // `versions` ascend. This is fast if they follow all the versions held.
  void insert_versions(std::span<const KeyedVersion> versions);
  // Returns the next version.
  Iterator erase_version(Iterator entry);
  // Of the chunks from that of `first` through that of `last`. See compact_object().
  void compact_memory(Iterator first, Iterator last);

 private:
  static size_t count_versions(std::span<const Chunk> chunks);
  static void distribute_versions(std::span<const KeyedVersion> versions, std::span<Chunk> chunks);
  // Up to three consecutive chunks that include `chunk`.
  std::span<Chunk> get_neighborhood(const Chunk* chunk);
  void insert_empty_chunks(size_t index, size_t count);
  // Spreads the versions of `chunks` evenly over as many chunks, or one more or fewer.
  void repack_chunks(std::span<Chunk> chunks, size_t new_count);

  PooledVector<Chunk> chunks_;
  size_t size_ = 0;
};

}  // namespace steadydisk
