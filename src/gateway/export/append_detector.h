#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

namespace steadydisk {

// Recognizes the writes of a volume's logs. Such a write extends an acknowledged one, possibly
// rewriting its end. A copy with several writes in flight starts beyond the acknowledged ones.
class AppendDetector {
 public:
  AppendDetector() { tail_offsets_.fill(std::numeric_limits<uint64_t>::max()); }

  bool is_append(uint64_t offset, uint64_t end_offset) const {
    return find_tail_index(offset, end_offset) < tail_offsets_.size();
  }

  // `was_append` is the result of is_append() when the write arrived.
  void record_acknowledgement(uint64_t offset, uint64_t end_offset, bool was_append) {
    const size_t index = was_append ? find_tail_index(offset, end_offset) : tail_offsets_.size();
    auto* const tail = tail_offsets_.begin() + std::min(index, tail_offsets_.size() - 1);
    *tail = end_offset;
    if (was_append) {
      std::rotate(tail_offsets_.begin(), tail, tail + 1);
    }
  }

 private:
  size_t find_tail_index(uint64_t offset, uint64_t end_offset) const {
    const auto is_extended = [&](uint64_t tail) { return offset <= tail && tail < end_offset; };
    return std::ranges::find_if(tail_offsets_, is_extended) - tail_offsets_.begin();
  }

  // The ends of up to three logs, such as a redo log, a binary log and a file system's journal,
  // most recently extended first. Other writes replace only the last entry, so they evict no log.
  std::array<uint64_t, 4> tail_offsets_{};
};

}  // namespace steadydisk
