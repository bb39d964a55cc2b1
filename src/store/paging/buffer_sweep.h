#pragma once

#include <limits>
#include <optional>

#include "store/paging/page_writer.h"

namespace steadydisk {

// Chooses the extents whose buffers are flushed. While the store has more buffered versions than
// its limit, it visits all buffers in a cycle, and selects those that are large for their pages.
// A store of an older format is converted in the same way, since all of its versions are buffered.
class BufferSweep {
 public:
  enum class Urgency : uint8_t { kNone, kDue, kOverdue, kUnpaced };

  BufferSweep(const StoreState& state, const PageWriter& writer, uint64_t max_slot_limit)
      : state_(state), writer_(writer), max_slot_limit_(max_slot_limit) {}

  // A buffered version can hide one that only a flush frees. So the limit falls to
  // `writable_slot_count`, and a store that is full holds no hidden version for long.
  Urgency update_urgency(uint64_t writable_slot_count);
  // Visits one extent. None if it is not selected, or if a cycle has ended.
  std::optional<ExtentKey> select_extent();
  void record_outcome(PageWriter::Outcome outcome);
  // It pauses after a cycle in which every flush has failed, for longer each time.
  bool is_paused() const { return is_paused_; }
  Duration get_pause_duration() const { return pause_duration_; }
  void resume() { is_paused_ = false; }

 private:
  struct Cycle {
    ExtentKey next;
    uint64_t unflushable_slot_count = 0;
    bool has_flush = false;
    bool has_conflict = false;
  };

  bool is_selected(ExtentKey key, const ExtentVersions& buffer);
  void finish_cycle();

  const StoreState& state_;
  const PageWriter& writer_;
  const uint64_t max_slot_limit_;
  uint64_t slot_limit_ = 0;
  // The versions that the last cycle could not flush. They do not count against the limit.
  uint64_t unflushable_slot_count_ = 0;
  // A conversion starts far above the limit, and is urgent only if it loses ground.
  uint64_t lowest_excess_count_ = std::numeric_limits<uint64_t>::max();
  Cycle cycle_;
  bool is_paused_ = false;
  Duration pause_duration_{};
};

}  // namespace steadydisk
