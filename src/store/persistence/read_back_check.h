#pragma once

#include <optional>
#include <set>

#include "io/device.h"
#include "io/event_loop.h"

namespace steadydisk {

class StoreDevice;

// Takes a store out of service if its device cannot return what has just been written to it. Each
// repair would otherwise succeed, and the store would count as a complete copy. Corruption of older
// data, however extensive, is no failure: repairs replace it.
class ReadBackCheck {
 public:
  ReadBackCheck(EventLoop& loop, StoreDevice& device) : loop_(loop), device_(device) {}

  // Call when a slot is unreadable. Writes from `first_slot` on are then read back, one at a time,
  // until one is intact.
  void start_check(uint64_t first_slot) { first_slot_ = first_slot; }
  // Returns the callback for the completion of this write, which also runs `on_done`.
  Callback<> sample_write(uint64_t first_block, const BufferList& buffers, Callback<> on_done);

 private:
  void record_result(uint64_t slot, bool is_intact);

  EventLoop& loop_;
  StoreDevice& device_;
  std::optional<uint64_t> first_slot_;  // Set during a check.
  std::optional<uint64_t> sample_slot_;
  bool is_sample_overwritten_ = false;  // The read may then return either write.
  // Since the last intact sample. Overwrites reuse freed slots, and so can cycle among a few.
  std::set<uint64_t> failed_slots_;
  Instant first_failure_time_;
};

}  // namespace steadydisk
