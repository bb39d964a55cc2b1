#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "base/time.h"
#include "control/control.pb.h"
#include "control/request_counters.h"
#include "gateway/metrics/request_trace.h"

namespace steadydisk {

// Counts each volume's requests by whole seconds. It needs no timer, and an idle volume has no
// entry. Both reports are bounded, which bounds the size of a heartbeat.
class VolumeActivityTable {
 public:
  static constexpr int kMaxIncrementsPerHeartbeat = 256;

  void record_read(const CompletedRequest& read) { find_activity(read).reads.add_request(read); }
  void record_write(const CompletedRequest& write) {
    find_activity(write).writes.add_request(write);
  }

  // Adds the busiest and the slowest volumes of the last whole second.
  void fill_statistics(Instant now, proto::GatewayStatistics& statistics) const;
  // Moves the whole seconds that no heartbeat has had into `heartbeat`. The volumes take turns.
  void fill_heartbeat(Instant now, proto::GatewayHeartbeat& heartbeat);

 private:
  struct Requests {
    RequestCounters counters;
    Duration maximum{};

    void add_request(const CompletedRequest& request) {
      counters.add_request(request.size_bytes, request.get_latency());
      maximum = std::max(maximum, request.get_latency());
    }
  };
  struct Activity {
    Requests reads;
    Requests writes;
  };
  using Window = absl::flat_hash_map<std::string, Activity>;

  void advance_time(Instant now);
  Activity& find_activity(const CompletedRequest& request);

  int64_t current_second_ = 0;
  Window current_;
  Window previous_;  // Of the second before.
  Window unreported_;
  std::deque<std::string> unreported_names_;  // The keys of `unreported_`, oldest first.
};

}  // namespace steadydisk
