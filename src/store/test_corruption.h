#pragma once

#include "store/store_test_harness.h"

namespace steadydisk {

// Flips a bit in each slot that holds the test data of `block` and `seed`. Returns their number.
inline int corrupt_test_data(SimulatedDisk& disk, BlockNumber block, uint64_t seed) {
  const Buffer data = make_test_data({block, 1}, seed);
  int slot_count = 0;
  for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
    if (std::ranges::equal(contents.get_bytes(), data.get_bytes())) {
      disk.corrupt_block(slot * kBlockSize);
      ++slot_count;
    }
  }
  return slot_count;
}

}  // namespace steadydisk
