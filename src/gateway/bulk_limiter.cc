#include "gateway/bulk_limiter.h"

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Under contention, one piece of this size is in flight to each primary.
constexpr size_t kContendedPieceBytes = size_t{32} << 10;
constexpr size_t kUncontendedLimitBytes = size_t{1} << 20;
// Writes to a group without a quorum must not hold up the node's other groups.
constexpr Duration kPermitLifetime = 25ms;

}  // namespace

BulkLimiter::NodeBudget::NodeBudget(BulkLimiter& limiter)
    : deadline(limiter.pool_.get_deadlines(),
               [this, &limiter] { limiter.grant_queued_permits(*this); }) {}

BulkLimiter::Permit::Permit(BulkLimiter& limiter, NodeId node_id, size_t size, Callback<> on_grant)
    : budget_(limiter.budgets_.try_emplace(node_id, limiter).first->second),
      size_(size),
      on_grant_(std::move(on_grant)) {
  if (budget_.queue.empty() && limiter.try_grant(*this)) {
    return;
  }
  count_rare_path<"gateway.bulk_permit_queued">();
  queue_position_ = budget_.queue.insert(budget_.queue.end(), this);
  if (!budget_.deadline.is_pending()) {
    budget_.deadline.start(kPermitLifetime);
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

size_t BulkLimiter::get_piece_bytes() const {
  return is_contended() ? kContendedPieceBytes : kMaxPieceBytes;
}

bool BulkLimiter::try_grant(Permit& permit) {
  NodeBudget& budget = permit.budget_;
  const Instant now = pool_.get_time();
  if (budget.used_bytes > 0 && now - budget.last_grant_time >= kPermitLifetime) {
    count_rare_path<"gateway.bulk_permits_expired">();
    ++budget.generation;
    budget.used_bytes = 0;
  }
  if (budget.used_bytes >= (is_contended() ? kContendedPieceBytes : kUncontendedLimitBytes)) {
    return false;
  }
  budget.used_bytes += permit.size_;
  budget.last_grant_time = now;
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
    budget.deadline.start(budget.last_grant_time + kPermitLifetime - pool_.get_time());
  }
}

}  // namespace steadydisk
