#include "bench/harness/processor_history.h"

#include <unistd.h>

#include <algorithm>
#include <string>

namespace steadydisk::bench {

void ProcessorHistory::record_sample(Instant time, std::istream& statistics) {
  std::string label;
  uint64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
  if (statistics >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal) {
    samples_.push_back({time, user + nice + system + irq + softirq, steal});
  }
}

void ProcessorHistory::describe_phase(PhaseSummary& phase) const {
  const auto after_start =
      std::ranges::upper_bound(samples_, phase.interval.start, {}, &ProcessorSample::time);
  const auto last =
      std::ranges::lower_bound(samples_, phase.interval.end, {}, &ProcessorSample::time);
  if (after_start == samples_.begin() || last == samples_.end()) {
    return;
  }
  const ProcessorSample& first = *std::prev(after_start);
  const double ticks_per_core = to_seconds(last->time - first.time) * sysconf(_SC_CLK_TCK);
  phase.busy_cores = (last->busy_ticks - first.busy_ticks) / ticks_per_core;
  phase.stolen_cores = (last->stolen_ticks - first.stolen_ticks) / ticks_per_core;
}

}  // namespace steadydisk::bench
