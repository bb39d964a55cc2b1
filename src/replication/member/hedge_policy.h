#pragma once

#include <array>
#include <bit>
#include <cstddef>

#include "base/time.h"
#include "group/types.h"

namespace steadydisk {

// Decides, for all primaries of a node, when a write is late and how many entries they may send to
// spares. journal/spare-member.md compares the alternatives.
class HedgePolicy {
 public:
  // The most hedged entries that one group may have uncommitted, and the initial budget.
  static constexpr size_t kMaxEntryCount = 256;

  // `latency` is from the append of a mutation with `data_bytes` to its commit.
  void record_write(size_t data_bytes, Duration latency);
  // A secured write is no sample. Its latency includes the delay, which would thus raise itself
  // until nothing is hedged, whenever over a quarter of the writes need the spare.
  void record_secured_write() { add_token(); }
  // Tukey's outer fence of the recent latencies of that size: three interquartile ranges above the
  // upper quartile. A constant round trip adds to it once, and a quarter of the writes can stall
  // without raising it.
  Duration get_delay(size_t data_bytes) const { return classes_[get_class(data_bytes)].delay; }
  // Returns false, and takes nothing, if the budget does not cover `entry_count`.
  bool take_budget(size_t entry_count);

 private:
  static constexpr size_t kSampleCount = 64;
  // Under overload every write is late. Hedging one in 8 adds at most 4% to the devices' data.
  static constexpr size_t kWritesPerHedgedEntry = 8;
  // Until a size has kSampleCount / 8 samples: half of the latency that times a database out.
  static constexpr Duration kInitialDelay = 5ms;

  struct SizeClass {
    std::array<Duration, kSampleCount> latencies{};
    size_t write_count = 0;
    Duration delay = kInitialDelay;
  };

  static size_t get_class(size_t data_bytes) { return std::bit_width(data_bytes / kBlockSize); }

  void add_token();

  std::array<SizeClass, std::bit_width(kMaxTransferBlocks) + 1> classes_;
  size_t token_count_ = kMaxEntryCount * kWritesPerHedgedEntry;  // Each write adds one.
};

}  // namespace steadydisk
