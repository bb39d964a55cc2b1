#include "gateway/export/rate_limiter.h"

#include <algorithm>
#include <cmath>

namespace steadydisk {
namespace {

// An idle volume saves the tokens of this period, so a load below its limit rarely waits.
constexpr double kBurstSeconds = 0.1;

}  // namespace

void RateLimiter::set_rate(uint64_t rate, Instant now) {
  balance_ = get_balance(now);
  balance_time_ = now;
  rate_ = static_cast<double>(rate);
}

Duration RateLimiter::get_delay(Instant now) const {
  const double balance = get_balance(now);
  return balance >= 0 ? Duration::zero()
                      : Duration(static_cast<int64_t>(std::ceil(-balance / rate_ * 1e9)));
}

void RateLimiter::charge_tokens(uint64_t count, Instant now) {
  balance_ = get_balance(now) - static_cast<double>(count);
  balance_time_ = now;
}

double RateLimiter::get_balance(Instant now) const {
  if (!is_limited()) {
    return 0;
  }
  const double seconds = std::chrono::duration<double>(now - balance_time_).count();
  return std::min(balance_ + rate_ * seconds, rate_ * kBurstSeconds);
}

}  // namespace steadydisk
