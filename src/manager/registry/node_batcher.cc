#include "manager/registry/node_batcher.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// At the reconciler's rate, about five commands reach one node within this delay.
constexpr Duration kDelayPerNode = 200us;
constexpr Duration kMaxDelay = 100ms;
constexpr size_t kMinWorkCount = 256;
constexpr Duration kMinTimerInterval = 1ms;

}  // namespace

void NodeBatcher::add_work(NodeId node_id, Callback<> work) {
  const Instant now = context_.get_time();
  const size_t node_count = context_.state.get_nodes().size();
  const Duration delay = std::min(kDelayPerNode * static_cast<int64_t>(node_count), kMaxDelay);
  if (now >= period_end_time_) {
    previous_work_count_ = now < period_end_time_ + delay ? work_count_ : 0;
    work_count_ = 0;
    period_end_time_ = now + delay;
  }
  if (std::max(++work_count_, previous_work_count_) < std::max(kMinWorkCount, node_count)) {
    work();
    return;
  }
  batches_.resize(node_count + 1);
  if (batches_[node_id].empty()) {
    deadlines_.emplace_back(now + delay, node_id);
  }
  batches_[node_id].push_back(std::move(work));
  if (!timer_.is_pending()) {
    timer_.start(delay, [this] { run_due_batches(); });
  }
}

void NodeBatcher::run_due_batches() {
  const Instant now = context_.get_time();
  while (!deadlines_.empty() && deadlines_.front().first <= now) {
    const NodeId node_id = deadlines_.front().second;
    deadlines_.pop_front();
    for (Callback<>& work : std::exchange(batches_[node_id], {})) {
      work();
    }
  }
  if (!deadlines_.empty()) {
    timer_.start(std::max(deadlines_.front().first - now, kMinTimerInterval),
                 [this] { run_due_batches(); });
  }
}

}  // namespace steadydisk
