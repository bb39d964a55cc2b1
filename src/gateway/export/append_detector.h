#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/interval_set.h"

namespace steadydisk {

// Recognizes the writes of a volume's logs. Such a write extends an acknowledged one, possibly
// rewriting its end, or returns to where its log began. A copy with several writes in flight starts
// beyond the acknowledged ones.
class AppendDetector {
 public:
  // Call once for each write, when it arrives.
  bool detect_append(Interval write) {
    // A copy that overwrites an earlier one would otherwise extend that one's writes.
    if (Interval& earlier = get_recent_write(write.end); earlier.end == write.end) {
      earlier = {};
    }
    const auto is_extended = [&](Interval earlier) {
      return earlier.end != 0 && write.begin <= earlier.end && earlier.end < write.end;
    };
    auto* log = std::ranges::find_if(logs_, [&](const Log& known) {
      return is_extended(known.bytes) || (known.bytes.end != 0 && write.begin == known.bytes.begin);
    });
    // Two writes can be adjacent by chance, so a new log displaces none of the first half.
    auto* const position = logs_.begin() + (log == logs_.end() ? logs_.size() / 2 : 0);
    if (log == logs_.end()) {
      if (!is_extended(get_recent_write(write.begin))) {
        return false;
      }
      (--log)->bytes = std::exchange(get_recent_write(write.begin), {});
    }
    log->last_write = write;
    std::rotate(position, log, log + 1);
    return true;
  }

  void record_acknowledgement(Interval write) {
    if (auto* log = std::ranges::find(logs_, write, &Log::last_write); log != logs_.end()) {
      log->bytes.end = write.end;
    } else {
      get_recent_write(write.end) = write;
    }
  }

 private:
  struct Log {
    Interval bytes;  // From its first write to the end of its last acknowledged one.
    Interval last_write;
  };

  // The unit is far larger than the page that a log rewrites, so both offsets mostly share an
  // entry.
  Interval& get_recent_write(uint64_t end_offset) {
    return recent_writes_[(end_offset >> 16) % recent_writes_.size()];
  }

  // Such as a redo log, a binary log and a file system's journal. Most recently written first.
  std::array<Log, 8> logs_{};
  // A hash table, so that a checkpoint between a log's first two writes does not hide the log.
  std::array<Interval, 61> recent_writes_{};
};

}  // namespace steadydisk
