#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "io/device.h"
#include "io/event_loop.h"
#include "sched/background_scheduler.h"
#include "store/persistence/device_lease.h"
#include "store/persistence/device_probe.h"
#include "store/persistence/in_flight_queue.h"
#include "store/persistence/read_back_check.h"

namespace steadydisk {

enum class IoClass : uint8_t {
  kForeground,
  // A journal record without client data. It counts towards the device's delay, but is no load for
  // the scheduler: background work writes such records itself.
  kMetadata,
  kBackground,
};

// One device operation.
struct BlockWrite {
  uint64_t first_block = 0;
  uint64_t block_count = 0;  // Of `buffers`.
  BufferList buffers;
};

// The store's only access to its device. It measures foreground latency, and enforces that no
// operation starts and no callback runs after a failure or after its destruction.
class StoreDevice {
 public:
  StoreDevice(EventLoop& loop, Device& device, BackgroundScheduler& scheduler)
      : loop_(loop), device_(device), scheduler_(scheduler) {}

  // `handler` runs once, from the event loop, and may destroy this object.
  void set_failure_handler(Callback<const Error&> handler) { on_failure_ = std::move(handler); }
  // Takes the store out of service.
  void report_failure(Error error);
  bool has_failed() const { return has_failed_; }
  ReadBackCheck& get_read_back_check() { return read_back_check_; }
  DeviceProbe& get_probe() { return probe_; }
  DeviceLease& get_lease() { return lease_; }

  // Each later read fails only after `count` further attempts. The initial value is 0.
  void set_read_retry_count(size_t count) { read_retry_count_ = count; }
  void read_blocks(uint64_t first_block, Buffer destination, IoClass io_class,
                   Device::Completion on_done) {
    start_read(first_block, std::move(destination), io_class, read_retry_count_,
               std::move(on_done));
  }
  // The write is durable at `on_done`. An error in these methods is a failure of the store.
  void write_blocks(uint64_t first_block, BufferList buffers, IoClass io_class, Callback<> on_done);
  // `writes` is not empty. They start at once, and all are durable at `on_done`.
  void write_scattered_blocks(std::vector<BlockWrite> writes, IoClass io_class, Callback<> on_done);
  // The same, but they are durable only after a flush that starts after `on_done`.
  void write_volatile_blocks(std::vector<BlockWrite> writes, Callback<> on_done);
  void flush_writes(Callback<> on_done);

  // Wraps a callback of the store, so that it is cancelled like the device's.
  template <typename Function>
  auto bind_callback(Function function) const {
    return lifetime_.bind([this, function = std::move(function)](auto&&... arguments) mutable {
      if (!has_failed_) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    });
  }
  template <typename Function>
  void defer_callback(Function function) {
    loop_.defer(bind_callback(std::move(function)));
  }
  // Runs `function` after the foreground events that are ready, possibly inside this call.
  template <typename Function>
  void run_after_foreground(Function function) {
    scheduler_.continue_step(bind_callback(std::move(function)));
  }

  uint64_t get_size() const { return device_.get_size(); }
  Duration get_delay() const;
  uint64_t get_read_bytes() const { return read_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  int get_pending_write_count() const { return pending_write_count_; }  // Includes flushes.

 private:
  void start_read(uint64_t first_block, Buffer destination, IoClass io_class, size_t retry_count,
                  Device::Completion on_done);
  void start_write(uint64_t first_block, BufferList buffers, Device::Durability durability,
                   Callback<> on_done);
  Device::Completion make_write_completion(Device::Durability durability, Callback<> on_done);
  std::optional<uint64_t> start_operation(IoClass io_class);
  void finish_operation(std::optional<uint64_t> id, IoClass io_class, DeviceOperation operation);

  EventLoop& loop_;
  Device& device_;
  BackgroundScheduler& scheduler_;
  Callback<const Error&> on_failure_;
  bool has_failed_ = false;
  ReadBackCheck read_back_check_{loop_, *this};
  DeviceProbe probe_{*this};
  DeviceLease lease_{loop_, *this, device_.get_lock_id()};
  size_t read_retry_count_ = 0;
  InFlightQueue foreground_operations_;
  std::array<Duration, 7> recent_latencies_{};
  uint64_t latency_count_ = 0;
  Duration median_latency_{};
  Instant last_completion_time_;
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  int pending_write_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
