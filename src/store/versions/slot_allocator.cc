#include "store/versions/slot_allocator.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <utility>

#include "base/check.h"
#include "store/versions/memory_pool.h"

namespace steadydisk {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kWordsPerPart = 1 << 18;
constexpr int kMaxRunClass = 6;  // 256 KiB, a whole word.
constexpr uint64_t kFreeWord = ~uint64_t{0};
// Deep queues of small writes would otherwise use up every long run.
constexpr uint64_t kPoolPercent = 3;
constexpr size_t kMinPoolAllocationCount = 8;

uint64_t get_mask(uint64_t bit) { return uint64_t{1} << (bit % kWordBits); }

// `count` set bits, followed by at least one zero word.
std::vector<uint64_t> make_bitmap(uint64_t count) {
  std::vector<uint64_t> words;
  words.reserve(count / kWordBits + 2);
  request_huge_pages(words.data(), words.capacity() * sizeof(uint64_t));
  words.assign(count / kWordBits + 2, kFreeWord);
  words[count / kWordBits] = get_mask(count) - 1;
  words.back() = 0;
  return words;
}

// For each class, the bits of `free_bits[word]` at which a run of exactly that class starts.
std::array<uint64_t, kMaxRunClass + 1> find_run_starts(const std::vector<uint64_t>& free_bits,
                                                       uint64_t word) {
  const uint64_t previous_bit = word == 0 ? 0 : free_bits[word - 1] >> (kWordBits - 1);
  uint64_t starts = free_bits[word] & ~(free_bits[word] << 1 | previous_bit);
  // A run may continue into the next word. Each set bit is the first of 2^run_class free ones.
  __uint128_t window = __uint128_t{free_bits[word + 1]} << kWordBits | free_bits[word];
  std::array<uint64_t, kMaxRunClass + 1> class_starts{};
  for (int run_class = 0; run_class < kMaxRunClass; ++run_class) {
    window &= window >> (1 << run_class);
    class_starts[run_class] = starts & ~static_cast<uint64_t>(window);
    starts &= static_cast<uint64_t>(window);
  }
  class_starts[kMaxRunClass] = starts;
  return class_starts;
}

}  // namespace

SlotAllocator::SlotAllocator(Slot first_slot, uint64_t slot_count)
    : first_slot_(first_slot),
      slot_count_(slot_count),
      free_count_(slot_count),
      free_word_count_(slot_count / kWordBits),
      part_counts_(slot_count / kWordBits / kWordsPerPart + 1),
      free_bits_(make_bitmap(slot_count)),
      run_classes_(free_bits_.size()) {
  index_word(0);
}

bool SlotAllocator::is_free(Slot slot) const {
  const uint64_t bit = uint64_t{slot} - first_slot_;
  return bit < slot_count_ && (free_bits_[bit / kWordBits] & get_mask(bit)) != 0;
}

SlotList SlotAllocator::allocate_slots(size_t count, AllocationHint hint) {
  STEADYDISK_CHECK(count <= free_count_, "count={} free_count={}", count, free_count_);
  const bool avoids_pool = count < kMinPoolAllocationCount &&
                           free_word_count_ * kWordBits * 100 < slot_count_ * kPoolPercent;
  SlotList slots;
  while (slots.size() < count) {
    const size_t missing_count = count - slots.size();
    uint64_t bit = uint64_t{hint.next_slot} - first_slot_;
    const size_t adjacent_count = bit < slot_count_ ? count_free_bits(bit) : 0;
    if (adjacent_count < std::min(missing_count, kWordBits) ||
        (avoids_pool && adjacent_count == kWordBits)) {
      bit = find_run(std::max(missing_count, hint.expected_count), avoids_pool);
    }
    const uint64_t first_word = bit / kWordBits;
    for (const uint64_t end = bit + std::min(missing_count, count_free_bits(bit)); bit < end;
         ++bit) {
      free_word_count_ -= free_bits_[bit / kWordBits] == kFreeWord ? 1 : 0;
      free_bits_[bit / kWordBits] &= ~get_mask(bit);
      slots.push_back(first_slot_ + bit);
    }
    for (uint64_t word = first_word; word * kWordBits < bit; ++word) {
      index_changed_word(word);
    }
    hint.next_slot = first_slot_ + bit;
  }
  free_count_ -= count;
  return slots;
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

std::optional<Slot> SlotAllocator::claim_bitmap_concurrently(uint64_t first_slot,
                                                             std::span<const uint64_t> words) {
  // The allocator's words start `shift` slots after those of `words`.
  const uint64_t shift = (first_slot_ - first_slot) % kWordBits;
  uint64_t previous_word = 0;
  for (size_t index = 0; index <= words.size(); ++index) {
    const uint64_t word = index < words.size() ? words[index] : 0;
    const auto mask = static_cast<uint64_t>(
        (__uint128_t{word} << kWordBits | std::exchange(previous_word, word)) >> shift);
    const uint64_t mask_slot = first_slot + index * kWordBits + shift - kWordBits;
    const uint64_t bit = mask_slot - first_slot_;
    const uint64_t old_bits = mask != 0 && bit < slot_count_
                                  ? std::atomic_ref(free_bits_[bit / kWordBits])
                                        .fetch_and(~mask, std::memory_order_relaxed)
                                  : 0;
    if (const uint64_t conflicts = mask & ~old_bits) {
      return mask_slot + std::countr_zero(conflicts);
    }
  }
  return std::nullopt;
}

void SlotAllocator::finish_concurrent_claims() {
  for (size_t index = 0; index < get_part_count(); ++index) {
    index_part_concurrently(index);
  }
  finish_concurrent_indexing();
}

size_t SlotAllocator::get_part_count() const { return part_counts_.size(); }

void SlotAllocator::index_part_concurrently(size_t part_index) {
  uint64_t free_count = 0;
  uint64_t free_word_count = 0;
  const uint64_t end = std::min<uint64_t>((part_index + 1) * kWordsPerPart, free_bits_.size() - 1);
  for (uint64_t word = part_index * kWordsPerPart; word < end; ++word) {
    free_count += std::popcount(free_bits_[word]);
    free_word_count += free_bits_[word] == kFreeWord ? 1 : 0;
    run_classes_.set_leaf(word, free_bits_[word] != 0 ? find_classes(word) : 0);
  }
  part_counts_[part_index] = {free_count, free_word_count};
}

void SlotAllocator::finish_concurrent_indexing() {
  free_count_ = 0;
  free_word_count_ = 0;
  for (const auto& [free_count, free_word_count] : part_counts_) {
    free_count_ += free_count;
    free_word_count_ += free_word_count;
  }
  run_classes_.rebuild_tree();
}

void SlotAllocator::free_slots(std::span<const Slot> slots) {
  for (size_t index = 0; index < slots.size(); ++index) {
    const uint64_t bit = uint64_t{slots[index]} - first_slot_;
    STEADYDISK_CHECK(bit < slot_count_ && !is_free(slots[index]), "slot={}", slots[index]);
    const uint64_t word = bit / kWordBits;
    free_bits_[word] |= get_mask(bit);
    free_word_count_ += free_bits_[word] == kFreeWord ? 1 : 0;
    if (index + 1 == slots.size() || (slots[index + 1] - first_slot_) / kWordBits != word) {
      index_changed_word(word);
    }
  }
  free_count_ += slots.size();
}

// At least one slot must be free. The lowest run of a class is taken, so that free space gathers.
uint64_t SlotAllocator::find_run(size_t count, bool avoids_longest_class) const {
  unsigned classes = run_classes_.get_classes();
  if (const unsigned shorter_classes = classes % (1U << kMaxRunClass);
      avoids_longest_class && shorter_classes != 0) {
    classes = shorter_classes;
  }
  const int fitting_class = std::min<int>(std::bit_width(count - 1), kMaxRunClass);
  const int run_class = classes >> fitting_class != 0
                            ? fitting_class + std::countr_zero(classes >> fitting_class)
                            : static_cast<int>(std::bit_width(classes)) - 1;
  const uint64_t word = run_classes_.find_first_word(run_class);
  return word * kWordBits + std::countr_zero(find_run_starts(free_bits_, word)[run_class]);
}

size_t SlotAllocator::count_free_bits(uint64_t bit) const {
  const uint64_t word = bit / kWordBits;
  const __uint128_t window = __uint128_t{free_bits_[word + 1]} << kWordBits | free_bits_[word];
  return std::countr_one(static_cast<uint64_t>(window >> bit % kWordBits));
}

RunClassIndex::ClassSet SlotAllocator::find_classes(uint64_t word) const {
  const auto class_starts = find_run_starts(free_bits_, word);
  RunClassIndex::ClassSet classes = 0;
  for (int run_class = 0; run_class <= kMaxRunClass; ++run_class) {
    classes |= static_cast<int>(class_starts[run_class] != 0) << run_class;
  }
  return classes;
}

void SlotAllocator::index_changed_word(uint64_t word) {
  if (word > 0 && free_bits_[word - 1] >> (kWordBits - 1) != 0) {
    index_word(word - 1);
  }
  index_word(word);
  if ((free_bits_[word + 1] & 1) != 0) {
    index_word(word + 1);
  }
}

}  // namespace steadydisk
