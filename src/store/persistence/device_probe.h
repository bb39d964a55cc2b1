#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace steadydisk {

class StoreDevice;

// Finds a device that hangs or fails every read, also while no request reads it. It reads a
// superblock once a second.
class DeviceProbe {
 public:
  explicit DeviceProbe(StoreDevice& device) : device_(device) {}

  // Call once a second.
  void run_tick();
  void record_successful_read() {
    tick_count_ = 0;
    failure_tick_.reset();
  }
  bool is_device_unreadable() const;

 private:
  void read_superblock(uint64_t copy_index, bool is_last);

  StoreDevice& device_;
  std::array<int, 2> pending_counts_{};  // By superblock copy.
  // Both count from the last successful read. Ticks, unlike time, exclude a pause of this process.
  uint64_t tick_count_ = 0;
  std::optional<uint64_t> failure_tick_;  // Of the last failed probe.
};

}  // namespace steadydisk
