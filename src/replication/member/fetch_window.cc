#include "replication/member/fetch_window.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMaxQueueingDelay = 1ms;
// A fetch and its reply each wait for a busy thread, about as long as a device completion does.
// That wait is no network queue, and a smaller window would not shorten it.
constexpr int kToleratedForegroundDelays = 2;
// A device delay also includes the device's own time, which can be as long as the node timeout.
constexpr Duration kMaxToleratedDelay = 20ms;
constexpr Duration kLimitingPeriod = 1s;

}  // namespace

FetchWindow::Slot::Slot(FetchWindow& window, bool is_critical, Callback<> on_grant)
    : window_(window), queue_(window.queues_[is_critical ? 0 : 1]), on_grant_(std::move(on_grant)) {
  is_granted_ = window.granted_count_ < window.get_limit() && !window.has_waiting_slots();
  if (is_granted_) {
    ++window.granted_count_;
  } else {
    queue_position_ = queue_.insert(queue_.end(), this);
  }
}

FetchWindow::Slot::~Slot() {
  if (is_granted_) {
    --window_.granted_count_;
    window_.grant_slots();
  } else {
    queue_.erase(queue_position_);
  }
}

void FetchWindow::record_reply(Duration transit_time, Duration foreground_delay, Instant now) {
  const Duration max_queueing_delay = std::clamp(kToleratedForegroundDelays * foreground_delay,
                                                 kMaxQueueingDelay, kMaxToleratedDelay);
  if (window_.record_sample({transit_time, max_queueing_delay, has_waiting_slots()}, now)) {
    count_rare_path<"replication.fetch_window_cut">();
    if (has_waiting_slots()) {
      limiting_end_time_ = now + kLimitingPeriod;
    }
  }
  grant_slots();
}

void FetchWindow::grant_slots() {
  for (std::list<Slot*>& queue : queues_) {
    for (; !queue.empty() && granted_count_ < get_limit(); queue.pop_front()) {
      ++granted_count_;
      queue.front()->is_granted_ = true;
      queue.front()->on_grant_();
    }
  }
}

}  // namespace steadydisk
