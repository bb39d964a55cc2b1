#pragma once

#include <span>
#include <string>

#include "bench/report/report.h"

namespace steadydisk::bench {

struct InjectedFault {
  std::string kind;     // In snake_case.
  std::string subject;  // The node, connection or disk.
  Interval interval;
};

// Lists `faults` in the report's details, and the late requests of `disks` in `interval` with the
// faults that overlapped each. Counts those requests for each combination of kinds.
void report_late_requests(Report& report, std::span<const Sample> samples, Interval interval,
                          DiskRange disks, std::vector<InjectedFault> faults);

}  // namespace steadydisk::bench
