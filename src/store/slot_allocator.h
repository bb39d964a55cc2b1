#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "store/extent_versions.h"

namespace steadydisk {

// A next-fit bitmap allocator. Consecutive allocations are adjacent where free space allows.
class SlotAllocator {
 public:
  // All slots start free.
  SlotAllocator(Slot first_slot, uint64_t slot_count);

  uint64_t get_slot_count() const { return slot_count_; }
  uint64_t get_free_count() const { return free_count_; }
  bool is_free(Slot slot) const;

  // `count` is at most get_free_count(). The slots are one run if one is near the cursor.
  SlotList allocate_slots(size_t count);
  // False if `slot` is out of range or not free.
  [[nodiscard]] bool claim_slot(Slot slot);
  // Claims all of `slots`, or returns the first one that it could not. Several threads may call it
  // at once. No other method may run until finish_concurrent_claims() has.
  std::optional<Slot> claim_slots_concurrently(std::span<const Slot> slots);
  void finish_concurrent_claims();
  void free_slot(Slot slot);

 private:
  // These use bit numbers, which count from `first_slot_`.
  uint64_t find_free_bit(uint64_t first_bit) const;
  std::optional<uint64_t> find_run(size_t count) const;

  Slot first_slot_;
  uint64_t slot_count_;
  uint64_t free_count_;
  uint64_t cursor_ = 0;
  std::vector<uint64_t> free_bits_;      // Ends with a zero word.
  std::vector<uint64_t> nonzero_words_;  // One bit for each word of `free_bits_`.
};

}  // namespace steadydisk
