#include "store/versions/slot_allocator.h"

#include <gtest/gtest.h>

#include <bit>
#include <map>
#include <numeric>

#include "base/random.h"

namespace steadydisk {
namespace {

constexpr Slot kFirstSlot = 100;

size_t count_runs(const SlotList& slots) {
  size_t run_count = 1;
  for (size_t index = 1; index < slots.size(); ++index) {
    run_count += slots[index] == slots[index - 1] + 1 ? 0 : 1;
  }
  return run_count;
}

// The lengths of the free runs by their first slot, found without the allocator's index.
std::map<Slot, size_t> list_runs(const SlotAllocator& allocator) {
  std::map<Slot, size_t> runs;
  for (Slot slot = kFirstSlot; slot < kFirstSlot + allocator.get_slot_count(); ++slot) {
    const Slot first_slot = slot;
    while (allocator.is_free(slot)) {
      ++runs[first_slot];
      ++slot;
    }
  }
  return runs;
}

// A store of 8 KiB units that is 85% full.
class AgedAllocator {
 public:
  AgedAllocator() {
    while (allocator.get_free_count() > allocator.get_slot_count() * 15 / 100) {
      units_.push_back(allocator.allocate_slots(2));
    }
  }

  // Overwrites random units until it has written three times the capacity.
  void overwrite_units(size_t batch_slot_count) {
    for (size_t total = 0; total < 3 * allocator.get_slot_count(); total += batch_slot_count) {
      AllocationHint hint{.expected_count = batch_slot_count};
      std::vector<Slot> released_slots;
      for (size_t count = 0; count < batch_slot_count; count += 2) {
        SlotList& unit = units_[random_.draw_below(units_.size())];
        released_slots.insert(released_slots.end(), unit.begin(), unit.end());
        unit = allocator.allocate_slots(2, hint);
        hint.next_slot = unit.back() + 1;
      }
      allocator.free_slots(released_slots);
    }
  }

  // The share of the slots, in percent, that large writes get before one needs three runs.
  size_t measure_contiguous_percent() const {
    SlotAllocator copy = allocator;
    size_t count = 0;
    while (copy.get_free_count() >= 32 && count_runs(copy.allocate_slots(32)) <= 2) {
      count += 32;
    }
    return count * 100 / copy.get_slot_count();
  }

  SlotAllocator allocator{kFirstSlot, 100'000};

 private:
  Random random_{1};
  std::vector<SlotList> units_;
};

TEST(SlotAllocatorTest, TakesTheLowestRunOfTheShortestFittingClass) {
  // More than 64 words, so that the index has two levels below its root.
  SlotAllocator allocator(kFirstSlot, 5000);
  Random random(1);
  std::vector<SlotList> allocations;
  for (int step = 0; step < 5000; ++step) {
    const size_t count = 8 + random.draw_below(25);
    if (count > allocator.get_free_count() || (!allocations.empty() && random.draw_chance(0.45))) {
      std::swap(allocations[random.draw_below(allocations.size())], allocations.back());
      allocator.free_slots(allocations.back());
      allocations.pop_back();
      continue;
    }
    Slot expected_slot = kNoSlot;
    int best_rank = INT_MAX;
    size_t free_count = 0;
    for (const auto& [first_slot, length] : list_runs(allocator)) {
      const int class_length = std::bit_floor(std::min<size_t>(length, 64));
      const int rank = std::cmp_less(class_length, count) ? 1000 - class_length : class_length;
      expected_slot = rank < best_rank ? first_slot : expected_slot;
      best_rank = std::min(best_rank, rank);
      free_count += length;
    }
    ASSERT_EQ(allocator.get_free_count(), free_count);
    ASSERT_EQ(allocations.emplace_back(allocator.allocate_slots(count)).front(), expected_slot);
  }
}

TEST(SlotAllocatorTest, SmallWritesCanTakeEverySlot) {
  for (const uint64_t slot_count : {1, 63, 64, 65, 4096, 4097}) {
    SlotAllocator allocator(kFirstSlot, slot_count);
    std::vector<Slot> slots;
    while (allocator.get_free_count() > 0) {
      slots.push_back(allocator.allocate_slots(1).front());
    }
    std::ranges::sort(slots);
    std::vector<Slot> expected_slots(slot_count);
    std::iota(expected_slots.begin(), expected_slots.end(), kFirstSlot);
    EXPECT_EQ(slots, expected_slots);
  }
}

TEST(SlotAllocatorTest, RecoveredRunsAreIndexed) {
  SlotAllocator allocator(kFirstSlot, 1000);
  const std::vector<Slot> used_slots{kFirstSlot + 500, kFirstSlot + 503};
  ASSERT_EQ(allocator.claim_slots_concurrently(used_slots), std::nullopt);
  allocator.finish_concurrent_claims();
  EXPECT_EQ(allocator.allocate_slots(2).front(), kFirstSlot + 501);
  EXPECT_EQ(allocator.allocate_slots(2).front(), kFirstSlot);
}

TEST(SlotAllocatorTest, LoneWritesLeaveFreeSpaceContiguous) {
  AgedAllocator aged;
  aged.overwrite_units(2);
  EXPECT_GE(aged.measure_contiguous_percent(), 14);
}

TEST(SlotAllocatorTest, DeepQueuesLeaveThePoolAndLoneWritesEnlargeIt) {
  AgedAllocator aged;
  aged.overwrite_units(40);
  EXPECT_GE(aged.measure_contiguous_percent(), 2);
  EXPECT_LE(aged.measure_contiguous_percent(), 4);
  aged.overwrite_units(2);
  EXPECT_GE(aged.measure_contiguous_percent(), 12);
}

}  // namespace
}  // namespace steadydisk
