#pragma once

#include <vector>

#include "io/event_loop.h"
#include "io/network.h"

namespace steadydisk {

// Another thread of the process. Only that thread may use `network`.
struct NetworkThread {
  EventLoop& loop;
  Network& network;
};

// Utilizations of the owning loop. A loop below saturation must not keep polling threads busy, and
// offloading lowers its utilization only a little, since its batches shrink.
struct OffloadThresholds {
  double start_utilization = 0.97;
  double stop_utilization = 0.75;
  // A client that waits for its replies alternates with the loop, and so never saturates it. This
  // rate costs the loop a quarter of a core in TLS and TCP. Offloading ends below half of it.
  double start_bytes_per_second = 400e6;
};

// Opens connections whose system calls and TLS run on other threads. Their methods and handlers
// run on `loop`. No thread takes a lock, and only `loop` changes a Buffer's reference count.
class ThreadedNetwork final : public Network {
 public:
  // `threads` is not empty. They must run until the last connection has been destroyed.
  ThreadedNetwork(EventLoop& loop, std::vector<NetworkThread> threads,
                  OffloadThresholds thresholds = {})
      : loop_(loop), threads_(std::move(threads)), thresholds_(thresholds) {}

  // Uses the threads in round-robin order. The connection cannot pause, and
  // never calls on_drain, which would wake `loop` for each send.
  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> /*on_accept*/) override {
    return make_error(ErrorCode::kInvalidArgument, "network threads cannot listen on address={}",
                      address);
  }

  // Call it with the payload size of each request or its expected reply.
  void record_transfer(size_t size_bytes) { window_bytes_ += size_bytes; }
  // True while `loop` is so busy that a request gains more than the two thread hops cost.
  // Call it once for each request.
  bool should_offload();
  // True while `loop` is that busy although it offloads.
  bool should_offload_replies();

 private:
  void update_offloading();

  EventLoop& loop_;
  std::vector<NetworkThread> threads_;
  OffloadThresholds thresholds_;
  size_t connection_count_ = 0;
  bool is_offloading_ = false;
  bool is_offloading_replies_ = false;
  bool is_byte_rate_high_ = false;
  size_t window_request_count_ = 0;
  size_t window_bytes_ = 0;
  Instant window_start_time_ = loop_.get_time();
  Duration window_start_busy_time_ = loop_.get_stall_detector().get_busy_time();
};

}  // namespace steadydisk
