#pragma once

#include "bench/report/report.h"

namespace steadydisk::bench {

// Describes each whole second of wall-clock time within `interval`, in a form that can be summed
// over the reports of many hosts. tools/merge_load_reports.py does that. `samples` is ascending by
// intended_time.
nlohmann::ordered_json encode_second_histograms(const Report& report,
                                                std::span<const Sample> samples, Interval interval,
                                                DiskRange disks);

}  // namespace steadydisk::bench
