#pragma once

#include <algorithm>

#include "client/recent_rate.h"
#include "wire/client_messages.h"
#include "wire/peak_request_rate.h"

namespace steadydisk {

// How many latency-sensitive requests a queue would delay, of this client or of another. A client
// reports its own rate in each Ping, and a node answers with the highest of its clients' rates.
class ContentionSignal {
 public:
  void record_sensitive_request(Instant now) { local_rate_.add_amount(1, now); }
  void record_node_report(NodeId node_id, uint32_t rate, Instant now) {
    remote_rate_.record_rate(rate, now, node_id);
  }

  Ping make_ping(uint64_t token, Instant now) const {
    const uint32_t rate = get_local_rate(now);
    return {.token = token, .sensitive_request_rate = rate};
  }

  // The queueing delay that holds up one sensitive request on average, by Little's law.
  Duration get_tolerated_delay(Instant now) const {
    return Duration(1s) /
           (kAssumedRate + std::max(get_local_rate(now), remote_rate_.get_rate(now)));
  }

 private:
  // Stands for the requests that may come. It limits the delay to 1 ms, which keeps a device or an
  // event loop busy, and is a tenth of a database's write timeout.
  static constexpr int64_t kAssumedRate = 1000;

  uint32_t get_local_rate(Instant now) const {
    return static_cast<uint32_t>(local_rate_.get_rate(now));
  }

  RecentRate local_rate_;
  PeakRequestRate remote_rate_;
};

}  // namespace steadydisk
