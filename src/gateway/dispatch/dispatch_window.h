#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "client/recent_rate.h"
#include "gateway/dispatch/base_load.h"

namespace steadydisk {

// A write of up to this size within one stripe unit is one piece, and so atomic.
inline constexpr size_t kMaxPieceBytes = size_t{64} << 10;

// A device and an event loop each spend about as long on an operation as on 8 KiB of data.
constexpr size_t get_transfer_cost(size_t data_bytes) { return data_bytes + (size_t{8} << 10); }

// A limited flow keeps one piece queued for each device that a piece waits for.
inline constexpr size_t kQueuedReadCost = get_transfer_cost(kMaxPieceBytes);
inline constexpr size_t kQueuedWriteCost = 2 * kQueuedReadCost;

// Limits the cost that one flow of pieces has in flight. As in TCP Vegas, the limit settles where
// the flow has its share of `queued_cost` queued or in service, and the rest on the wire:
//
//   d(limit)/dt = (share - cost_per_second * (queueing_delay - tolerated_delay)) / time_constant
//
// So flows that meet the same delay get the same rate at any round trip, and a flow below that rate
// keeps a limit for bursts. See journal/dispatcher.md.
//
// No delay throttles a flow below twice its BaseLoad. One that gets more and is still backlogged is
// an excess flow. See journal/base-load.md.
class DispatchWindow {
 public:
  // A flow below its rate can have this much in flight, which covers a large log write.
  static constexpr size_t kBurstLimit = size_t{1} << 20;
  // 1 GB/s at a commit latency of 4 ms. It also bounds the length of GroupClient::writes.
  static constexpr size_t kMaxLimit = size_t{4} << 20;

  struct Sample {
    // On a long path, requests notice a queue less, and the limit has further to grow.
    Duration get_excess_delay() const {
      return latency - base_latency - std::max(tolerated_delay, base_latency / 4);
    }
    double get_relative_size() const {
      return std::max(1.0, static_cast<double>(request_bytes) / get_transfer_cost(0));
    }
    // A long path has more jitter, which counts as queueing. So small requests may keep this many
    // times as much queued.
    double get_path_factor() const {
      return std::clamp<double>(path_latency / (250.0us * get_relative_size()), 1.0, 8.0);
    }

    size_t cost = 0;
    size_t request_bytes = 0;  // The data of the piece's whole request.
    Duration latency{};        // From dispatch.
    Duration base_latency{};
    Duration tolerated_delay{};
    bool has_backlog = false;   // Other pieces wait for the window.
    double flow_count = 1;      // How many flows divide `queued_cost`.
    Duration path_latency{};    // The lowest that the gateway has seen, which no overload raises.
    double overload_ratio = 1;  // See SharedWindow::record_queueing().
    size_t node_count = 1;      // Of the primaries that the gateway has used.
  };

  // The window keeps the minimum limits of `flow_count` flows.
  DispatchWindow(size_t queued_cost, size_t initial_limit, size_t flow_count = 1)
      : queued_cost_(static_cast<double>(queued_cost)),
        flow_count_(static_cast<double>(flow_count)),
        limit_(static_cast<double>(initial_limit)) {}

  // When a piece may start, or Instant::max() if another must end first. A limit below `cost`
  // leaves a pause after each piece.
  Instant get_start_time(size_t cost) const;
  bool is_empty() const { return in_flight_cost_ == 0; }
  bool is_excess(Instant now) const;
  double get_cost_rate(Instant now) const { return cost_rate_.get_rate(now); }
  size_t get_limit() const { return static_cast<size_t>(limit_); }
  // It keeps the minimum for the base load.
  void set_limit(size_t limit) {
    limit_ = std::max(static_cast<double>(limit), compute_min_limit());
  }
  // `cost` is that of the whole request. It waits if it has a backlog ahead, or exceeds the limit.
  void record_arrival(size_t cost, bool has_backlog, Instant now);
  void add_piece(size_t cost, Instant now);
  // Call for a successful piece, before remove_piece().
  void record_sample(const Sample& sample, Instant now);
  void remove_piece(size_t cost);

 private:
  double compute_min_limit() const;
  void schedule_probe(Instant now);
  void adapt_limit(const Sample& sample, Duration interval, Instant now);

  double queued_cost_;
  double flow_count_;
  double limit_;
  size_t in_flight_cost_ = 0;
  size_t dispatched_cost_ = 0;   // In flight at the last dispatch: a drain must not cut the limit.
  RecentRate wait_balance_{5s};  // Negative while over a third of the requests wait.
  RecentRate cost_rate_;         // Of the pieces that start.
  BaseLoad base_load_;
  Instant sample_time_;
  Sample sample_;  // The latest.
  Instant probe_time_;
  size_t probe_piece_count_ = 0;  // That have yet to start.
  size_t probe_limit_ = 0;
  Instant paced_time_;  // When the next piece may start, if the limit allows it.
};

}  // namespace steadydisk
