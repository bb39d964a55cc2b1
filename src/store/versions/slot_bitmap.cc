#include "store/versions/slot_bitmap.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace steadydisk {
namespace {

constexpr size_t kMaxPrefetchCount = 64;

uint64_t get_mask(Slot slot) { return uint64_t{1} << slot % 64; }

// On the baseline instruction set, std::popcount() is a library call for each word.
uint64_t count_bits(std::span<const uint64_t> words) {
  uint64_t count = 0;
  for (uint64_t word : words) {
    word -= word >> 1 & 0x5555555555555555;
    word = (word & 0x3333333333333333) + (word >> 2 & 0x3333333333333333);
    count += ((word + (word >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56;
  }
  return count;
}

}  // namespace

bool SlotBitmap::contains(Slot slot) const {
  const uint64_t* word = find_word(slot);
  return word != nullptr && (*word & get_mask(slot)) != 0;
}

std::span<const uint64_t> SlotBitmap::get_chunk_words(size_t number) const {
  if (number >= chunks_.size() || !chunks_[number]) {
    return {};
  }
  std::span<const uint64_t> words = chunks_[number]->words;
  while (!words.empty() && words.back() == 0) {
    words = words.first(words.size() - 1);
  }
  return words;
}

std::vector<Slot> SlotBitmap::list_chunk_slots(size_t number, const SlotBitmap& excluded) const {
  const std::span<const uint64_t> words = get_chunk_words(number);
  const std::span<const uint64_t> excluded_words = excluded.get_chunk_words(number);
  std::vector<Slot> slots;
  for (size_t index = 0; index < words.size(); ++index) {
    for (uint64_t bits =
             words[index] & ~(index < excluded_words.size() ? excluded_words[index] : 0);
         bits != 0; bits &= bits - 1) {
      slots.push_back(number * kSlotsPerChunk + index * 64 + std::countr_zero(bits));
    }
  }
  return slots;
}

void SlotBitmap::insert_slots(std::span<const Slot> slots) {
  for (size_t index = 0; index < slots.size(); ++index) {
    prefetch_words(slots, index);
    const Slot slot = slots[index];
    uint64_t& word = create_chunk(slot / kSlotsPerChunk).words[slot % kSlotsPerChunk / 64];
    slot_count_ += (word & get_mask(slot)) == 0 ? 1 : 0;
    word |= get_mask(slot);
  }
}

void SlotBitmap::erase_slots(std::span<const Slot> slots) {
  for (size_t index = 0; index < slots.size(); ++index) {
    prefetch_words(slots, index);
    const Slot slot = slots[index];
    if (uint64_t* word = find_word(slot)) {
      slot_count_ -= (*word & get_mask(slot)) != 0 ? 1 : 0;
      *word &= ~get_mask(slot);
    }
  }
}

bool SlotBitmap::load_chunk(size_t number, std::span<const uint64_t> words) {
  if (words.size() > kWordsPerChunk ||
      number * kWordsPerChunk + words.size() > std::numeric_limits<Slot>::max() / 64 + 1) {
    return false;
  }
  slot_count_ += count_bits(words) - count_bits(get_chunk_words(number));
  auto& chunk_words = create_chunk(number).words;
  std::fill(std::ranges::copy(words, chunk_words.begin()).out, chunk_words.end(), 0);
  return true;
}

uint64_t* SlotBitmap::find_word(Slot slot) const {
  const size_t number = slot / kSlotsPerChunk;
  return number < chunks_.size() && chunks_[number]
             ? &chunks_[number]->words[slot % kSlotsPerChunk / 64]
             : nullptr;
}

SlotBitmap::Chunk& SlotBitmap::create_chunk(size_t number) {
  if (number >= chunks_.size()) {
    chunks_.resize(number + 1);
  }
  if (!chunks_[number]) {
    chunks_[number] = std::make_unique<Chunk>();
    ++chunk_count_;
  }
  return *chunks_[number];
}

void SlotBitmap::prefetch_words(std::span<const Slot> slots, size_t index) const {
  if (index % kMaxPrefetchCount != 0) {
    return;
  }
  for (const Slot slot : slots.subspan(index, std::min(slots.size() - index, kMaxPrefetchCount))) {
    __builtin_prefetch(find_word(slot), 1);
  }
}

}  // namespace steadydisk
