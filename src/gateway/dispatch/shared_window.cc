#include "gateway/dispatch/shared_window.h"

#include <algorithm>

namespace steadydisk {
namespace {

// A piece leaves the window after this many mean latencies, so that a stalled group blocks only its
// own volume.
constexpr int kExpiryRatio = 4;
// Small requests share packets and journal writes only while they queue, and without that a node
// serves a third fewer. A longer delay takes the base load's p99 above a database's write timeout.
constexpr Duration kBatchingDelay = 2500us;
// Eight requests of 8 KiB, which have the data of one piece.
constexpr size_t kMinBatchCost = 2 * kMaxPieceBytes;
// One turn in this many is not deferrable, and so measures the delay that the base load meets.
constexpr uint64_t kTurnsPerSample = 8;

}  // namespace

void SharedWindow::Member::set_excess_backlog(bool has_excess_backlog) {
  window_.backlog_count_ -= std::exchange(has_excess_backlog_, has_excess_backlog) ? 1 : 0;
  window_.backlog_count_ += has_excess_backlog ? 1 : 0;
  if (!needs_turn() && position_) {
    window_.waiting_members_.erase(*position_);
    position_.reset();
  }
}

bool SharedWindow::Member::try_take_turn(size_t cost) {
  if (std::exchange(has_turn_, false) ||
      (window_.waiting_members_.empty() &&
       window_.window_.get_start_time(cost) <= window_.loop_.get_time())) {
    ++window_.turn_count_;
    return true;
  }
  if (!position_) {
    awaited_cost_ = cost;
    position_ = window_.waiting_members_.insert(window_.waiting_members_.end(), this);
    if (window_.waiting_members_.size() == 1) {
      window_.schedule_turns();
    }
  }
  return false;
}

SharedWindow::Reservation::Reservation(SharedWindow& window, size_t cost, Instant now)
    : window_(window),
      id_(window.first_piece_id_ + window.pieces_.size()),
      is_deferrable_(window.turn_count_ % kTurnsPerSample != 1) {
  window_.pieces_.push_back({now, cost});
  window_.window_.add_piece(cost, now);
}

void SharedWindow::Reservation::record_sample(DispatchWindow::Sample sample, Instant now) {
  Duration& mean_latency = window_.mean_latency_;
  mean_latency += (std::min(sample.latency, kExpiryRatio * mean_latency) - mean_latency) / 32;
  if (id_ >= window_.first_piece_id_) {
    Duration& delay = window_.undeferred_delay_;
    if (!is_deferrable_) {
      delay += (sample.latency - sample.base_latency - delay) / 8;
    }
    sample.latency = sample.base_latency + delay;
    const auto share_delay = 1.0s * kQueuedCost / std::max(window_.window_.get_cost_rate(now), 1.0);
    sample.tolerated_delay = std::max(
        sample.tolerated_delay, std::chrono::duration_cast<Duration>(
                                    kBatchingDelay / sample.get_relative_size() - share_delay));
    sample.has_backlog = !window_.waiting_members_.empty();
    sample.flow_count = kFlowCount;
    sample.overload_ratio = 1;
    window_.window_.record_sample(sample, now);
  }
}

double SharedWindow::record_queueing(const DispatchWindow::Sample& sample, Instant now) {
  queued_cost_.add_amount(static_cast<double>(sample.cost) / sample.get_path_factor() *
                              sample.get_excess_delay() / 1.0s,
                          now);
  return queued_cost_.get_rate(now) / (2 * kQueuedCost);
}

// With too few batches in flight, most nodes would be idle.
size_t SharedWindow::get_batch_cost() const {
  return std::clamp(window_.get_limit() / kFlowCount, kMinBatchCost, 2 * kMinBatchCost);
}

size_t SharedWindow::get_member_limit() const {
  return std::max(get_batch_cost(), 2 * window_.get_limit() / std::max(backlog_count_, kFlowCount));
}

void SharedWindow::release_piece(uint64_t id) {
  if (id >= first_piece_id_) {
    window_.remove_piece(std::exchange(pieces_[id - first_piece_id_].cost, 0));
  }
  for (; !pieces_.empty() && pieces_.front().cost == 0; ++first_piece_id_) {
    pieces_.pop_front();
  }
}

Instant SharedWindow::get_expiry_time() const {
  return pieces_.empty() ? Instant::max()
                         : pieces_.front().start_time + kExpiryRatio * mean_latency_;
}

void SharedWindow::schedule_turns() {
  const Instant time =
      std::min(get_expiry_time(), window_.get_start_time(waiting_members_.front()->awaited_cost_));
  timer_.start(std::max(time - loop_.get_time(), 0ns), [this] { grant_turns(); });
}

void SharedWindow::grant_turns() {
  while (!waiting_members_.empty()) {
    const Instant now = loop_.get_time();
    while (get_expiry_time() <= now) {
      release_piece(first_piece_id_);
    }
    Member& member = *waiting_members_.front();
    if (window_.get_start_time(member.awaited_cost_) > now) {
      schedule_turns();
      return;
    }
    waiting_members_.pop_front();
    member.position_.reset();
    member.has_turn_ = true;
    member.on_turn_();
    member.has_turn_ = false;
  }
}

}  // namespace steadydisk
