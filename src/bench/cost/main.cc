#include <CLI/CLI.hpp>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <future>

#include "bench/cost/measured_node.h"
#include "bench/cost/minimal_cluster.h"
#include "bench/harness/host.h"

namespace steadydisk::cost_bench {
namespace {

// A machine's speed drifts within seconds, so the programs alternate quickly.
constexpr Duration kSliceDuration = 150ms;
// A node opens its bulk connections within this time of its first requests.
constexpr Duration kSettlingDuration = 3s;

const std::map<std::string, Role> kRoles = {{"primary", Role::kPrimary},
                                            {"backup", Role::kBackup},
                                            {"reader", Role::kReader},
                                            {"confirmer", Role::kConfirmer}};

struct Arguments {
  CostOptions options;
  std::vector<std::string> commands;
  std::vector<std::string> roles = {"primary", "backup", "reader", "confirmer"};
  uint32_t round_count = 15;
};

void print_row(const std::string& role, const std::string& program,
               const std::vector<CostInterval>& rounds, const std::vector<CostInterval>& minimal) {
  const auto list_sorted = [&](auto compute_value) {
    std::vector<double> values(rounds.size());
    for (size_t index = 0; index < rounds.size(); ++index) {
      values[index] = compute_value(index);
    }
    std::ranges::sort(values);
    return values;
  };
  const std::vector<double> ratios = list_sorted([&](size_t index) {
    return rounds[index].compute_mean(&CostSample::work_us) /
           minimal[index].compute_mean(&CostSample::work_us);
  });
  const size_t median_index = rounds.size() / 2;
  fmt::print("{:9} {:5.2f} ({:4.2f}-{:4.2f})", role, ratios[median_index], ratios.front(),
             ratios.back());
  for (const auto counter :
       {&CostSample::work_us, &CostSample::cpu_us, &CostSample::latency_us,
        &CostSample::iteration_count, &CostSample::file_call_count, &CostSample::send_count,
        &CostSample::message_count, &CostSample::segment_count}) {
    fmt::print(" {:8.2f}", list_sorted([&](size_t index) {
                 return rounds[index].compute_mean(counter);
               })[median_index]);
  }
  fmt::print("  {}\n", program);
}

// The nodes need their manager and peers meanwhile.
CostInterval measure_minimal_cluster(UringEventLoop& loop, const CostOptions& options,
                                     MinimalCluster& cluster, Role role) {
  options.pin_thread(0, kStandbyCpuIndex);
  std::future<CostInterval> interval = std::async(std::launch::async, [&] {
    const CostInterval result = cluster.measure_role(role, kSliceDuration);
    loop.post([&] { loop.stop(); });
    return result;
  });
  loop.run();
  options.pin_thread(0, 1);
  return interval.get();
}

Result<> run_benchmark(UringEventLoop& loop, const Arguments& arguments,
                       const std::filesystem::path& directory) {
  MinimalCluster minimal_cluster(arguments.options);
  std::deque<MeasuredNode> nodes;
  for (const std::string& command : arguments.commands) {
    if (Result<> result = nodes.emplace_back(loop, arguments.options, directory)
                              .start_process(absl::StrSplit(command, ' '));
        !result) {
      return result;
    }
  }
  loop.start_timer(loop.get_time() + kSettlingDuration, [&] { loop.stop(); });
  loop.run();

  fmt::print(
      "role      ratio (range)      work_us   cpu_us  latency   enters file_ops    sends messages "
      "segments  program\n");
  for (const std::string& role : arguments.roles) {
    std::fflush(stdout);
    std::vector<CostInterval> minimal;
    std::vector<std::vector<CostInterval>> rounds(nodes.size());
    while (minimal.size() < arguments.round_count) {
      minimal.push_back(
          measure_minimal_cluster(loop, arguments.options, minimal_cluster, kRoles.at(role)));
      for (size_t index = 0; index < nodes.size(); ++index) {
        const auto interval = nodes[index].measure_role(kRoles.at(role), kSliceDuration);
        if (!interval) {
          return tl::unexpected(interval.error());
        }
        rounds[index].push_back(*interval);
      }
    }
    print_row(role, "minimal", minimal, minimal);
    for (size_t index = 0; index < nodes.size(); ++index) {
      print_row(role, arguments.commands[index], rounds[index], minimal);
    }
  }
  return {};
}

Result<> run_in_temporary_directory(const Arguments& arguments) {
  return bench::create_temporary_directory("/dev/shm").and_then([&](const auto& directory) {
    Result<> result =
        issue_credentials(directory)
            .and_then([] { return UringEventLoop::create(); })
            .and_then([&](const auto& loop) { return run_benchmark(*loop, arguments, directory); });
    std::filesystem::remove_all(directory);
    return result;
  });
}

}  // namespace
}  // namespace steadydisk::cost_bench

int main(int argc, char** argv) {
  using namespace steadydisk;

  cost_bench::Arguments arguments;
  CLI::App app(
      "Compares a node's cost for each 8 KiB request in a large cluster with a minimal program's.");
  app.option_defaults()->always_capture_default();
  app.add_option("program", arguments.commands,
                 "steadydisk programs, each with any node options in the same argument")
      ->required();
  app.add_option("--peers", arguments.options.peer_count, "Emulated nodes, and emulated gateways")
      ->check(CLI::Range(3, 1000));
  app.add_option("--iops", arguments.options.requests_per_second, "The open-loop request rate")
      ->check(CLI::Range(100, 100'000));
  app.add_option("--roles", arguments.roles, "The node's roles, measured in turn")
      ->delimiter(',')
      ->check(CLI::IsMember(cost_bench::kRoles));
  app.add_option("--rounds", arguments.round_count, "Measurements of each program and role")
      ->check(CLI::Range(1, 1000));
  app.add_option("--cpus", arguments.options.cpus, "Six idle CPUs; the first is the measured one")
      ->delimiter(',')
      ->expected(cost_bench::kStandbyCpuIndex + 1)
      ->check(CLI::Range(0, CPU_SETSIZE - 1));
  CLI11_PARSE(app, argc, argv);

  bench::prepare_process();
  const Result<> result = cost_bench::run_in_temporary_directory(arguments);
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? 0 : 1;
}
