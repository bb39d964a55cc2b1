#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace steadydisk {

class StoreDevice;
struct Superblock;

// Finds a device that hangs or fails every read, whose writes hang, or that another process has
// opened, also while no request uses it. Once a second it reads a superblock, and writes an unused
// block unless another write is in flight.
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
  void record_durable_write() { write_tick_count_ = 0; }
  // For how long a write has been in flight, at least, while no durable write has completed.
  uint32_t get_write_stall_seconds() const { return std::max(write_tick_count_, 1U) - 1; }

 private:
  void start_probe();
  void start_write_probe();
  void read_superblock(uint64_t copy_index, bool is_last);
  void check_owner(std::span<const std::byte> block);

  StoreDevice& device_;
  uint64_t store_id_ = 0;
  uint64_t generation_ = 0;
  uint64_t first_write_count_ = 0;       // Of the superblock that started `generation_`.
  std::array<int, 2> pending_counts_{};  // By superblock copy.
  // Both count from the last successful read. Ticks, unlike time, exclude a pause of this process.
  uint64_t tick_count_ = 0;
  std::optional<uint64_t> failure_tick_;       // Of the last failed probe.
  std::array<int, 2> pending_write_counts_{};  // By superblock copy.
  uint32_t write_tick_count_ = 0;              // Since the last durable write.
};

}  // namespace steadydisk
