#pragma once

#include <random>

#include "base/histogram.h"
#include "base/random.h"
#include "bench/load/traffic.h"
#include "bench/store/store_target.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::store_bench {

using bench::to_seconds;

// A request covers one unit of 8 KiB.
inline constexpr uint32_t kBlocksPerUnit = 2;
inline constexpr uint32_t kUnitBytes = kBlocksPerUnit * kBlockSize;
// The hot units are those whose number is a multiple of this.
inline constexpr uint32_t kUnitsPerHotUnit = bench::kBlocksPerHotBlock;
// A node of the storm gets all three copies of a write, but one of a read.
inline constexpr double kNodeWriteFraction = 0.75;
inline constexpr double kNodeRequestsPerSecond = 10'000;
inline constexpr std::byte kConstantDataByte{0x5a};

struct StoreShape {
  uint32_t replica_count = 0;
  uint32_t unit_count = 0;  // Of each replica.
  // Every block is all kConstantDataByte, so the device need not keep it. Writes are of one unit.
  bool has_constant_data = false;
};

struct LoadResult {
  LatencyHistogram writes;
  LatencyHistogram reads;
  Duration duration{};

  // The p50, p99, p99.9 and maximum of both, as lines that start with `name`.
  std::string format_latencies(std::string_view name) const;
};

// The default traffic of the cluster benchmarks, sent straight to a store. Each method returns once
// its requests have completed. A wrong read ends the process.
class StoreLoad {
 public:
  StoreLoad(UringEventLoop& loop, StoreTarget& target, StoreShape shape);

  // Writes every unit once, in order.
  void fill_replicas();
  // Overwrites `replica_count` replicas from `first_replica_index` on, in order, with entries of
  // the largest size.
  LoadResult overwrite_replicas(uint32_t first_replica_index, uint32_t replica_count);
  // Poisson arrivals, with latency from the intended start.
  LoadResult run_open_loop(double requests_per_second, Duration duration);
  // Each completion starts the next request, while `should_continue` returns true.
  LoadResult run_closed_loop(double write_fraction, absl::AnyInvocable<bool()> should_continue);

  uint64_t get_write_count() const { return write_count_; }

 private:
  struct Unit {
    uint32_t replica_index;
    uint32_t number;

    BlockRange get_blocks() const { return {number * kBlocksPerUnit, kBlocksPerUnit}; }
  };

  LoadResult run_requests(Callback<> start_due_requests);
  void start_random_request(double write_fraction, Instant start_time);
  void start_write(Unit first_unit, uint32_t unit_count, Instant start_time);
  void start_read(Unit unit, Instant start_time);
  void finish_request(LatencyHistogram& latencies, Instant start_time);
  Buffer make_data(uint64_t first_stamp, uint32_t unit_count = 1) const;

  UringEventLoop& loop_;
  StoreTarget& target_;
  const StoreShape shape_;
  Random random_{1};
  std::discrete_distribution<uint32_t> replica_distribution_;
  Buffer constant_data_;
  ChecksumList constant_checksums_;
  std::vector<std::vector<uint64_t>> stamps_;  // Of the last applied write of each unit.
  uint64_t write_count_ = 0;
  size_t in_flight_count_ = 0;
  Callback<> start_due_requests_;
  Timer arrival_timer_;
  LoadResult result_;
};

}  // namespace steadydisk::store_bench
