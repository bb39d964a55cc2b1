#pragma once

#include <cstdint>

#include "base/histogram.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Sums over one volume's reads, or over its writes.
struct RequestCounters {
  static RequestCounters decode_message(const proto::RequestCounters& message) {
    return {message.request_count(), message.transferred_bytes(), message.latency_sum_us(),
            message.late_count()};
  }
  void fill_message(proto::RequestCounters& message) const {
    message.set_request_count(request_count);
    message.set_transferred_bytes(transferred_bytes);
    message.set_latency_sum_us(latency_sum_us);
    message.set_late_count(late_count);
  }

  void add_request(uint64_t size_bytes, Duration latency) {
    add_counters({1, size_bytes, static_cast<uint64_t>(latency / 1us),
                  latency > kLateWriteLatency ? 1U : 0U});
  }
  void add_counters(const RequestCounters& other) {
    request_count += other.request_count;
    transferred_bytes += other.transferred_bytes;
    latency_sum_us += other.latency_sum_us;
    late_count += other.late_count;
  }
  uint64_t get_mean_us() const { return request_count > 0 ? latency_sum_us / request_count : 0; }

  uint64_t request_count = 0;
  uint64_t transferred_bytes = 0;
  uint64_t latency_sum_us = 0;
  uint64_t late_count = 0;
};

}  // namespace steadydisk
