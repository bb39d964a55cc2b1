#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <list>
#include <optional>

#include "base/interval_set.h"
#include "gateway/export/rate_limiter.h"

namespace steadydisk {

enum class ThrottleClass : uint8_t { kAppend, kWrite, kSmallRead, kLargeRead, kCount };

// Holds a volume's requests until its IOPS and bandwidth limits admit them. Each class has a FIFO
// queue and a guaranteed share of the limits, which it may use while the volume is in debt. So a
// log waits for neither a scan nor a checkpoint. Overlapping writes leave in the order of their
// arrival. See journal/volume-limit-classes.md.
template <typename Handle>
class RequestThrottle {
 public:
  struct Request {
    Handle handle;
    uint64_t data_bytes = 0;
    Interval written_range;  // Empty unless it is a write.
  };

  // If false, requests need not pass through it.
  bool is_active() const { return has_limit_ || get_ready_time() != Instant::max(); }
  // Zero is unlimited.
  void set_limits(double iops, double bytes_per_second, Instant now) {
    has_limit_ = iops > 0 || bytes_per_second > 0;
    total_.set_rates(iops, bytes_per_second, now);
    for (Queue& queue : queues_) {
      queue.share.set_rates(kShare * iops, kShare * bytes_per_second, now);
    }
  }
  void add_request(ThrottleClass request_class, Request request) {
    queues_[static_cast<size_t>(request_class)].entries.push_back({request, next_sequence_++});
  }
  void remove_request(Handle handle) {
    for (Queue& queue : queues_) {
      queue.entries.remove_if([&](const Entry& entry) { return entry.handle == handle; });
    }
  }
  void clear() {
    for (Queue& queue : queues_) {
      queue.entries.clear();
    }
  }

  // When take_request() next succeeds, or Instant::max() if no request waits.
  Instant get_ready_time() const {
    const Instant share_time = get_share_time(queues_[select_queue()]);
    return share_time == Instant::max() ? share_time
                                        : std::min(share_time, total_.get_ready_time());
  }
  std::optional<Handle> take_request(Instant now) {
    if (get_ready_time() > now) {
      return std::nullopt;
    }
    Queue& queue = queues_[select_queue()];
    const Entry entry = queue.entries.front();
    queue.entries.pop_front();
    total_.charge_request(entry.data_bytes, now);
    // A class owes nothing for the unused shares of the others.
    queue.share.forgive_debt(now);
    queue.share.charge_request(entry.data_bytes, now);
    return entry.handle;
  }

 private:
  // The shares add up to less than the whole, so that the volume's debt is repaid.
  static constexpr double kShare = 1 / (1 + static_cast<double>(ThrottleClass::kCount));

  struct Limiters {
    Instant get_ready_time() const {
      return std::max(requests.get_ready_time(), bytes.get_ready_time());
    }
    void set_rates(double iops, double bytes_per_second, Instant now) {
      requests.set_rate(iops, now);
      bytes.set_rate(bytes_per_second, now);
    }
    void charge_request(uint64_t data_bytes, Instant now) {
      requests.charge_tokens(1, now);
      bytes.charge_tokens(static_cast<double>(data_bytes), now);
    }
    void forgive_debt(Instant now) {
      requests.forgive_debt(now);
      bytes.forgive_debt(now);
    }

    RateLimiter requests;
    RateLimiter bytes;
  };
  struct Entry : Request {
    uint64_t sequence = 0;
  };
  struct Queue {
    std::list<Entry> entries;
    Limiters share;
  };

  size_t select_queue() const {
    return std::ranges::min_element(queues_, {},
                                    [&](const Queue& queue) { return get_share_time(queue); }) -
           queues_.begin();
  }
  // Instant::max() if the queue is empty, or its first request follows an overlapping write.
  Instant get_share_time(const Queue& queue) const {
    return queue.entries.empty() || follows_overlapping_write(queue.entries.front())
               ? Instant::max()
               : queue.share.get_ready_time();
  }
  bool follows_overlapping_write(const Entry& entry) const {
    const Interval range = entry.written_range;
    for (const Queue& queue : queues_) {
      for (auto other = queue.entries.begin();
           range.begin < range.end && other != queue.entries.end() &&
           other->sequence < entry.sequence;
           ++other) {
        if (other->written_range.begin < range.end && range.begin < other->written_range.end) {
          return true;
        }
      }
    }
    return false;
  }

  bool has_limit_ = false;
  Limiters total_;
  std::array<Queue, static_cast<size_t>(ThrottleClass::kCount)> queues_;
  uint64_t next_sequence_ = 0;
};

}  // namespace steadydisk
