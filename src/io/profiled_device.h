#pragma once

#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "io/device.h"
#include "io/event_loop.h"

namespace steadydisk {

enum class DeviceProfile : uint8_t {
  kNone,  // No added delay.
  // One FIFO queue that serves an operation in 10 us + 1 ns per byte, then a lognormal delay
  // (sigma 0.25) with a median of 300 us for a durable write or a flush, and otherwise 100 us.
  kNvme,
  // kNvme, and all completions are held for 20 ms at exponential intervals with a mean of 4 s.
  kFiora,
};

// Accepts "none", "nvme" and "fiora".
Result<DeviceProfile> parse_device_profile(std::string_view name);

struct ProfiledDeviceOptions {
  DeviceProfile profile = DeviceProfile::kNone;
  bool is_slow = false;  // Adds 5 ms to each operation.
};

// Models a dedicated drive on top of a shared one. An operation completes when both the wrapped
// device and the model have. It has no timer while no operation is in flight.
class ProfiledDevice final : public Device {
 public:
  ProfiledDevice(EventLoop& loop, Random& random, std::unique_ptr<Device> device,
                 ProfiledDeviceOptions options);

  // Another thread's handle of the drive that `other` models. They share its queue and its stalls.
  ProfiledDevice(EventLoop& loop, Random& random, std::unique_ptr<Device> device,
                 const ProfiledDevice& other);

  // While hung, no operation of this handle completes.
  void set_hung(bool is_hung);

  uint64_t get_size() const override { return device_->get_size(); }
  uint64_t get_lock_id() const override { return device_->get_lock_id(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override;
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override;
  void flush(Completion on_done) override;

 private:
  struct Drive {
    std::mutex mutex;
    Instant queue_idle_time;
    Instant stall_start_time;  // Of the current or next stall.
  };
  struct PendingCompletion {
    Instant deadline;
    uint64_t sequence;
    Result<> result;
    Completion on_done;

    bool operator>(const PendingCompletion& other) const {
      return std::tie(deadline, sequence) > std::tie(other.deadline, other.sequence);
    }
  };

  Completion wrap_completion(size_t size, Duration median_delay, Completion on_done);
  Instant get_release_time(Instant now);
  Duration draw_stall_interval();
  void deliver_completions();

  EventLoop& loop_;
  Random& random_;
  ProfiledDeviceOptions options_;
  bool is_hung_ = false;
  std::shared_ptr<Drive> drive_;
  std::vector<PendingCompletion> pending_;  // A min-heap of operations whose real I/O has ended.
  uint64_t next_sequence_ = 0;
  Timer timer_;
  Instant timer_deadline_;
  std::shared_ptr<char> liveness_token_ = std::make_shared<char>();
  std::unique_ptr<Device> device_;
};

}  // namespace steadydisk
