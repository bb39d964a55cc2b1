#include "replication/fetch_window.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMaxQueueingDelay = 1ms;
// A fetch and its reply each wait for a busy thread, about as long as a device completion does.
// That wait is no network queue, and a smaller window would not shorten it.
constexpr int kToleratedForegroundDelays = 2;
// After this long without a fetch the path may have changed, so it is measured again.
constexpr Duration kBaseLifetime = 10s;
constexpr Duration kLimitingPeriod = 1s;

}  // namespace

FetchWindow::Slot::Slot(FetchWindow& window, bool is_critical, Callback<> on_grant)
    : window_(window), queue_(window.queues_[is_critical ? 0 : 1]), on_grant_(std::move(on_grant)) {
  is_granted_ = window.granted_count_ < window.limit_ && !window.has_waiting_slots();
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
  if (now - std::exchange(last_reply_time_, now) > kBaseLifetime) {
    base_transit_time_ = Duration::max();
    limit_ = 1;
  }
  base_transit_time_ = std::min(base_transit_time_, transit_time);
  // The first `limit_` replies of a round do not yet show the effect of the last change.
  if (++round_reply_count_ > limit_) {
    round_transit_time_ = std::min(round_transit_time_, transit_time);
  }
  if (round_reply_count_ < 2 * limit_) {
    return;
  }
  round_reply_count_ = 0;
  const Duration delay = std::exchange(round_transit_time_, Duration::max()) - base_transit_time_;
  if (delay > std::max(kMaxQueueingDelay, kToleratedForegroundDelays * foreground_delay)) {
    count_rare_path<"replication.fetch_window_cut">();
    limit_ = std::max<size_t>(1, limit_ * 3 / 4);
    if (has_waiting_slots()) {
      limiting_end_time_ = now + kLimitingPeriod;
    }
  } else if (has_waiting_slots()) {
    ++limit_;
    grant_slots();
  }
}

void FetchWindow::grant_slots() {
  for (std::list<Slot*>& queue : queues_) {
    for (; !queue.empty() && granted_count_ < limit_; queue.pop_front()) {
      ++granted_count_;
      queue.front()->is_granted_ = true;
      queue.front()->on_grant_();
    }
  }
}

}  // namespace steadydisk
