#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <variant>
#include <vector>

#include "bench/load/disk.h"

namespace steadydisk::bench {

inline constexpr uint32_t kDefaultRequestBytes = 8192;
inline constexpr uint32_t kSectorBytes = 512;
inline constexpr double kHotRequestFraction = 0.8;
inline constexpr uint64_t kBlocksPerHotBlock = 5;

// Each disk's share of the requests, from the busiest on.
std::vector<double> compute_disk_shares(uint32_t disk_count);

// Poisson arrivals. Disks are chosen by Zipf 0.9, and 80% of a disk's requests go to a scattered
// 20% of its blocks.
struct OpenLoopTraffic {
  double requests_per_second = 0;
  double write_fraction = 0.5;
  uint32_t request_bytes = kDefaultRequestBytes;
  uint32_t burst_request_count = 1;  // How many requests each arrival sends to its disk.
  // Requests go only to this many offsets at the start of each disk.
  uint64_t max_offset_count = std::numeric_limits<uint64_t>::max();
  // Only the disks at multiples of this position get their share of the requests.
  uint32_t disk_stride = 1;
};

// Each completion sends the next request. Random offsets are uniform.
struct ClosedLoopTraffic {
  uint32_t queue_depth = 1;  // Of each disk.
  double write_fraction = 0.5;
  uint32_t request_bytes = kDefaultRequestBytes;
  bool is_sequential = false;
  // The traffic ends after transferring this multiple of each disk's size. Zero never ends.
  double pass_count = 0;
  uint32_t thread_queue_depth = std::numeric_limits<uint32_t>::max();  // Over a thread's disks.
  bool is_measured = true;
};

// Transactions arrive like open-loop requests, and each appends 1 to 4 sectors to a circular log
// in the first eighth of its disk. A disk has one log write or flush in flight, and the
// transactions that arrive meanwhile share the next. The disks need a unit size of kSectorBytes.
struct CommitTraffic {
  double commits_per_second = 0;
};

// The writes of a database under a file system, on each disk. Log writes of 512 B to 1 MiB arrive
// like open-loop requests, 50 a second, and are sent one at a time. A checkpoint writes 8 to
// 512 KiB at random offsets, at queue depth 16. Both sizes are log-uniform. The disks need at least
// 8 MiB, and a unit size of kSectorBytes.
struct DatabaseTraffic {
  Duration checkpoint_interval = 10s;
  uint64_t checkpoint_bytes = 16 << 20;
};

// At a random time in each `interval`, the next disk is discarded whole. It is then rewritten in
// order with requests of 1 MiB, until its end or its next discard. Each disk is below 4 GiB, has no
// other traffic and no verified snapshot.
struct DiscardTraffic {
  Duration interval = 10s;
  double write_bytes_per_second = 0;
};

using TrafficPattern = std::variant<OpenLoopTraffic, ClosedLoopTraffic, CommitTraffic,
                                    DatabaseTraffic, DiscardTraffic>;

// One thread's part of a traffic pattern.
class TrafficSource : public RequestOwner {
 public:
  // Submits the requests that are due, and returns when the next will be, or Instant::max().
  virtual Instant submit_due_requests(Instant now) = 0;
  // True if no request is pending.
  virtual bool is_idle() const = 0;
};

// `disks` is the thread's nonempty part of `range`, whose first disk is the busiest.
std::unique_ptr<TrafficSource> make_traffic_source(const TrafficPattern& pattern,
                                                   std::vector<Disk*> disks, DiskRange range,
                                                   uint64_t seed);

// The expected number of distinct bytes that `traffic` overwrites in `duration`.
double estimate_overwritten_bytes(const OpenLoopTraffic& traffic, uint32_t disk_count,
                                  uint64_t disk_bytes, Duration duration);

}  // namespace steadydisk::bench
