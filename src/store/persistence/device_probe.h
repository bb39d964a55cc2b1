#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace steadydisk {

class StoreDevice;
struct Superblock;

// Finds a device that hangs or fails every read, also while no request reads it, or that another
// process has opened. It reads a superblock once a second.
class DeviceProbe {
 public:
  explicit DeviceProbe(StoreDevice& device) : device_(device) {}

  // From now on, a superblock of another store or of a later recovery fails the device.
  void set_own_superblock(const Superblock& superblock);

  // Call once a second.
  void run_tick();
  void record_successful_read() {
    tick_count_ = 0;
    failure_tick_.reset();
  }
  bool is_device_unreadable() const;

 private:
  void start_probe();
  void read_superblock(uint64_t copy_index, bool is_last);
  void check_owner(std::span<const std::byte> block);

  StoreDevice& device_;
  uint64_t store_id_ = 0;
  uint64_t generation_ = 0;
  uint64_t first_write_count_ = 0;       // Of the superblock that started `generation_`.
  std::array<int, 2> pending_counts_{};  // By superblock copy.
  // Both count from the last successful read. Ticks, unlike time, exclude a pause of this process.
  uint64_t tick_count_ = 0;
  std::optional<uint64_t> failure_tick_;  // Of the last failed probe.
};

}  // namespace steadydisk
