#include "volume/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {

MemoryBudget::Account::~Account() {
  budget_.remove_waiter(*this);
  if (volume_ != budget_.volumes_.end()) {
    release_requests(request_count_, bytes_);
    if (--volume_->second.account_count == 0) {
      budget_.volumes_.erase(volume_);
    }
  }
}

void MemoryBudget::Account::set_export_name(const std::string& name) {
  const size_t separator = name.find('@');
  const std::string key = separator == std::string::npos ? name : name.substr(0, separator + 1);
  volume_ = budget_.volumes_.try_emplace(key).first;
  ++volume_->second.account_count;
}

void MemoryBudget::Account::set_bytes(size_t bytes) {
  const bool had_exceeded = exceeds_reservation();
  budget_.used_bytes_ = budget_.used_bytes_ - bytes_ + bytes;
  bytes_ = bytes;
  if (had_exceeded != exceeds_reservation()) {
    had_exceeded ? --volume_->second.exceeding_count : ++volume_->second.exceeding_count;
  }
}

bool MemoryBudget::Account::try_charge_request(size_t bytes) {
  if (!budget_.has_capacity(*this, bytes)) {
    if (request_count_ == 0 && ticket_ == 0) {
      budget_.add_waiter(*this);
    }
    return false;
  }
  charge_request(bytes);
  return true;
}

void MemoryBudget::Account::charge_request(size_t bytes) {
  budget_.remove_waiter(*this);
  ++request_count_;
  set_bytes(bytes_ + bytes);
}

void MemoryBudget::Account::release_requests(size_t request_count, size_t bytes) {
  request_count_ -= request_count;
  set_bytes(bytes_ - bytes);
  budget_.schedule_wakeup();
}

MemoryBudget::MemoryBudget(EventLoop& loop, const MemoryLimits& limits, Callback<> on_exhausted)
    : limits_(limits),
      on_exhausted_(std::move(on_exhausted)),
      wakeup_timer_(loop),
      exhaustion_timer_(loop) {}

bool MemoryBudget::has_capacity(const Account& account, size_t bytes) const {
  const size_t account_bytes = account.bytes_ + bytes;
  const bool is_first_request = account.request_count_ == 0;
  if (!is_first_request && (account.request_count_ >= limits_.max_connection_request_count ||
                            account_bytes > limits_.max_connection_bytes)) {
    return false;
  }
  if (account_bytes <= limits_.reserved_connection_bytes) {
    return true;
  }
  if ((waiters_.empty() || waiters_.begin()->second == &account) &&
      (used_bytes_ == 0 ||
       used_bytes_ + bytes <= limits_.max_server_bytes / (is_first_request ? 1 : 2))) {
    return true;
  }
  if (!is_first_request || account.volume_->second.exceeding_count > 0 ||
      used_bytes_ + bytes > limits_.max_server_bytes + limits_.volume_reserve_bytes) {
    return false;
  }
  const Account* first = find_first_reserve_waiter();
  return first == nullptr || first == &account;
}

MemoryBudget::Account* MemoryBudget::find_first_reserve_waiter() const {
  const auto waiter = std::ranges::find_if(waiters_, [](const auto& entry) {
    return entry.second->volume_->second.exceeding_count == 0;
  });
  return waiter == waiters_.end() ? nullptr : waiter->second;
}

void MemoryBudget::add_waiter(Account& account) {
  count_rare_path<"nbd.server_memory_exhausted">();
  account.ticket_ = next_ticket_++;
  waiters_.emplace(account.ticket_, &account);
  if (!exhaustion_timer_.is_pending()) {
    start_exhaustion_timer();
  }
}

void MemoryBudget::remove_waiter(Account& account) {
  if (account.ticket_ != 0) {
    waiters_.erase(std::exchange(account.ticket_, 0));
    schedule_wakeup();
  }
}

// The timer keeps one connection's handlers from running inside another's.
void MemoryBudget::schedule_wakeup() {
  if (!waiters_.empty() && !wakeup_timer_.is_pending()) {
    wakeup_timer_.start(0s, [this] {
      if (!waiters_.empty()) {
        waiters_.begin()->second->on_available();
      }
      if (Account* account = find_first_reserve_waiter()) {
        account->on_available();
      }
    });
  }
}

void MemoryBudget::start_exhaustion_timer() {
  exhaustion_timer_.start(limits_.stall_timeout / 10, [this] {
    if (!waiters_.empty()) {
      start_exhaustion_timer();
      on_exhausted_();
    }
  });
}

}  // namespace steadydisk
