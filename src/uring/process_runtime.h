#pragma once

#include <random>

#include "io/runtime.h"
#include "uring/uring_network.h"

namespace steadydisk {

// The production Runtime of one event loop, seeded by the operating system.
class ProcessRuntime {
 public:
  explicit ProcessRuntime(UringEventLoop& loop) : loop_(loop), network_(loop) {}

  Runtime get_runtime() { return {loop_, network_, random_, versions_}; }

 private:
  static uint64_t draw_seed() {
    std::random_device device;
    return uint64_t{device()} << 32 | device();
  }

  UringEventLoop& loop_;
  UringNetwork network_;
  RandomSource random_{draw_seed()};
  VersionState versions_;
};

}  // namespace steadydisk
