#pragma once

#include <memory>
#include <vector>

#include "bench/load/traffic.h"

namespace steadydisk::bench {

// As make_traffic_source().
std::unique_ptr<TrafficSource> make_discard_source(const DiscardTraffic& traffic,
                                                   const std::vector<Disk*>& disks, DiskRange range,
                                                   uint64_t seed);

}  // namespace steadydisk::bench
