#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "store/versions/extent_versions.h"
#include "store/versions/run_class_index.h"

namespace steadydisk {

// What is written together with an allocation.
struct AllocationHint {
  Slot next_slot = kNoSlot;   // The slot after the previous allocation of the same batch.
  size_t expected_count = 0;  // The slots that the batch may need, this allocation included.
};

// A best-fit bitmap allocator. A batch takes the shortest free run that holds it, or else the
// longest. Lone writes thus fill the holes, and long runs remain for large writes and grow.
// Small writes leave a pool of the longest runs alone while any other slot is free.
// Each operation takes bounded time. See journal/slot-allocation.md.
class SlotAllocator {
 public:
  // All slots start free.
  SlotAllocator(Slot first_slot, uint64_t slot_count);

  uint64_t get_slot_count() const { return slot_count_; }
  uint64_t get_free_count() const { return free_count_; }
  bool is_free(Slot slot) const;

  // `count` is at most get_free_count().
  SlotList allocate_slots(size_t count, AllocationHint hint = {});
  // Claims all of `slots`, or returns the first one that is out of range or not free. Several
  // threads may call it at once. Only is_free() may run until finish_concurrent_claims() has.
  std::optional<Slot> claim_slots_concurrently(std::span<const Slot> slots);
  // The same for the slot `first_slot` + n of each set bit n of `words`.
  std::optional<Slot> claim_bitmap_concurrently(uint64_t first_slot,
                                                std::span<const uint64_t> words);
  void finish_concurrent_claims();
  // The same in two steps. Several threads may index different parts at once.
  size_t get_part_count() const;
  void index_part_concurrently(size_t part_index);
  void finish_concurrent_indexing();
  void free_slots(std::span<const Slot> slots);

 private:
  // These use bit numbers, which count from `first_slot_`.
  uint64_t find_run(size_t count, bool avoids_longest_class) const;
  // The free slots from `bit` on, up to 64.
  size_t count_free_bits(uint64_t bit) const;
  RunClassIndex::ClassSet find_classes(uint64_t word) const;
  void index_word(uint64_t word) { run_classes_.set_classes(word, find_classes(word)); }
  // Updates the index after a change of `word`, which also affects runs that cross its ends.
  void index_changed_word(uint64_t word);

  Slot first_slot_;
  uint64_t slot_count_;
  uint64_t free_count_;
  uint64_t free_word_count_;  // Words whose slots are all free.
  // The same two counts for each part, between the two steps.
  std::vector<std::pair<uint64_t, uint64_t>> part_counts_;
  std::vector<uint64_t> free_bits_;  // Ends with a zero word.
  // The classes of the runs that start in each word. Class n has at least 2^n slots.
  RunClassIndex run_classes_;
};

}  // namespace steadydisk
