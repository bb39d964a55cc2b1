#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/time.h"

namespace steadydisk::bench {

// A benchmark measures real time and never runs in the simulator.
inline Instant get_time() { return std::chrono::steady_clock::now(); }

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }
inline Duration from_seconds(double seconds) {
  return Duration(static_cast<int64_t>(seconds * 1e9));
}

struct Interval {
  Instant start;
  Instant end;

  double get_seconds() const { return to_seconds(end - start); }
};

struct DiskRange {
  uint32_t first_index = 0;
  uint32_t count = 0;

  bool contains(uint32_t disk_index) const { return disk_index - first_index < count; }
};

// A commit is a log write and a flush, timed together. A log write of a DatabaseTraffic has two
// samples: a kWrite timed from its submission, and a kLogWrite or kLogWriteInCheckpoint timed from
// its arrival.
enum class Operation : uint8_t {
  kRead,
  kWrite,
  kFlush,
  kCommit,
  kLogWrite,
  kLogWriteInCheckpoint,
  kDiscard
};

struct Sample {
  Instant intended_time;
  float latency_ms;   // From intended_time to the reply.
  float send_lag_ms;  // The part of latency_ms before the generator submitted the request.
  uint32_t size_bytes;
  uint32_t disk_index : 24;
  Operation operation : 8;
};

struct Correctness {
  uint64_t verified_bytes = 0;
  uint64_t verified_snapshot_bytes = 0;  // Part of verified_bytes.
  uint64_t wrong_read_count = 0;
  uint64_t io_error_count = 0;
  uint64_t unfinished_request_count = 0;
  std::vector<std::string> failures;  // The first few. Empty if and only if nothing failed.

  void add_failure(std::string message) {
    constexpr size_t kMaximumFailureCount = 20;
    if (failures.size() < kMaximumFailureCount) {
      failures.push_back(std::move(message));
    }
  }
  void merge(const Correctness& other) {
    verified_bytes += other.verified_bytes;
    verified_snapshot_bytes += other.verified_snapshot_bytes;
    wrong_read_count += other.wrong_read_count;
    io_error_count += other.io_error_count;
    unfinished_request_count += other.unfinished_request_count;
    for (const std::string& failure : other.failures) {
      add_failure(failure);
    }
  }
};

// What happened since the previous poll.
struct Activity {
  uint64_t request_count = 0;
  uint64_t transferred_bytes = 0;
  LatencyHistogram write_latencies;
  Instant oldest_pending_time = Instant::max();
  bool is_connection_lost = false;
};

// Everything that one thread has observed.
struct Recording {
  std::deque<Sample> samples;  // A deque grows without copying, which would delay requests.
  Correctness correctness;
  Activity activity;
};

}  // namespace steadydisk::bench
