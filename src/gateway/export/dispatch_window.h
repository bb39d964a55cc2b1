#pragma once

#include <cstddef>
#include <cstdint>

#include "gateway/export/volume_request.h"

namespace steadydisk {

// A device and an event loop each spend about as long on an operation as on 8 KiB of data.
constexpr size_t get_transfer_cost(size_t data_bytes) { return data_bytes + (size_t{8} << 10); }

// Limits the cost that one flow of pieces has in flight. As in TCP Vegas, the limit settles where
// the flow has its share of `queued_cost` queued or in service, and the rest on the wire:
//
//   d(limit)/dt = (share - cost_per_second * (queueing_delay - tolerated_delay)) / time_constant
//
// So flows that meet the same delay get the same rate at any round trip, and a flow below that rate
// keeps a limit for bursts. See journal/dispatcher.md.
class DispatchWindow {
 public:
  // A flow below its rate can have this much in flight, which covers a large log write.
  static constexpr size_t kBurstLimit = size_t{1} << 20;
  // 1 GB/s at a commit latency of 4 ms. It also bounds the length of GroupClient::writes.
  static constexpr size_t kMaxLimit = size_t{4} << 20;

  struct Sample {
    size_t cost = 0;
    size_t request_bytes = 0;  // The data of the piece's whole request.
    Duration latency{};        // From dispatch.
    Duration base_latency{};
    Duration tolerated_delay{};
    bool has_backlog = false;  // Other pieces wait for the window.
    double flow_count = 1;     // How many flows divide `queued_cost`.
  };

  DispatchWindow(size_t queued_cost, size_t initial_limit)
      : queued_cost_(static_cast<double>(queued_cost)),
        limit_(static_cast<double>(initial_limit)) {}

  // When a piece may start, or Instant::max() if another must end first. A limit below `cost`
  // leaves a pause after each piece.
  Instant get_start_time(size_t cost) const;
  bool is_empty() const { return in_flight_cost_ == 0; }
  void add_piece(size_t cost, Instant now);
  // Call for a successful piece, before remove_piece().
  void record_sample(const Sample& sample, Instant now);
  void remove_piece(size_t cost);

 private:
  void schedule_probe(Instant now);
  void adapt_limit(const Sample& sample, Duration interval);

  double queued_cost_;
  double limit_;
  size_t in_flight_cost_ = 0;
  size_t dispatched_cost_ = 0;  // In flight at the last dispatch: a drain must not cut the limit.
  Instant sample_time_;
  Sample sample_;  // The latest.
  Instant probe_time_;
  size_t probe_piece_count_ = 0;  // That have yet to start.
  Instant paced_time_;            // When the next piece may start, if the limit allows it.
};

}  // namespace steadydisk
