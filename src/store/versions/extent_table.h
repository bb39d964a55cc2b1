#pragma once

#include <bit>
#include <memory>

#include "store/versions/extent_versions.h"

namespace steadydisk {

// The extents of one replica, by number. A bitmap with running counts gives each one's index in a
// packed array, so an absent extent costs two bits and a lookup is constant time.
class ExtentTable {
 public:
  // Null if the extent is absent.
  ExtentVersions* find_extent(uint32_t number) const {
    const size_t word_index = number / kExtentsPerWord;
    return word_index < words_.size() && (words_[word_index].mask & get_bit(number)) != 0
               ? extents_[count_predecessors(number)].get()
               : nullptr;
  }
  // The number of the first extent from `number` on, or kExtentsPerGroup.
  uint32_t find_next_number(uint32_t number) const;
  // Without the extents' own memory.
  size_t get_memory_bytes() const {
    return count_allocated_bytes(words_) + count_allocated_bytes(extents_);
  }

  // The extent must be absent.
  ExtentVersions& create_extent(uint32_t number);
  // The extent must be present.
  void erase_extent(uint32_t number);

 private:
  static constexpr uint32_t kExtentsPerWord = 32;

  struct Word {
    uint32_t mask = 0;
    uint32_t preceding_count = 0;  // The extents of the earlier words.
  };

  static uint32_t get_bit(uint32_t number) { return uint32_t{1} << number % kExtentsPerWord; }
  uint32_t count_predecessors(uint32_t number) const {
    const Word& word = words_[number / kExtentsPerWord];
    return word.preceding_count + std::popcount(word.mask & (get_bit(number) - 1));
  }
  void set_presence(uint32_t number, bool is_present);

  PooledVector<Word> words_;
  PooledVector<std::unique_ptr<ExtentVersions>> extents_;
};

}  // namespace steadydisk
