#pragma once

#include <cstdint>
#include <istream>
#include <vector>

#include "bench/report/statistics.h"

namespace steadydisk::bench {

// The whole machine's CPU use over time. It tells a slow product from a machine that was short of
// cores, or whose hypervisor withheld them.
class ProcessorHistory {
 public:
  // `statistics` has the format of /proc/stat. Call in time order.
  void record_sample(Instant time, std::istream& statistics);
  // Fills the phase's `busy_cores` and `stolen_cores` from the samples that enclose it.
  void describe_phase(PhaseSummary& phase) const;

 private:
  struct ProcessorSample {
    Instant time;
    uint64_t busy_ticks = 0;
    uint64_t stolen_ticks = 0;
  };

  std::vector<ProcessorSample> samples_;
};

}  // namespace steadydisk::bench
