#include "replication/member/backlog_limit.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// With kBaseBytes, four seconds of the writes of a host whose guests send 5,000 IOPS.
constexpr uint64_t kMaxBorrowedBytes = uint64_t{240} << 20;
// After a stall, the device has this long to write its backlog, before the node refuses entries.
constexpr Duration kDrainTimeout = 2s;
// A journal batch needs two writes in sequence, so a slow device's journal can also stay at one
// sequence while the backlog doubles. A host at 10,000 IOPS takes longer to reach kBaseBytes.
constexpr Duration kMinStallDelay = 125ms;

uint64_t get_unused_bytes(uint64_t used_bytes, uint64_t limit_bytes) {
  return limit_bytes - std::min(used_bytes, limit_bytes);
}

}  // namespace

// The backlog counts as used space and memory, so each margin shrinks as it grows. The
// space of another `base_bytes_` stays free.
size_t BacklogLimit::compute_borrowable_bytes(const StoreStatistics& statistics) const {
  if (statistics.metadata_bytes > statistics.metadata_limit_bytes / 4 * 3) {
    return 0;
  }
  return std::min(
      {kMaxBorrowedBytes,
       get_unused_bytes(statistics.memory_bytes, statistics.memory_limit_bytes) / 3,
       get_unused_bytes(statistics.used_bytes + base_bytes_, statistics.write_limit_bytes) / 2});
}

bool BacklogLimit::is_exceeded(const BlockStore& store, Instant now) {
  const size_t pending_bytes = store.get_pending_bytes();
  if (pending_bytes <= base_bytes_ / 2) {
    initial_sequence_.reset();
    return false;
  }
  initial_sequence_ = initial_sequence_.value_or(store.get_journal_sequence());
  if (initial_sequence_ == store.get_journal_sequence() &&
      store.get_device_delay() >= kMinStallDelay) {
    stall_bytes_ = pending_bytes;
    stall_time_ = now;
  }
  if (pending_bytes <= base_bytes_) {
    return false;
  }
  if (stall_bytes_ <= base_bytes_ || now - stall_time_ > kDrainTimeout) {
    return true;
  }
  count_rare_path<"replication.backlog_extended">();
  return pending_bytes - base_bytes_ >
         std::min(stall_bytes_, compute_borrowable_bytes(store.get_statistics()));
}

}  // namespace steadydisk
