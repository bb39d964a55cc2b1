#include "replication/member/fill_queue.h"

#include <algorithm>
#include <ranges>

namespace steadydisk {

void FillQueue::enqueue(MemberId member_id, bool is_critical, Callback<> on_admitted) {
  waiting_.emplace(std::pair(!is_critical, member_id), std::move(on_admitted));
  admit_waiting_members();
}

void FillQueue::set_critical(MemberId member_id, bool is_critical) {
  if (auto waiting = waiting_.extract({is_critical, member_id})) {
    waiting.key().first = !is_critical;
    waiting_.insert(std::move(waiting));
  } else if (const auto active = active_.find(member_id); active != active_.end()) {
    active->second = is_critical;
  }
  admit_waiting_members();
}

void FillQueue::remove(MemberId member_id) {
  waiting_.erase({false, member_id});
  waiting_.erase({true, member_id});
  if (active_.erase(member_id) > 0) {
    admit_waiting_members();
  }
}

void FillQueue::set_trims_pending(MemberId member_id, bool is_pending) {
  if (is_pending) {
    pending_trim_ids_.insert(member_id);
  } else {
    pending_trim_ids_.erase(member_id);
  }
}

uint64_t FillQueue::update_initial_used_bytes(uint64_t used_bytes) {
  const bool is_idle = active_.empty() && pending_trim_ids_.empty();
  initial_used_bytes_ = is_idle ? used_bytes : std::min(initial_used_bytes_, used_bytes);
  return initial_used_bytes_;
}

size_t FillQueue::count_active_fills(bool is_critical) const {
  return std::ranges::count(active_ | std::views::values, is_critical);
}

void FillQueue::admit_waiting_members() {
  while (!waiting_.empty()) {
    const bool is_critical = !waiting_.begin()->first.first;
    // A critical fill does not wait for ordinary ones, which can run for minutes.
    const size_t competing_count = is_critical ? count_active_fills(true) : active_.size();
    if (competing_count >= kMaxActiveCount) {
      return;
    }
    auto admitted = waiting_.extract(waiting_.begin());
    active_.emplace(admitted.key().second, is_critical);
    admitted.mapped()();
  }
}

}  // namespace steadydisk
