#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "io/runtime.h"
#include "store/persistence/superblock_loader.h"

namespace steadydisk {

struct ScannedShards {
  LoadedSuperblock first_shard;
  // Of every shard, also on a device that has one and so stores no table.
  std::vector<ShardTableEntry> table;
  // The shards after these have been used, but shard 0 is from before their addition.
  size_t listed_count = 0;
  FormatVersion format_version = kOldestVersion;  // The highest of the shards.
};

// Reads the superblocks of a device's shards. Call one method at a time. The referents must outlive
// the scan, and a callback must not destroy it.
class ShardScan {
 public:
  ShardScan(Runtime runtime, Device& device, BackgroundScheduler& scheduler)
      : runtime_(runtime), device_(device), scheduler_(scheduler) {}

  // Fails with kNotFound if shard 0 is blank, and with kCorruption if a range does not hold the
  // shard that the table lists for it.
  void read_shards(Callback<Result<ScannedShards>> on_done);
  // Passes the first of `offsets` at which a shard other than the first has been used, if any.
  void find_used_shard(std::vector<uint64_t> offsets, Callback<std::optional<uint64_t>> on_done);

 private:
  struct Reader {
    Reader(ShardScan& scan, DeviceSpan range)
        : device_range(scan.device_, range),
          device(scan.runtime_.loop, device_range, scan.scheduler_) {}

    DeviceRange device_range;
    StoreDevice device;
  };

  void read_superblock(uint64_t offset, Callback<Result<LoadedSuperblock>> on_done);
  Result<> start_table(const LoadedSuperblock& first_shard);
  void read_listed_shard(size_t index);
  void read_unlisted_shard();
  Result<> check_listed_shard(size_t index, const Result<LoadedSuperblock>& loaded) const;
  void finish_scan(Result<ScannedShards> result);

  Runtime runtime_;
  Device& device_;
  BackgroundScheduler& scheduler_;
  std::deque<Reader> readers_;  // A finished one may still be in its callback.
  ScannedShards shards_;
  Callback<Result<ScannedShards>> on_done_;
};

}  // namespace steadydisk
