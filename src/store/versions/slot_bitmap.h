#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "store/versions/memory_pool.h"
#include "store/versions/stored_version.h"

namespace steadydisk {

// A set of slots, in chunks that are allocated at their first slot.
class SlotBitmap {
 public:
  static constexpr size_t kWordsPerChunk = kPoolSpanBytes / sizeof(uint64_t);
  static constexpr uint64_t kSlotsPerChunk = kWordsPerChunk * 64;

  uint64_t get_slot_count() const { return slot_count_; }
  bool contains(Slot slot) const;
  // One more than the highest number of a chunk.
  size_t get_chunk_end() const { return chunks_.size(); }
  size_t get_chunk_count() const { return chunk_count_; }
  // Bit n is the slot `number` * kSlotsPerChunk + n. It omits trailing zero words.
  std::span<const uint64_t> get_chunk_words(size_t number) const;
  // The slots of a chunk that `excluded` lacks, ascending.
  std::vector<Slot> list_chunk_slots(size_t number, const SlotBitmap& excluded) const;

  // Each ignores the slots that already have that state.
  void insert_slots(std::span<const Slot> slots);
  void erase_slots(std::span<const Slot> slots);
  // Replaces a chunk with the result of get_chunk_words(). False if the arguments are out of range.
  [[nodiscard]] bool load_chunk(size_t number, std::span<const uint64_t> words);

 private:
  struct Chunk : PooledObject<Chunk> {
    std::array<uint64_t, kWordsPerChunk> words{};
  };

  uint64_t* find_word(Slot slot) const;
  Chunk& create_chunk(size_t number);
  // Call before each `index`. A replay is bound by these cache misses.
  void prefetch_words(std::span<const Slot> slots, size_t index) const;

  std::vector<std::unique_ptr<Chunk>> chunks_;
  size_t chunk_count_ = 0;
  uint64_t slot_count_ = 0;
};

}  // namespace steadydisk
