#pragma once

#include <memory>

#include "sim/cluster/host.h"
#include "sim/workload/recorded_handle.h"

namespace steadydisk::sim {

// One client of a gateway. It opens whatever the gateway exports, also when the gateway has been
// fenced, and sends random requests. It runs in the gateway's process and pauses with it.
class IoClient {
 public:
  IoClient(const Scenario& scenario, Recorder& recorder, GatewayHost& host, size_t gateway_index);

  // Sends `request_count` requests as fast as the queue depth allows.
  void start_burst(size_t request_count);
  // Sends no further request until the next burst.
  void cancel_burst() { remaining_request_count_ = 0; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  void close_handle() { handle_.reset(); }
  size_t get_pending_count() const { return handle_ == nullptr ? 0 : handle_->get_pending_count(); }

 private:
  void send_requests();
  void open_handle();
  void send_request();
  Interval draw_sectors();
  Interval draw_trim_sectors();
  Interval draw_free_sectors();

  const Scenario& scenario_;
  Recorder& recorder_;
  GatewayHost& host_;
  size_t gateway_index_;
  Random& random_;
  std::unique_ptr<RecordedHandle> handle_;
  SectorAddress previous_end_ = 0;  // Of the last unaligned request.
  size_t remaining_request_count_ = 0;
  bool is_read_only_ = false;
};

}  // namespace steadydisk::sim
