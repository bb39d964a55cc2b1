#include "health/delay_signal.h"

#include <utility>

#include "base/check.h"

namespace steadydisk {
namespace {

// The late share above which a node is slow among nodes that are never late.
constexpr double kSlowShare = 1.0 / 32;
constexpr std::chrono::duration<double> kAveragingTime = kSlowPeriod / kSlowShare;

}  // namespace

void DelaySignal::record_sample(Duration delay, Duration weight, Duration min_late_delay,
                                const std::optional<Reference>& reference) {
  STEADYDISK_CHECK(weight >= 0ns && weight < kSlowPeriod, "weight={}ns", weight.count());
  const auto [reference_delay, reference_share] = reference.value_or(Reference());
  const double slow_share = kSlowShare + kOutlierRatio * reference_share;
  const bool is_late = is_delay_late(delay, min_late_delay, reference_delay);
  latest_delay_ = delay;
  late_history_ <<= 1;
  late_history_[0] = is_late;
  late_share_ += ((is_late ? 1 : 0) - late_share_) * (weight / kAveragingTime);
  if (is_late) {
    if (std::exchange(prompt_duration_, 0ns) > 0ns) {
      late_duration_ = 0ns;
    }
    is_intermittent_ = 2 * late_history_.count() <= late_history_.size();
    late_duration_ += weight;
    peak_late_share_ = late_share_;
    is_share_outlier_ = late_share_ > kOutlierRatio * reference_share;
    is_slow_ |= reference && late_share_ > slow_share && late_duration_ >= min_late_duration_;
  } else {
    prompt_duration_ += weight;
    // A fault that had continued would have caused this much lateness meanwhile.
    if (prompt_duration_ * peak_late_share_ >= 2 * kSlowPeriod) {
      late_share_ = 0;
    }
  }
  is_slow_ &= late_share_ > slow_share / 2;
}

bool DelaySignal::is_inconclusive() const {
  if (is_slow_) {
    return prompt_duration_ > 0ns;
  }
  // At kSlowShare, a late sample of the lowest weight recurs after this long.
  const Duration max_prompt_duration = min_late_duration_ > 0ns ? 0ns : 4 * kSlowPeriod;
  return is_share_outlier_ && prompt_duration_ <= max_prompt_duration;
}

}  // namespace steadydisk
