#pragma once

#include <string>
#include <vector>

#include "bench/cost/cost_sample.h"

namespace steadydisk::cost_bench {

// Adds the read and write calls of process `pid` to `sample`.
void count_file_calls(pid_t pid, CostSample& sample);
// Adds the segments of this process's TCP connections that have an end at one of `addresses`. Each
// received segment with data counts as a send of the other end.
void count_segments(const std::vector<std::string>& addresses, CostSample& sample);

}  // namespace steadydisk::cost_bench
