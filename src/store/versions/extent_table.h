#pragma once

#include <bit>
#include <memory>

#include "store/versions/extent_versions.h"

namespace steadydisk {

// The versions of the extents numbered [first, end). Several extents form one run only if they have
// the same whole trims and no other version.
struct ExtentRun : PooledObject<ExtentRun> {
  ExtentVersions versions;
  uint16_t first = 0;
  uint16_t end = 0;

  VersionUsage get_usage() const;
};

// The extents of one replica, by number. A bitmap of the runs' first extents, with running counts,
// gives each run's index in a packed array. So an absent extent costs two bits, and a lookup is
// constant time.
class ExtentTable {
 public:
  using Runs = PooledVector<std::unique_ptr<ExtentRun>>;

  // Ascending and disjoint.
  const Runs& get_runs() const { return runs_; }
  // The index of the first run that ends above `number`, or the number of runs.
  size_t find_run_index(uint32_t number) const {
    const size_t index = count_predecessors(number);
    return !is_run_start(number) && index > 0 && runs_[index - 1]->end > number ? index - 1 : index;
  }
  // Null if the extent is absent.
  ExtentRun* find_run(uint32_t number) const {
    const size_t index = count_predecessors(number);
    if (is_run_start(number)) {
      return runs_[index].get();
    }
    return index > 0 && runs_[index - 1]->end > number ? runs_[index - 1].get() : nullptr;
  }
  // The number of the first extent from `number` on, or kExtentsPerGroup.
  uint32_t find_next_number(uint32_t number) const;
  // Without the runs' own memory.
  size_t get_memory_bytes() const {
    return count_allocated_bytes(words_) + count_allocated_bytes(runs_);
  }

  // The extents must be absent.
  ExtentRun& create_run(uint32_t first, uint32_t end);
  // A run must start at `first`.
  void erase_run(uint32_t first);
  // Of the table, and of the run of the existing extent `number`. See compact_object().
  ExtentRun& compact_run(uint32_t number) {
    compact_vector(words_);
    compact_vector(runs_);
    std::unique_ptr<ExtentRun>& run = runs_[find_run_index(number)];
    compact_object(run);
    return *run;
  }

 private:
  static constexpr uint32_t kExtentsPerWord = 32;

  struct Word {
    uint32_t mask = 0;
    uint32_t preceding_count = 0;  // The runs of the earlier words.
  };

  static uint32_t get_bit(uint32_t number) { return uint32_t{1} << number % kExtentsPerWord; }
  bool is_run_start(uint32_t number) const {
    const size_t word_index = number / kExtentsPerWord;
    return word_index < words_.size() && (words_[word_index].mask & get_bit(number)) != 0;
  }
  // The runs that start below `number`.
  uint32_t count_predecessors(uint32_t number) const {
    if (number / kExtentsPerWord >= words_.size()) {
      return runs_.size();
    }
    const Word& word = words_[number / kExtentsPerWord];
    return word.preceding_count + std::popcount(word.mask & (get_bit(number) - 1));
  }
  void set_run_start(uint32_t number, bool is_start);

  PooledVector<Word> words_;
  Runs runs_;
};

}  // namespace steadydisk
