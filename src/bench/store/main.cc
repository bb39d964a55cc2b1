#include <CLI/CLI.hpp>

#include "bench/store/scenarios.h"
#include "config/units.h"

int main(int argc, char** argv) {
  using namespace steadydisk;
  using namespace steadydisk::store_bench;

  StoreBenchmarkOptions options;
  AgingOptions aging;
  std::string capacity;
  std::string profile = "nvme";
  double seconds = 10;
  CLI::App app("Measures one block store without the rest of a cluster.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1)->fallthrough();
  app.add_option("--capacity", capacity, "The device size, from 64MiB (metadata: 6GiB) to 15TiB")
      ->required();
  app.add_option("--directory", options.directory, "Where the device's file is created")
      ->check(CLI::ExistingDirectory);
  app.add_option("--profile", profile, "The device profile: none, nvme or fiora");
  app.add_option("--iops", options.requests_per_second, "The open-loop request rate")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "The duration of a measured phase")
      ->check(CLI::PositiveNumber);
  CLI::App* traffic =
      app.add_subcommand("traffic", "Latency, device traffic and throughput of an aged store");
  traffic->add_option("--fullness", aging.fullness, "Live data as a fraction of the slots")
      ->check(CLI::Range(0.1, 0.9));
  traffic
      ->add_option("--overwrites", aging.overwrite_count,
                   "How often the capacity is overwritten first")
      ->check(CLI::NonNegativeNumber);
  CLI::App* metadata = app.add_subcommand(
      "metadata", "Memory, restart time and latency of a large store, over a device without data");
  metadata->add_option("--keep", options.kept_file_prefix,
                       "A path prefix for the aged stores. Later runs need the same other options");
  PagedMapOptions paged_map;
  CLI::Option* paged =
      metadata->add_flag("--paged")->description("Converts the store to the paged block map");
  metadata->add_option("--cache", paged_map.max_cache_bytes, "The size of the map pages' cache")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->needs(paged);
  metadata
      ->add_option("--buffered-versions", paged_map.buffer_slot_count,
                   "The versions outside map pages at which flushes start")
      ->needs(paged);
  metadata
      ->add_flag("--generated-pages", options.has_generated_pages,
                 "Computes the first map pages instead of converting and storing them")
      ->needs(paged);
  CLI11_PARSE(app, argc, argv);

  const Result<> result = parse_device_profile(profile).and_then([&](DeviceProfile parsed) {
    options.profile = parsed;
    return parse_size(capacity).and_then([&](uint64_t size) -> Result<> {
      options.capacity_bytes = size;
      const uint64_t min_size = *traffic ? uint64_t{64} << 20 : uint64_t{6} << 30;
      if (size < min_size || size > uint64_t{15} << 40) {
        return make_error(ErrorCode::kInvalidArgument, "--capacity={} is not from {} to 15TiB",
                          capacity, format_size(min_size));
      }
      return {};
    });
  });
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return 1;
  }
  if (*paged) {
    options.paged_map = paged_map;
  }
  options.phase_duration =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  *traffic ? run_traffic_scenario(options, aging) : run_metadata_scenario(options);
  return 0;
}
