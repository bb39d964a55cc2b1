#include "wire/peak_request_rate.h"

#include <algorithm>

namespace steadydisk {
namespace {

// Covers two of the intervals at which a client with requests pings a node.
constexpr Duration kLifetime = 250ms;
// Bounds the memory and time for a flood of Pings with decreasing rates.
constexpr size_t kMaxReportCount = 16;

}  // namespace

void PeakRequestRate::record_rate(uint32_t rate, Instant now, std::optional<uint64_t> source_id) {
  std::erase_if(reports_, [&](const Report& report) {
    return report.expiry_time <= now || report.rate <= rate ||
           (source_id && report.source_id == source_id);
  });
  if (reports_.size() < kMaxReportCount) {
    reports_.push_back({rate, now + kLifetime, source_id});
  }
}

uint32_t PeakRequestRate::get_rate(Instant now) const {
  const auto peak = std::ranges::upper_bound(reports_, now, {}, &Report::expiry_time);
  return peak != reports_.end() ? peak->rate : 0;
}

}  // namespace steadydisk
