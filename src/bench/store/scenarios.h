#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "bench/store/store_load.h"
#include "io/profiled_device.h"

// Each scenario creates its file in `directory`, prints its figures and removes the file.
namespace steadydisk::store_bench {

struct StoreBenchmarkOptions {
  std::filesystem::path directory = "/var/tmp";
  uint64_t capacity_bytes = 0;
  DeviceProfile profile = DeviceProfile::kNvme;
  double requests_per_second = kNodeRequestsPerSecond;
  Duration phase_duration = 10s;
  // The rest is only for the metadata scenario.
  // Keeps the aged store here, with its capacity appended to the name, for later runs to measure.
  std::optional<std::string> kept_file_prefix;
  std::optional<PagedMapOptions> paged_map;
  // The store starts paged, and each read of a generated page computes it. The file then needs no
  // space for those, but the latencies include that time.
  bool has_generated_pages = false;
};

struct AgingOptions {
  double fullness = 0.85;      // Live data as a fraction of the slots.
  double overwrite_count = 3;  // In multiples of the capacity.
};

// Fills and ages a store, then measures its latency, device traffic and throughput.
void run_traffic_scenario(const StoreBenchmarkOptions& options, const AgingOptions& aging);
// Measures memory, restart time and latency with the metadata of a full store that has a week of
// snapshots. The device discards the data.
void run_metadata_scenario(const StoreBenchmarkOptions& options);

}  // namespace steadydisk::store_bench
