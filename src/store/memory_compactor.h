#pragma once

#include "store/persistence/store_device.h"
#include "store/versions/store_state.h"

namespace steadydisk {

// Moves the objects of the block maps together, in scheduler steps. Deletions and replays leave
// holes in the pool's spans, which count against the memory budget until their span is empty.
class MemoryCompactor {
 public:
  MemoryCompactor(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler,
                  StoreState& state)
      : device_(device), scheduler_(scheduler), state_(state), timer_(loop) {}

  // Does nothing during a pass, and for a second after one.
  void start_pass();

 private:
  void schedule_step();
  void run_step();

  StoreDevice& device_;
  BackgroundScheduler& scheduler_;
  StoreState& state_;
  bool is_active_ = false;
  MemberId member_id_ = 0;
  BlockNumber next_block_ = 0;
  Timer timer_;  // One iteration of the loop runs one step at most.
};

}  // namespace steadydisk
