#include "gateway/group/bulk_limiter.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr size_t kContendedPieceBytes = size_t{32} << 10;
// The least time between contended pieces. A device's tail rises long before it has a standing
// queue, so each primary's writes use 6% of three devices of 1 GB/s, and its reads 11% of one.
constexpr Duration kWritePieceInterval = 750us;
constexpr Duration kReadPieceInterval = 375us;
// Pieces for all primaries also share the gateway's thread with its own small requests, so their
// interval grows with the rate of those: by 25 us for each 1,000 a second.
constexpr Duration kCountingPeriod = 100ms;
constexpr Duration kGatewayIntervalPerRequest = 250ns;
constexpr Duration kMaxGatewayInterval = 375us;
// The standing queue that is allowed on a link or device that is slower than that.
constexpr Duration kMaxQueueingDelay = 500us;
constexpr size_t kUncontendedLimitBytes = size_t{1} << 20;
// Writes to a group without a quorum must not hold up the node's other groups.
constexpr Duration kPermitLifetime = 25ms;

}  // namespace

BulkLimiter::NodeBudget::NodeBudget(BulkLimiter& limiter, Path path)
    : piece_interval(path.is_write ? kWritePieceInterval : kReadPieceInterval),
      deadline(limiter.pool_.get_deadlines(),
               [this, &limiter] { limiter.grant_queued_permits(*this); }) {}

size_t BulkLimiter::NodeBudget::get_piece_limit() const {
  return std::min<size_t>(1 + window.get_base_latency() / piece_interval, window.get_limit());
}

BulkLimiter::Permit::Permit(BulkLimiter& limiter, Path path, size_t size, Callback<> on_grant)
    : limiter_(limiter),
      budget_(limiter.budgets_.try_emplace(path, limiter, path).first->second),
      size_(size),
      on_grant_(std::move(on_grant)) {
  if (budget_.queue.empty() && limiter.try_grant(*this)) {
    return;
  }
  count_rare_path<"gateway.bulk_permit_queued">();
  queue_position_ = budget_.queue.insert(budget_.queue.end(), this);
  if (budget_.queue.size() == 1) {
    budget_.deadline.start(limiter.get_next_grant_time(budget_) - limiter.pool_.get_time());
  }
}

BulkLimiter::Permit::~Permit() {
  if (!is_granted()) {
    budget_.queue.erase(queue_position_);
  } else if (generation_ == budget_.generation) {
    budget_.used_bytes -= size_;
    if (!budget_.queue.empty()) {
      budget_.deadline.start(Duration::zero());
    }
  }
}

void BulkLimiter::Permit::record_completion() {
  if (size_ != kContendedPieceBytes) {
    return;
  }
  const Instant now = limiter_.pool_.get_time();
  CongestionWindow& window = budget_.window;
  // A long path also has more jitter, and its small requests notice a queue less.
  const Duration max_queueing_delay = std::max(kMaxQueueingDelay, window.get_base_latency() / 8);
  const bool has_demand = !budget_.queue.empty() && budget_.get_piece_limit() == window.get_limit();
  if (window.record_sample({now - grant_time_, max_queueing_delay, has_demand}, now)) {
    count_rare_path<"gateway.bulk_window_cut">();
  }
}

uint32_t BulkLimiter::get_group_piece_limit(Path path) const {
  if (!is_contended()) {
    return 16;
  }
  const auto budget = budgets_.find(path);
  return 1 + (budget == budgets_.end() ? 1 : budget->second.get_piece_limit());
}

void BulkLimiter::record_sensitive_request(Instant now) {
  pool_.get_contention().record_sensitive_request(now);
  if (now >= period_end_time_) {
    previous_request_count_ = now < period_end_time_ + kCountingPeriod ? request_count_ : 0;
    request_count_ = 0;
    period_end_time_ = now + kCountingPeriod;
  }
  ++request_count_;
}

Duration BulkLimiter::get_gateway_interval(Instant now) const {
  if (now >= period_end_time_ + kCountingPeriod) {
    return 0ns;
  }
  return std::min(kGatewayIntervalPerRequest * std::max(request_count_, previous_request_count_),
                  kMaxGatewayInterval);
}

size_t BulkLimiter::get_piece_bytes() const {
  return is_contended() ? kContendedPieceBytes : kMaxPieceBytes;
}

// Unless a permit is released first.
Instant BulkLimiter::get_next_grant_time(const NodeBudget& budget) const {
  const Instant expiry_time = budget.last_grant_time + kPermitLifetime;
  if (!is_contended()) {
    return budget.used_bytes < kUncontendedLimitBytes ? budget.last_grant_time : expiry_time;
  }
  const size_t piece_limit = budget.get_piece_limit();
  if (budget.used_bytes >= piece_limit * kContendedPieceBytes) {
    return expiry_time;
  }
  if (budget.reserved_time) {
    return *budget.reserved_time;
  }
  // A window that is not yet open is spread over the round trip too.
  const Duration spacing =
      budget.used_bytes > 0 ? budget.window.get_base_latency() / static_cast<int64_t>(piece_limit)
                            : 0ns;
  return budget.last_grant_time + std::clamp(spacing, budget.piece_interval, kPermitLifetime);
}

bool BulkLimiter::try_grant(Permit& permit) {
  NodeBudget& budget = permit.budget_;
  const Instant now = pool_.get_time();
  if (budget.used_bytes > 0 && now - budget.last_grant_time >= kPermitLifetime) {
    count_rare_path<"gateway.bulk_permits_expired">();
    ++budget.generation;
    budget.used_bytes = 0;
  }
  if (now < get_next_grant_time(budget)) {
    return false;
  }
  // Reservations serve the primaries in FIFO order.
  if (!budget.reserved_time && is_contended()) {
    budget.reserved_time = std::max(next_reservation_time_, now);
    next_reservation_time_ = *budget.reserved_time + get_gateway_interval(now);
    if (now < *budget.reserved_time) {
      return false;
    }
  }
  budget.reserved_time.reset();
  budget.used_bytes += permit.size_;
  budget.last_grant_time = permit.grant_time_ = now;
  permit.generation_ = budget.generation;
  return true;
}

void BulkLimiter::grant_queued_permits(NodeBudget& budget) {
  while (!budget.queue.empty() && try_grant(*budget.queue.front())) {
    Permit& permit = *budget.queue.front();
    budget.queue.pop_front();
    permit.on_grant_();
  }
  if (!budget.queue.empty()) {
    budget.deadline.start(get_next_grant_time(budget) - pool_.get_time());
  }
}

}  // namespace steadydisk
