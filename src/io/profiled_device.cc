#include "io/profiled_device.h"

#include <algorithm>
#include <functional>

namespace steadydisk {
namespace {

constexpr Duration kServiceTime = 10us;
constexpr Duration kServiceTimePerByte = 1ns;
constexpr Duration kDurableMedianDelay = 300us;
constexpr Duration kVolatileMedianDelay = 100us;
constexpr double kDelaySigma = 0.25;
constexpr Duration kSlowDeviceDelay = 5ms;
constexpr Duration kStallDuration = 20ms;
constexpr Duration kMeanStallInterval = 4s;

}  // namespace

Result<DeviceProfile> parse_device_profile(std::string_view name) {
  if (name == "none") {
    return DeviceProfile::kNone;
  }
  if (name == "nvme") {
    return DeviceProfile::kNvme;
  }
  if (name == "fiora") {
    return DeviceProfile::kFiora;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "device profile '{}' is unknown: expected none, nvme or fiora", name);
}

ProfiledDevice::ProfiledDevice(EventLoop& loop, Random& random, std::unique_ptr<Device> device,
                               ProfiledDeviceOptions options)
    : loop_(loop),
      random_(random),
      options_(options),
      drive_(std::make_shared<Drive>()),
      timer_(loop),
      device_(std::move(device)) {
  drive_->queue_idle_time = loop.get_time();
  drive_->stall_start_time = loop.get_time() + draw_stall_interval();
}

ProfiledDevice::ProfiledDevice(EventLoop& loop, Random& random, std::unique_ptr<Device> device,
                               const ProfiledDevice& other)
    : loop_(loop),
      random_(random),
      options_(other.options_),
      drive_(other.drive_),
      timer_(loop),
      device_(std::move(device)) {}

void ProfiledDevice::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  if (!is_hung_ && !pending_.empty()) {
    timer_deadline_ = loop_.get_time();
    timer_.start(0s, [this] { deliver_completions(); });
  }
}

void ProfiledDevice::read(uint64_t offset, Buffer destination, Completion on_done) {
  auto completion = wrap_completion(destination.size(), kVolatileMedianDelay, std::move(on_done));
  device_->read(offset, std::move(destination), std::move(completion));
}

void ProfiledDevice::write(uint64_t offset, BufferList buffers, Durability durability,
                           Completion on_done) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) {
    size += buffer.size();
  }
  const Duration median_delay =
      durability == Durability::kDurable ? kDurableMedianDelay : kVolatileMedianDelay;
  device_->write(offset, std::move(buffers), durability,
                 wrap_completion(size, median_delay, std::move(on_done)));
}

void ProfiledDevice::flush(Completion on_done) {
  device_->flush(wrap_completion(0, kDurableMedianDelay, std::move(on_done)));
}

Device::Completion ProfiledDevice::wrap_completion(size_t size, Duration median_delay,
                                                   Completion on_done) {
  Instant deadline = loop_.get_time();
  if (options_.profile != DeviceProfile::kNone) {
    const std::lock_guard lock(drive_->mutex);
    drive_->queue_idle_time = std::max(drive_->queue_idle_time, deadline) + kServiceTime +
                              static_cast<int64_t>(size) * kServiceTimePerByte;
    const double factor = std::lognormal_distribution(0.0, kDelaySigma)(random_.get_engine());
    deadline =
        drive_->queue_idle_time + std::chrono::duration_cast<Duration>(median_delay * factor);
  }
  if (options_.is_slow) {
    deadline += kSlowDeviceDelay;
  }
  return [this, deadline, on_done = std::move(on_done)](Result<> result) mutable {
    pending_.push_back({deadline, next_sequence_++, std::move(result), std::move(on_done)});
    std::push_heap(pending_.begin(), pending_.end(), std::greater{});
    deliver_completions();
  };
}

Duration ProfiledDevice::draw_stall_interval() {
  const double factor = std::exponential_distribution(1.0)(random_.get_engine());
  return std::chrono::duration_cast<Duration>(kMeanStallInterval * factor);
}

// The end of the stall that covers `now`, or `now` if there is none.
Instant ProfiledDevice::get_release_time(Instant now) {
  if (options_.profile != DeviceProfile::kFiora) {
    return now;
  }
  const std::lock_guard lock(drive_->mutex);
  while (drive_->stall_start_time + kStallDuration <= now) {
    drive_->stall_start_time += draw_stall_interval();
  }
  return drive_->stall_start_time <= now ? drive_->stall_start_time + kStallDuration : now;
}

void ProfiledDevice::deliver_completions() {
  const std::weak_ptr<char> liveness = liveness_token_;
  while (!is_hung_ && !pending_.empty()) {
    const Instant now = loop_.get_time();
    const Instant deadline = std::max(pending_.front().deadline, get_release_time(now));
    if (deadline > now) {
      if (!timer_.is_pending() || deadline < timer_deadline_) {
        timer_deadline_ = deadline;
        timer_.start(deadline - now, [this] { deliver_completions(); });
      }
      return;
    }
    std::pop_heap(pending_.begin(), pending_.end(), std::greater{});
    PendingCompletion completion = std::move(pending_.back());
    pending_.pop_back();
    completion.on_done(std::move(completion.result));
    if (liveness.expired()) {
      return;
    }
  }
  timer_.cancel();
}

}  // namespace steadydisk
