#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// Limits the bytes that a gateway has in flight. Beyond the cluster's capacity, more of them only
// lengthen the queues in the nodes' sockets, where they delay votes and heartbeats and are resent
// after timeouts. In the gateway they wait at no cost. The flows that have pieces in flight get
// equal shares, so one that waits for a failed group blocks no other. See journal/overload.md.
class CongestionLimit {
 public:
  // Far above a failover and a device's stall, and far below the timeouts of connections.
  static constexpr Duration kTargetLatency = 100ms;
  // A burst of this size is not delayed.
  static constexpr size_t kInitialBytes = size_t{16} << 20;
  // With less in flight, fewer pieces share a packet or a journal write, and throughput falls.
  static constexpr size_t kMinBytes = size_t{6} << 20;
  // The least that a piece counts for.
  static constexpr size_t kMinPieceBytes = size_t{8} << 10;

  // The pieces in flight of one sender. It must not outlive the limit.
  class Flow {
   public:
    explicit Flow(CongestionLimit& limit) : limit_(limit) {}
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;

    bool has_capacity() const { return bytes_ * limit_.flow_count_ < limit_.bytes_; }

   private:
    friend class CongestionLimit;

    CongestionLimit& limit_;
    size_t bytes_ = 0;
  };

  // Counts one piece in its flow until it is destroyed.
  class Charge {
   public:
    Charge(Flow& flow, size_t size, Instant now);
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge();

    // Adjusts the limit by the piece's latency. A round trip at most doubles or halves it.
    void record_completion(Instant now) const;

   private:
    Flow& flow_;
    size_t size_;
    Instant start_time_;
  };

  size_t get_bytes() const { return bytes_; }

 private:
  size_t bytes_ = kInitialBytes;
  size_t flow_count_ = 0;  // Of those with a piece in flight.
};

}  // namespace steadydisk
