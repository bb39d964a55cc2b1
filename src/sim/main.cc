#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>

#include "sim/jittery_fleet.h"
#include "sim/seed_runner.h"

namespace {

using steadydisk::sim::RunSummary;

void print_rare_paths(const RunSummary& summary) {
  std::vector<std::string_view> unreached_names;
  for (const auto& [name, count] : summary.rare_path_counts) {
    if (count == 0) {
      unreached_names.push_back(name);
    } else {
      fmt::print("{:>12} {}\n", count, name);
    }
  }
  fmt::print("never reached: {}\n", fmt::join(unreached_names, " "));
}

}  // namespace

int main(int argc, char** argv) {
  steadydisk::sim::SeedRange range{.job_count = std::thread::hardware_concurrency()};
  size_t verbosity = 0;
  CLI::App app("Runs simulated steadydisk clusters under faults, and checks the promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", range.first_seed, "The first seed");
  app.add_option("--seed-count", range.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", range.job_count, "The number of worker processes")
      ->check(CLI::PositiveNumber);
  const auto features_by_name = steadydisk::sim::list_features_by_name();
  std::vector<std::string> feature_names;
  app.add_option("--feature", feature_names, "A feature that every seed must have")
      ->check(CLI::IsMember(features_by_name));
  size_t fleet_node_count = 0;
  app.add_option("--fleet", fleet_node_count,
                 "Instead, measure this many nodes on a jittery network, with the first seed")
      ->check(CLI::Range(20, 1000));
  app.add_flag("-v,--verbose", verbosity,
               "Log faults and daemons; twice adds requests, three times adds messages");
  CLI11_PARSE(app, argc, argv);

  steadydisk::sim::FeatureSet features;
  for (const std::string& name : feature_names) {
    features.insert(features_by_name.at(name));
  }
  constexpr std::array kLogLevels = {spdlog::level::off, spdlog::level::info, spdlog::level::debug,
                                     spdlog::level::trace};
  const auto log_level = kLogLevels[std::min(verbosity, kLogLevels.size() - 1)];
  if (fleet_node_count > 0) {
    steadydisk::sim::print_fleet_report(range.first_seed, fleet_node_count, log_level);
    return 0;
  }
  const RunSummary summary = run_seeds(range, [&](uint64_t seed) {
    return steadydisk::sim::run_simulation(seed, log_level, features);
  });
  if (range.seed_count > 1) {
    print_rare_paths(summary);
  }
  fmt::print("passed={} failed={} requests={} trace_hash={:016x}\n", summary.passed_count,
             summary.failed_count, summary.request_count, summary.trace_hash);
  return summary.failed_count == 0 ? 0 : 1;
}
