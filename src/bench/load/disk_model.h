#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "bench/load/write_log.h"

namespace steadydisk::bench {

// Limits the versions that a read, or a snapshot, may contain.
struct VersionBounds {
  uint64_t first_unit = 0;
  // For each unit, the highest version that was acknowledged when the operation began.
  absl::InlinedVector<Version, 4> floors;
  // For a snapshot, the highest version that had been issued when it was acknowledged.
  Version ceiling = std::numeric_limits<Version>::max();
};

// A disk that consists of the first `used_bytes` of each `stride_bytes` of its export. No request
// may cross a multiple of `used_bytes`.
struct DiskStripes {
  uint64_t used_bytes = std::numeric_limits<uint64_t>::max();
  uint64_t stride_bytes = std::numeric_limits<uint64_t>::max();

  uint64_t get_disk_size(uint64_t export_bytes) const {
    return export_bytes / stride_bytes * used_bytes +
           std::min(export_bytes % stride_bytes, used_bytes);
  }
  uint64_t get_export_offset(uint64_t offset) const {
    return offset / used_bytes * stride_bytes + offset % used_bytes;
  }
};

// Generates one disk's data and knows what each unit may contain. A unit holds its version and
// pseudorandom bytes keyed by (disk_key, unit, version). Overlapping requests are not serialized:
// a version stays legal until a write that was issued after its acknowledgement is acknowledged.
// Offsets and sizes are multiples of `unit_bytes`, which is a multiple of 8.
class DiskModel {
 public:
  DiskModel(uint64_t disk_key, uint64_t size_bytes, uint32_t unit_bytes, DiskStripes stripes = {});
  // Continues after the writes in `log`, and appends further ones to it.
  DiskModel(std::unique_ptr<WriteLog> log, DiskStripes stripes);

  const DiskStripes& get_stripes() const { return stripes_; }
  uint64_t get_size_bytes() const { return floors_.size() * unit_bytes_; }
  Version get_last_version() const { return last_concurrent_versions_.size() - 1; }
  bool is_fully_written() const { return std::ranges::count(floors_, 0) == 0; }

  // Fills `data`. A write that is never acknowledged may take effect at any later time.
  Version begin_write(uint64_t offset, std::span<std::byte> data);
  void acknowledge_write(Version version, uint64_t offset, uint64_t size_bytes);
  // The range must now read as zeros. No other request may have overlapped the discard, and the
  // model must have no log.
  void acknowledge_discard(uint64_t offset, uint64_t size_bytes);

  // Call it before the read or the snapshot request is sent.
  VersionBounds capture_bounds(uint64_t offset, uint64_t size_bytes) const;
  // For a snapshot that was requested and acknowledged at these times. The model must have a log.
  VersionBounds compute_snapshot_bounds(WallTime request_time, WallTime acknowledgement_time) const;
  // Fails with kCorruption and describes the first unit that is corrupt, stale or too new.
  Result<> verify_data(uint64_t offset, std::span<const std::byte> data,
                       const VersionBounds& bounds) const;

 private:
  uint64_t get_unit_key(uint64_t unit, Version version) const;
  Result<> verify_unit(uint64_t unit, const std::byte* data, const VersionBounds& bounds) const;

  uint64_t disk_key_;
  uint32_t unit_bytes_;
  DiskStripes stripes_;
  std::vector<Version> floors_;
  // By version: the last version that was issued before its acknowledgement.
  std::deque<Version> last_concurrent_versions_{0};
  std::vector<Version> discard_versions_;  // Ascending.
  std::unique_ptr<WriteLog> log_;          // May be null.
};

}  // namespace steadydisk::bench
