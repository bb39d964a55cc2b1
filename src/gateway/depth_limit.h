#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// Congestion control for one volume's pieces in flight. Beyond the cluster's capacity, more of them
// only lengthen the queues in the nodes' sockets, where they delay votes and heartbeats and are
// resent after timeouts. In the gateway they wait at no cost. See journal/overload.md.
class DepthLimit {
 public:
  // Far above a failover and a device's stall, and far below the timeouts of connections.
  static constexpr Duration kTargetLatency = 100ms;

  explicit DepthLimit(size_t max_depth)
      : max_depth_(static_cast<double>(max_depth)), depth_(max_depth_) {}

  size_t get_depth() const { return static_cast<size_t>(depth_); }

  // Fast pieces double the depth in a round trip. Slow ones shrink it by a ratio, so that it
  // quickly reaches the number that the volume has in flight.
  void record_latency(Duration latency) {
    const double excess = std::chrono::duration<double>(latency) / kTargetLatency - 1;
    const double step = excess < 0 ? -excess : -std::min(excess, 1.0) * depth_ / kDecreaseDivisor;
    depth_ = std::clamp(depth_ + step, max_depth_ / kMaxReduction, max_depth_);
  }

 private:
  static constexpr double kDecreaseDivisor = 16;
  // With fewer pieces in flight, they share fewer packets and journal writes, and throughput falls.
  static constexpr double kMaxReduction = 16;

  double max_depth_;
  double depth_;
};

}  // namespace steadydisk
