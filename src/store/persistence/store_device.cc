#include "store/persistence/store_device.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Older samples are ignored, or a device that lost its load for being slow would stay suspect.
constexpr Duration kLatencySampleLifetime = 1s;
// From this many writes on, one flush after all of them is no slower than the slowest durable
// write, and doubles the throughput of a device without FUA. See journal/slot-allocation.md.
constexpr size_t kMinWritesPerFlush = 10;

// Returns a function that calls `on_done` on its `count`-th call, over all of its copies.
auto make_countdown(size_t count, Callback<> on_done) {
  return [state = std::make_shared<std::pair<size_t, Callback<>>>(count, std::move(on_done))] {
    if (--state->first == 0) {
      state->second();
    }
  };
}

}  // namespace

void StoreDevice::report_failure(Error error) {
  if (std::exchange(has_failed_, true)) {
    return;
  }
  count_rare_path<"store.failed">();
  loop_.defer(lifetime_.bind([this, error = std::move(error)] {
    if (auto handler = std::move(on_failure_)) {
      handler(error);
    }
  }));
}

void StoreDevice::start_read(uint64_t first_block, Buffer destination, IoClass io_class,
                             size_t retry_count, Device::Completion on_done) {
  if (has_failed_) {
    return;
  }
  if (retry_count > 0) {
    on_done = [=, this, report = std::move(on_done)](Result<> result) mutable {
      if (result) {
        report(std::move(result));
        return;
      }
      count_rare_path<"store.read_retried">();
      start_read(first_block, std::move(destination), io_class, retry_count - 1, std::move(report));
    };
  }
  read_bytes_ += destination.size();
  device_.read(first_block * Device::kDeviceBlockSize, std::move(destination),
               bind_callback([this, io_class, id = start_operation(io_class),
                              on_done = std::move(on_done)](Result<> result) mutable {
                 finish_operation(id, io_class, DeviceOperation::kRead);
                 if (result) {
                   probe_.record_successful_read();
                 }
                 on_done(std::move(result));
               }));
}

void StoreDevice::write_blocks(uint64_t first_block, BufferList buffers, IoClass io_class,
                               Callback<> on_done) {
  start_write(
      first_block, std::move(buffers), Device::Durability::kDurable,
      [this, io_class, id = start_operation(io_class), on_done = std::move(on_done)]() mutable {
        finish_operation(id, io_class, DeviceOperation::kWrite);
        on_done();
      });
}

void StoreDevice::write_scattered_blocks(std::vector<BlockWrite> writes, IoClass io_class,
                                         Callback<> on_done) {
  if (writes.size() < kMinWritesPerFlush) {
    const auto finish_write = make_countdown(writes.size(), std::move(on_done));
    for (BlockWrite& write : writes) {
      write_blocks(write.first_block, std::move(write.buffers), io_class, finish_write);
    }
    return;
  }
  count_rare_path<"store.shared_flush">();
  scheduler_.record_background_operations(io_class == IoClass::kBackground ? writes.size() : 0);
  auto finish_flush = [this, io_class, id = start_operation(io_class),
                       on_done = std::move(on_done)]() mutable {
    finish_operation(id, io_class, DeviceOperation::kWrite);
    on_done();
  };
  // A flush covers only the writes that have completed.
  write_volatile_blocks(std::move(writes),
                        [this, finish_flush = std::move(finish_flush)]() mutable {
                          flush_writes(std::move(finish_flush));
                        });
}

void StoreDevice::write_volatile_blocks(std::vector<BlockWrite> writes, Callback<> on_done) {
  const auto finish_write = make_countdown(writes.size(), std::move(on_done));
  for (BlockWrite& write : writes) {
    start_write(write.first_block, std::move(write.buffers), Device::Durability::kVolatile,
                finish_write);
  }
}

void StoreDevice::flush_writes(Callback<> on_done) {
  if (has_failed_) {
    return;
  }
  device_.flush(make_write_completion(Device::Durability::kDurable, std::move(on_done)));
}

Duration StoreDevice::get_delay() const {
  const Instant now = loop_.get_time();
  return std::max(now - last_completion_time_ < kLatencySampleLifetime ? median_latency_ : 0ns,
                  foreground_operations_.get_oldest_age(now));
}

void StoreDevice::start_write(uint64_t first_block, BufferList buffers,
                              Device::Durability durability, Callback<> on_done) {
  if (has_failed_) {
    return;
  }
  if (lease_.has_expired()) {
    lease_.wait_for_renewal(
        [=, this, buffers = std::move(buffers), on_done = std::move(on_done)]() mutable {
          start_write(first_block, std::move(buffers), durability, std::move(on_done));
        });
    return;
  }
  for (const Buffer& buffer : buffers) {
    written_bytes_ += buffer.size();
  }
  on_done = read_back_check_.sample_write(first_block, buffers, std::move(on_done));
  device_.write(first_block * Device::kDeviceBlockSize, std::move(buffers), durability,
                make_write_completion(durability, std::move(on_done)));
}

Device::Completion StoreDevice::make_write_completion(Device::Durability durability,
                                                      Callback<> on_done) {
  ++pending_write_count_;
  return bind_callback(
      [this, durability, on_done = std::move(on_done)](const Result<>& result) mutable {
        --pending_write_count_;
        if (durability == Device::Durability::kDurable) {
          probe_.record_durable_write();
        }
        if (!result) {
          report_failure(result.error());
        } else if (lease_.has_expired()) {
          // A successor may have read the device before this write landed.
          lease_.wait_for_renewal(std::move(on_done));
        } else {
          on_done();
        }
      });
}

std::optional<uint64_t> StoreDevice::start_operation(IoClass io_class) {
  if (io_class == IoClass::kBackground) {
    scheduler_.record_background_operations(1);
    return std::nullopt;
  }
  return foreground_operations_.start_operation(loop_.get_time());
}

void StoreDevice::finish_operation(std::optional<uint64_t> id, IoClass io_class,
                                   DeviceOperation operation) {
  if (!id) {
    return;
  }
  last_completion_time_ = loop_.get_time();
  const Duration latency = last_completion_time_ - foreground_operations_.finish_operation(*id);
  if (io_class == IoClass::kForeground) {
    scheduler_.record_foreground_latency(operation, latency);
  }
  recent_latencies_[latency_count_++ % recent_latencies_.size()] = latency;
  auto latencies = recent_latencies_;
  std::ranges::sort(latencies);
  median_latency_ = latencies[latencies.size() / 2];
}

}  // namespace steadydisk
