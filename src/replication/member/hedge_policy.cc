#include "replication/member/hedge_policy.h"

#include <algorithm>

namespace steadydisk {

size_t HedgePolicy::compute_max_entry_count(uint64_t reserve_bytes) {
  // As many entries of 8 KiB as the space credit allows.
  constexpr uint64_t kReserveBytesPerEntry = 80 << 10;
  return std::clamp<uint64_t>(reserve_bytes / kReserveBytesPerEntry, kMinEntryCount,
                              kMaxEntryCount);
}

// Until two stalled devices resume, each write of their groups is hedged, and none is refunded.
void HedgePolicy::add_tokens(size_t count) {
  token_count_ = std::min(token_count_ + count, kMaxEntryCount * kWritesPerHedgedEntry);
}

void HedgePolicy::record_write(size_t data_bytes, Duration latency) {
  add_tokens(1);
  SizeClass& size_class = classes_[get_class(data_bytes)];
  size_class.latencies[size_class.write_count++ % kSampleCount] = latency;
  if (size_class.write_count % (kSampleCount / 8) != 0) {
    return;
  }
  std::array latencies = size_class.latencies;
  const size_t sample_count = std::min(size_class.write_count, kSampleCount);
  Duration* const lower_quartile = &latencies[sample_count / 4];
  Duration* const upper_quartile = &latencies[sample_count * 3 / 4 - 1];
  std::nth_element(latencies.data(), upper_quartile, latencies.data() + sample_count);
  std::nth_element(latencies.data(), lower_quartile, upper_quartile);
  // Without the lower bound, nearly constant latencies would make a quarter of the writes late.
  size_class.delay =
      *upper_quartile + std::max(3 * (*upper_quartile - *lower_quartile), *upper_quartile / 8);
}

bool HedgePolicy::take_budget(size_t entry_count) {
  const size_t cost = entry_count * kWritesPerHedgedEntry;
  if (cost > token_count_) {
    return false;
  }
  token_count_ -= cost;
  return true;
}

}  // namespace steadydisk
