#pragma once

#include "wire/client_messages.h"

namespace steadydisk {

// Whether bulk requests would delay latency-sensitive ones, of this client or of another. A client
// reports its own in each Ping, and a node answers whether any client has. See journal/fairness.md.
class ContentionSignal {
 public:
  void record_sensitive_request(Instant now) { local_end_time_ = now + kRequestLifetime; }
  bool has_sensitive_requests(Instant now) const { return now < local_end_time_; }

  void record_node_report(bool is_contended, Instant now) {
    report_end_time_ = now + kContentionPeriod;
    if (is_contended) {
      remote_end_time_ = report_end_time_;
    }
  }

  // Without a recent report the cluster counts as contended, which lasts one round trip.
  bool is_contended(Instant now) const {
    return has_sensitive_requests(now) || now < remote_end_time_ || now >= report_end_time_;
  }

 private:
  static constexpr Duration kRequestLifetime = 100ms;

  Instant local_end_time_;
  Instant remote_end_time_;
  Instant report_end_time_;
};

}  // namespace steadydisk
