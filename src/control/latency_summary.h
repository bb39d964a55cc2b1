#pragma once

#include <string_view>

#include "base/histogram.h"
#include "control/admin.pb.h"

namespace steadydisk {

inline proto::LatencySummary summarize_latency(std::string_view stage,
                                               const LatencyHistogram& histogram) {
  proto::LatencySummary summary;
  summary.set_stage(std::string(stage));
  summary.set_count(histogram.get_count());
  summary.set_sum_us(histogram.get_sum() / 1us);
  summary.set_p50_us(histogram.get_quantile(0.5) / 1us);
  summary.set_p99_us(histogram.get_quantile(0.99) / 1us);
  summary.set_p999_us(histogram.get_quantile(0.999) / 1us);
  summary.set_max_us(histogram.get_maximum() / 1us);
  return summary;
}

}  // namespace steadydisk
