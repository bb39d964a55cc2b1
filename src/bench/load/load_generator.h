#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "bench/load/worker.h"

namespace steadydisk::bench {

struct DiskOptions {
  // The granularity of verification. Every request is aligned to it.
  uint32_t unit_bytes = 4096;
  // At least the size of any random request.
  uint64_t minimum_size_bytes = kDefaultRequestBytes;
  // Only this much of a larger export is used.
  uint64_t maximum_size_bytes = std::numeric_limits<uint64_t>::max();
  // For bulk traffic, whose data generation would delay the requests of other disks.
  bool has_dedicated_thread = false;
  DiskStripes stripes;
  // If set, disk N has the WriteLog "disk-N" in it, and continues after the writes in that log.
  std::filesystem::path write_log_directory;
  // If set, the export is a snapshot of the logged disk, requested and acknowledged at these times.
  std::optional<std::pair<WallTime, WallTime>> snapshot_interval;
};

struct LoadResult {
  std::vector<Sample> samples;  // Ascending by intended_time.
  Correctness correctness;
};

// Sends verified load to NBD exports from several threads. Call it from one thread.
class LoadGenerator {
 public:
  // `seed` determines arrivals and offsets. The data differs in every run, so that what an earlier
  // run left on a disk cannot hide a lost write.
  LoadGenerator(uint32_t thread_count, uint64_t seed);

  uint32_t get_disk_count() const { return disk_workers_.size(); }
  // Returns the disk's index, which counts from zero. Write the whole disk before reading it.
  Result<uint32_t> add_disk(const std::string& uri, const DiskOptions& options);
  // No traffic may be running.
  bool is_fully_written(DiskRange range);

  // Call the first before requesting a snapshot of the disk, and the second once it has been
  // acknowledged. Reads of the added snapshot are verified against `bounds`.
  VersionBounds begin_snapshot(uint32_t disk_index);
  void end_snapshot(uint32_t disk_index, VersionBounds& bounds);
  Result<uint32_t> add_snapshot(const std::string& uri, uint32_t disk_index, VersionBounds bounds);

  std::shared_ptr<TrafficState> start_traffic(const TrafficPattern& pattern, DiskRange range);
  Activity poll_activity();
  // Ends the threads, and counts pending requests as failures. No other call may follow.
  LoadResult finish_load();

 private:
  std::shared_ptr<DiskModel> get_model(uint32_t disk_index);
  uint32_t assign_disk(Worker& worker, std::unique_ptr<DiskTransport> transport,
                       std::shared_ptr<DiskModel> model,
                       std::optional<VersionBounds> snapshot_bounds);

  uint32_t shared_worker_count_;
  Random traffic_random_;
  Random data_random_;
  std::vector<std::unique_ptr<Worker>> workers_;  // The shared ones come first.
  std::vector<Worker*> disk_workers_;             // By disk index.
};

}  // namespace steadydisk::bench
