#pragma once

#include "bench/emulation/emulated_groups.h"
#include "io/runtime.h"

namespace steadydisk::bench {

// Moves the primaries of random groups, as gateways do when the hosts are overloaded. It must live
// for as long as the loop runs.
class TakeoverGenerator {
 public:
  TakeoverGenerator(Runtime runtime, EmulatedGroups& shared, uint32_t takeovers_per_second);

 private:
  void run_tick();
  void start_takeover(EmulatedGroup& group);
  void report_voters(const EmulatedGroup& group);

  EventLoop& loop_;
  Random& random_;
  EmulatedGroups& shared_;
  std::vector<EmulatedGroup*> groups_;
  Duration interval_;
  Instant next_time_;
  Timer timer_;
};

}  // namespace steadydisk::bench
