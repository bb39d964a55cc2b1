#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "io/device_transfer.h"
#include "simio/simulated_process.h"

namespace steadydisk {

// A sparse in-memory disk with a volatile write cache. Its contents outlive the processes that
// open it. It must outlive its devices.
class SimulatedDisk {
 public:
  static constexpr size_t kSectorSize = 512;

  // The blocks that differ from a new data file, by index. A copy shares the immutable buffers.
  using Image = absl::btree_map<uint64_t, Buffer>;

  enum class BlockDamage : uint8_t { kGarbled, kZeroed, kUnreadable };
  static constexpr std::array kBlockDamages{BlockDamage::kGarbled, BlockDamage::kZeroed,
                                            BlockDamage::kUnreadable};
  // The largest unit of an unfinished write that a power loss can destroy.
  enum class PowerLossDamage : uint8_t { kSector, kBlock };

  // Each probability applies to one operation. Changes take effect at once.
  struct Options {
    LatencyModel latency{20us, 200us};
    Duration time_per_byte{};     // In one FIFO queue, before `latency`.
    Duration extra_read_delay{};  // Later writes overtake such a read.
    double read_error_probability = 0;
    double write_error_probability = 0;  // The write may still have reached any of its sectors.
    double flush_error_probability = 0;  // Also fails a durable write, which stays volatile.
    double lost_write_probability = 0;   // Succeeds and changes nothing.
    double misdirected_write_probability = 0;  // Succeeds and overwrites other blocks in use.
    // Below 1. An attempt ends with EAGAIN, EINTR or a short transfer.
    double transient_error_probability = 0;
  };
  struct Statistics {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t flush_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t damaged_write_count = 0;  // Lost or misdirected.
    uint64_t resubmission_count = 0;
  };

  SimulatedDisk(SimulatedWorld& world, uint64_t size) : world_(world), size_(size) {}

  // Destroying the device is a process kill: each write in flight takes effect or not, and the
  // volatile cache stays volatile.
  std::unique_ptr<Device> open_device(SimulatedProcess& process);

  // While no device is open.
  void set_size(uint64_t size) { size_ = size; }
  Options& get_options() { return options_; }
  const Statistics& get_statistics() const { return statistics_; }

  // While the disk hangs, no operation takes effect or completes.
  void set_hanging(bool is_hanging);
  bool is_hanging() const { return is_hanging_; }
  // The same for writes and flushes only.
  void set_writes_hanging(bool are_hanging);
  // Each sector that is not durable keeps one of the values it has had since it last was.
  // One of them may be garbled instead. With kBlock, half of the power losses rather damage up to
  // one block of each write that is not durable. Operations in flight never complete.
  void lose_power(PowerLossDamage max_damage = PowerLossDamage::kSector);
  // An unreadable block fails each read that includes it, until a write or restore_image().
  void damage_block(uint64_t block_index, BlockDamage damage);
  // Flips one random bit in the block that contains `offset`.
  void corrupt_block(uint64_t offset);

  // The contents as a read would return them.
  const Image& get_image() const { return image_; }
  // The contents that a power loss would leave if it dropped the whole volatile cache.
  Buffer get_durable_block(uint64_t block_index) const;
  // Reports the contents of each block that the disk has made, or claims to have made, durable.
  void set_durability_observer(Callback<std::span<const std::byte>> observer) {
    on_block_durable_ = std::move(observer);
  }
  // Replaces the contents durably.
  void restore_image(Image image);
  void wipe() { restore_image({}); }

 private:
  class OpenDevice;
  struct Operation {
    enum class Kind : uint8_t { kRead, kVolatileWrite, kDurableWrite, kFlush };

    Kind kind;
    DeviceTransfer transfer;
    Device::Completion on_done;
    OpenDevice* device = nullptr;
    uint64_t preceding_write_number = 0;
  };
  // What a block held before the volatile write `write_number`.
  struct OverwrittenBlock {
    uint64_t write_number;
    Buffer contents;
  };

  void submit_operation(Operation operation);
  void schedule_operation(uint64_t id);
  void reschedule_operations();
  void complete_operation(uint64_t id);
  void abandon_operations(const OpenDevice* device);
  // At most one block of each write that is not durable.
  std::set<uint64_t> draw_interrupted_blocks(Random& random) const;
  bool is_first_format_write(uint64_t block_index) const;
  // Executes a prefix of `operation`, possibly an empty one. Returns what the kernel would.
  int64_t interrupt_operation(const Operation& operation);
  Result<> execute_operation(const Operation& operation);
  Result<> execute_read(const Operation& operation);
  Result<> execute_write(const Operation& operation);
  Result<> execute_flush(const Operation& operation);
  void store_buffers(uint64_t offset, const BufferList& buffers, bool is_durable);
  Buffer get_block(uint64_t block_index) const;
  void set_block(uint64_t block_index, std::span<const std::byte> bytes);
  bool draw_fault(double probability);

  SimulatedWorld& world_;
  uint64_t size_;
  Options options_;
  Statistics statistics_;
  Callback<std::span<const std::byte>> on_block_durable_ = [](auto) {};
  bool is_hanging_ = false;
  bool are_writes_hanging_ = false;
  Duration idle_time_{};  // The elapsed time at which the FIFO queue becomes empty.
  Image image_;
  std::map<uint64_t, std::vector<OverwrittenBlock>> volatile_history_;
  std::set<uint64_t> unreadable_blocks_;
  uint64_t write_number_ = 0;
  std::map<uint64_t, Operation> operations_;
  uint64_t next_operation_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
