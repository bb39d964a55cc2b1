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
  app.add_option("--capacity", capacity, "The device size, from 64MiB (metadata: 6GiB) to 8TiB")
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
  app.add_subcommand(
      "metadata", "Memory, restart time and latency of a large store, over a device without data");
  CLI11_PARSE(app, argc, argv);

  const Result<> result = parse_device_profile(profile).and_then([&](DeviceProfile parsed) {
    options.profile = parsed;
    return parse_size(capacity).and_then([&](uint64_t size) -> Result<> {
      options.capacity_bytes = size;
      const uint64_t min_size = *traffic ? uint64_t{64} << 20 : uint64_t{6} << 30;
      if (size < min_size || size > uint64_t{8} << 40) {
        return make_error(ErrorCode::kInvalidArgument, "--capacity={} is not from {} to 8TiB",
                          capacity, format_size(min_size));
      }
      return {};
    });
  });
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return 1;
  }
  options.phase_duration =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  *traffic ? run_traffic_scenario(options, aging) : run_metadata_scenario(options);
  return 0;
}
