#include "health/delay_quantile.h"

#include <functional>
#include <utility>

namespace steadydisk {

void RoundTripTail::record_sample(Instant now, Duration round_trip) {
  // So many of the longest samples are ignored, also while there are few.
  constexpr size_t kOutlierCount = 3;
  // A window can lack outliers by chance, so the delay falls gradually.
  constexpr int kDecayDivisor = 16;
  if (now - sample_time_ >= kMaxAge) {
    *this = {};
  }
  sample_time_ = now;
  samples_us_[sample_count_++ % samples_us_.size()] =
      static_cast<uint32_t>(std::min<Duration>(round_trip, 1h) / 1us);
  std::array samples_us = samples_us_;
  std::ranges::nth_element(samples_us, samples_us.begin() + kOutlierCount, std::greater());
  delay_ = std::max<Duration>(samples_us[kOutlierCount] * 1us, delay_ - delay_ / kDecayDivisor);
}

}  // namespace steadydisk
