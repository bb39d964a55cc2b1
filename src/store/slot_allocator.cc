#include "store/slot_allocator.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/check.h"
#include "store/memory_pool.h"

namespace steadydisk {
namespace {

constexpr uint64_t kWordBits = 64;
// At 95% random occupancy, this many words hold about ten free pairs.
constexpr size_t kMaxSearchWords = 64;

uint64_t get_mask(uint64_t bit) { return uint64_t{1} << (bit % kWordBits); }
uint64_t get_mask_from(uint64_t bit) { return ~(get_mask(bit) - 1); }

// `count` set bits, followed by at least one zero word.
std::vector<uint64_t> make_bitmap(uint64_t count) {
  std::vector<uint64_t> words;
  words.reserve(count / kWordBits + 2);
  request_huge_pages(words.data(), words.capacity() * sizeof(uint64_t));
  words.assign(count / kWordBits + 2, ~uint64_t{0});
  words[count / kWordBits] = get_mask(count) - 1;
  words.back() = 0;
  return words;
}

}  // namespace

SlotAllocator::SlotAllocator(Slot first_slot, uint64_t slot_count)
    : first_slot_(first_slot),
      slot_count_(slot_count),
      free_count_(slot_count),
      free_bits_(make_bitmap(slot_count)),
      nonzero_words_(make_bitmap((slot_count + kWordBits - 1) / kWordBits)) {}

bool SlotAllocator::is_free(Slot slot) const {
  const uint64_t bit = uint64_t{slot} - first_slot_;
  return bit < slot_count_ && (free_bits_[bit / kWordBits] & get_mask(bit)) != 0;
}

SlotList SlotAllocator::allocate_slots(size_t count) {
  STEADYDISK_CHECK(count <= free_count_, "count={} free_count={}", count, free_count_);
  SlotList slots;
  if (count > 1) {
    cursor_ = find_run(count).value_or(cursor_);
  }
  while (slots.size() < count) {
    const uint64_t bit = find_free_bit(cursor_);
    slots.push_back(first_slot_ + bit);
    STEADYDISK_CHECK(claim_slot(slots.back()));
    cursor_ = bit + 1;
  }
  return slots;
}

bool SlotAllocator::claim_slot(Slot slot) {
  if (!is_free(slot)) {
    return false;
  }
  const uint64_t bit = slot - first_slot_;
  const uint64_t word = bit / kWordBits;
  free_bits_[word] &= ~get_mask(bit);
  if (free_bits_[word] == 0) {
    nonzero_words_[word / kWordBits] &= ~get_mask(word);
  }
  --free_count_;
  return true;
}

std::optional<Slot> SlotAllocator::claim_slots_concurrently(std::span<const Slot> slots) {
  // An atomic operation waits for its cache line, so the lines are requested ahead.
  constexpr size_t kPrefetchCount = 64;
  for (size_t index = 0; index < slots.size();) {
    const size_t end = std::min(index + kPrefetchCount, slots.size());
    for (const Slot slot : slots.subspan(index, end - index)) {
      if (uint64_t{slot} - first_slot_ >= slot_count_) {
        return slot;
      }
      __builtin_prefetch(&free_bits_[(slot - first_slot_) / kWordBits], 1);
    }
    for (; index < end; ++index) {
      const uint64_t bit = slots[index] - first_slot_;
      const uint64_t mask = get_mask(bit);
      if ((std::atomic_ref(free_bits_[bit / kWordBits])
               .fetch_and(~mask, std::memory_order_relaxed) &
           mask) == 0) {
        return slots[index];
      }
    }
  }
  return std::nullopt;
}

void SlotAllocator::finish_concurrent_claims() {
  free_count_ = 0;
  for (uint64_t word = 0; word < free_bits_.size(); ++word) {
    free_count_ += std::popcount(free_bits_[word]);
    if (free_bits_[word] == 0) {
      nonzero_words_[word / kWordBits] &= ~get_mask(word);
    }
  }
}

void SlotAllocator::free_slot(Slot slot) {
  const uint64_t bit = uint64_t{slot} - first_slot_;
  STEADYDISK_CHECK(bit < slot_count_ && !is_free(slot), "slot={}", slot);
  const uint64_t word = bit / kWordBits;
  free_bits_[word] |= get_mask(bit);
  nonzero_words_[word / kWordBits] |= get_mask(word);
  ++free_count_;
}

// Wraps around. At least one slot must be free.
uint64_t SlotAllocator::find_free_bit(uint64_t first_bit) const {
  uint64_t word = first_bit / kWordBits;
  uint64_t bits = free_bits_[word] & get_mask_from(first_bit);
  if (bits == 0) {
    uint64_t summary_word = (word + 1) / kWordBits;
    uint64_t summary = nonzero_words_[summary_word] & get_mask_from(word + 1);
    while (summary == 0) {
      summary_word = summary_word + 1 < nonzero_words_.size() ? summary_word + 1 : 0;
      summary = nonzero_words_[summary_word];
    }
    word = summary_word * kWordBits + std::countr_zero(summary);
    bits = free_bits_[word];
  }
  return word * kWordBits + std::countr_zero(bits);
}

std::optional<uint64_t> SlotAllocator::find_run(size_t count) const {
  uint64_t bit = cursor_;
  for (size_t attempt = 0; attempt < kMaxSearchWords; ++attempt) {
    bit = find_free_bit(bit);
    const uint64_t word = bit / kWordBits;
    // A run may continue into the next word. After the loop, each set bit starts a run.
    __uint128_t starts =
        __uint128_t{free_bits_[word + 1]} << kWordBits | (free_bits_[word] & get_mask_from(bit));
    for (size_t length = 1; length < count;) {
      const size_t shift = std::min(length, count - length);
      starts &= starts >> shift;
      length += shift;
    }
    if (const auto low_starts = static_cast<uint64_t>(starts); low_starts != 0) {
      return word * kWordBits + std::countr_zero(low_starts);
    }
    bit = std::min((word + 1) * kWordBits, slot_count_);
  }
  return std::nullopt;
}

}  // namespace steadydisk
