#include "io/threaded_network.h"

#include "base/knob.h"
#include "io/thread_relay.h"

namespace steadydisk {
namespace {

// A window ends at either limit. The second detects a burst before it has built a long queue.
constexpr Duration kUtilizationWindow = 10ms;
constexpr size_t kMaxWindowRequestCount = 256;

}  // namespace

ThreadedNetwork::ThreadedNetwork(EventLoop& loop, const std::vector<NetworkThread>& threads,
                                 OffloadThresholds thresholds)
    : loop_(loop), thresholds_(thresholds) {
  for (const NetworkThread& thread : threads) {
    relays_.push_back(make_thread_relay(loop, thread));
  }
}

std::unique_ptr<Connection> ThreadedNetwork::connect(const std::string& address) {
  return connect_through_relay(relays_[connection_count_++ % relays_.size()], address);
}

bool ThreadedNetwork::should_offload() {
  ++window_request_count_;
  update_offloading();
  if (knob('b') > 0) return is_offloading_;
  if (knob('o') > 0) return true; //TEMP
  return is_offloading_ || is_byte_rate_high_;
}

bool ThreadedNetwork::should_offload_replies() {
  update_offloading();
  if (knob('r') > 0 && is_byte_rate_high_) return true;
  if (knob('r') < 0) return false; //TEMP
  return is_offloading_replies_;
}

void ThreadedNetwork::update_offloading() {
  const StallDetector& detector = loop_.get_stall_detector();
  if (const Duration elapsed = detector.get_last_end_time() - window_start_time_;
      elapsed >= kUtilizationWindow ||
      (window_request_count_ >= kMaxWindowRequestCount && elapsed > 0s)) {
    const Duration busy_time = detector.get_busy_time() - window_start_busy_time_;
    const bool is_saturated = busy_time >= elapsed * thresholds_.start_utilization;
    const auto min_busy_time = elapsed * thresholds_.stop_utilization;
    if (is_offloading_replies_) {
      // Only an almost idle loop takes back both kinds of work at once.
      is_offloading_replies_ = busy_time >= min_busy_time;
      is_offloading_ = busy_time >= min_busy_time / 2;
    } else if (is_offloading_) {
      is_offloading_ = busy_time >= min_busy_time;
      is_offloading_replies_ = is_offloading_ && is_saturated;
    } else {
      is_offloading_ = is_saturated;
      is_offloading_replies_ = is_saturated && is_byte_rate_high_;
    }
    is_byte_rate_high_ = static_cast<double>(std::exchange(window_bytes_, 0)) / (elapsed / 1.0s) >=
                         knob('y', thresholds_.start_bytes_per_second) / (is_byte_rate_high_ ? 2 : 1);
    window_start_time_ += elapsed;
    window_start_busy_time_ += busy_time;
    window_request_count_ = 0;
  }
}

}  // namespace steadydisk
