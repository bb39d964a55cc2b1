#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "group/types.h"

namespace steadydisk {

// Decides, for all primaries of a node, when a write is late and how many entries they may send to
// spares. journal/spare-member.md compares the alternatives.
class HedgePolicy {
 public:
  // The bounds of compute_max_entry_count(). The upper one is also the largest budget.
  static constexpr size_t kMinEntryCount = 256;
  static constexpr size_t kMaxEntryCount = 4096;

  // The most hedged entries that one group may have uncommitted. No space credit limits trims, so
  // it follows the size of the store, whose metadata area holds them.
  static size_t compute_max_entry_count(uint64_t reserve_bytes);

  // `latency` is from the append of a mutation with `data_bytes` to its commit.
  void record_write(size_t data_bytes, Duration latency);
  // A secured write is no sample. Its latency includes the delay, which would thus raise itself
  // until nothing is hedged, whenever over a quarter of the writes need the spare.
  void record_secured_write() { add_tokens(1); }
  // A hedge that halved its write's latency costs no budget. That happens while two voters are
  // slower than the spare, but not under an overload, which delays the spare too.
  void record_secured_commit(Duration secured_latency, Duration commit_latency) {
    add_tokens(commit_latency >= 2 * secured_latency ? kWritesPerHedgedEntry : 0);
  }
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

  void add_tokens(size_t count);

  std::array<SizeClass, std::bit_width(kMaxTransferBlocks) + 1> classes_;
  size_t token_count_ = kMaxEntryCount * kWritesPerHedgedEntry;  // Each write adds one.
};

}  // namespace steadydisk
