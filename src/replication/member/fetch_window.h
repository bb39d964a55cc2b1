#pragma once

#include <array>
#include <cstddef>
#include <list>

#include "base/callback.h"
#include "sched/congestion_window.h"

namespace steadydisk {

// Limits the fetches in flight to one source, so that their replies build no queue in the network.
// The schedulers at both ends see only their devices, and TCP would fill every buffer on the path.
class FetchWindow {
 public:
  // The right to have one fetch in flight, or a position in the queue. Released on destruction.
  class Slot {
   public:
    // `on_grant` runs only if the slot is not granted at once, and must only schedule work.
    Slot(FetchWindow& window, bool is_critical, Callback<> on_grant);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    bool is_granted() const { return is_granted_; }

   private:
    friend class FetchWindow;

    FetchWindow& window_;
    std::list<Slot*>& queue_;
    Callback<> on_grant_;
    bool is_granted_ = false;
    std::list<Slot*>::iterator queue_position_;
  };

  // `transit_time` is a fetch's round trip, less the time for which the source held it.
  // `foreground_delay` is the sum of the two nodes' device delays.
  void record_reply(Duration transit_time, Duration foreground_delay, Instant now);
  // Whether network delay has recently kept a fetch waiting.
  bool is_limiting(Instant now) const { return now < limiting_end_time_; }
  // Granted or waiting.
  size_t count_slots() const { return granted_count_ + queues_[0].size() + queues_[1].size(); }
  size_t get_limit() const { return window_.get_limit(); }

 private:
  bool has_waiting_slots() const { return !queues_[0].empty() || !queues_[1].empty(); }
  void grant_slots();

  CongestionWindow window_;
  size_t granted_count_ = 0;
  std::array<std::list<Slot*>, 2> queues_;  // Critical, then ordinary.
  Instant limiting_end_time_;
};

}  // namespace steadydisk
