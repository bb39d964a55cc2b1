#include "bench_cli/bench_command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <fstream>
#include <memory>
#include <set>

#include "bench/external_load.h"
#include "bench/gray_conditions.h"
#include "bench/harness/host.h"
#include "bench/scenarios.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/unit_options.h"

namespace steadydisk {
namespace {

using Assignment = std::pair<std::string, std::string>;

struct BenchArguments {
  std::optional<std::string> plot_path;
  bench::BenchOptions scenario;
  bench::ExternalLoadOptions load;
};

Assignment split_assignment(const std::string& option_name, const std::string& text) {
  Assignment assignment = absl::StrSplit(text, absl::MaxSplits('=', 1));
  if (assignment.first.empty() || assignment.second.empty()) {
    throw CLI::ValidationError(option_name, fmt::format("expected NAME=VALUE, got \"{}\"", text));
  }
  return assignment;
}

// Unlike CLI::Range, it rejects NaN.
CLI::Validator make_range_validator(double minimum, double maximum) {
  return {[=](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= minimum && value <= maximum
                       ? ""
                       : fmt::format("{} is not between {} and {}", text, minimum, maximum);
          },
          fmt::format("in [{}, {}]", minimum, maximum)};
}

double parse_loss(const std::string& text) {
  absl::string_view number = text;
  double percent = -1;
  if (absl::ConsumeSuffix(&number, "%") && absl::SimpleAtod(number, &percent) && percent >= 0 &&
      percent <= 10) {
    return percent / 100;
  }
  throw CLI::ValidationError("--loss", fmt::format("expected 0% to 10%, got \"{}\"", text));
}

Result<> run_benchmark(const CommandContext& context, const BenchArguments& arguments,
                       std::string_view name, const std::function<void(bench::Report&)>& run) {
  // Opened first, so that a bad path does not waste a run.
  std::ofstream plot_file;
  if (arguments.plot_path) {
    plot_file.open(*arguments.plot_path);
  }
  bench::Report report{.scenario = std::string(name),
                       .is_full_scale = arguments.scenario.scale == 1};
  if (plot_file.good()) {
    bench::prepare_process();
    run(report);
    context.is_json ? print_json(Json::parse(format_json(report)))
                    : fmt::print("{}", format_table(report));
  }
  if (arguments.plot_path && !(plot_file << format_plot(report) << std::flush)) {
    return make_error(ErrorCode::kIoError, "cannot write --plot {}", *arguments.plot_path);
  }
  if (!report.is_correct()) {
    return make_error(ErrorCode::kIoError, "{}", report.correctness.failures.front());
  }
  return {};
}

void add_plot_option(CLI::App& command, BenchArguments& arguments) {
  command.add_option("--plot", arguments.plot_path, "Draw latency over time as SVG")
      ->type_name("FILE");
}

CLI::Option* add_assignments_option(CLI::App& command, const std::string& name,
                                    std::map<std::string, std::string>& values,
                                    const std::string& description) {
  return command.add_option_function<std::vector<std::string>>(
      name,
      [name, &values](const std::vector<std::string>& texts) {
        for (const std::string& text : texts) {
          const auto [key, value] = split_assignment(name, text);
          values[key] = value;
        }
      },
      description);
}

void add_settings_option(CLI::App& command, const std::string& role, SettingOverrides& settings) {
  add_assignments_option(command, fmt::format("--{}-setting", role), settings,
                         fmt::format("Override a setting of every {}", role))
      ->type_name("KEY=VALUE");
}

void add_scenario_command(CLI::App& parent, CommandContext& context,
                          const std::shared_ptr<BenchArguments>& arguments,
                          const bench::Scenario& scenario) {
  CLI::App& command = context.add_command(
      parent, std::string(scenario.name), std::string(scenario.description),
      [&context, arguments, &scenario] {
        return run_benchmark(context, *arguments, scenario.name, [&](bench::Report& report) {
          scenario.run(report, arguments->scenario);
        });
      });
  bench::BenchOptions& options = arguments->scenario;
  command.add_option("--scale", options.scale, "Shrink load, sizes and durations")
      ->check(make_range_validator(0.001, 1));
  command
      .add_option("--directory", options.directory,
                  "Where to create the cluster (default: /dev/shm, or /var/tmp for a real disk)")
      ->type_name("DIR");
  command.add_option("--log-directory", options.log_directory, "Keep the daemons' logs here")
      ->type_name("DIR");
  command.add_option("--seed", options.seed, "Seed of arrivals, offsets and faults")
      ->capture_default_str();
  command.add_option("--threads", options.thread_count, "Threads of the load generator")
      ->check(CLI::Range(1, 256));
  command
      .add_option_function<std::string>(
          "--program",
          [&options](const std::string& path) {
            options.program_path = std::filesystem::absolute(path);
          },
          "Run the daemons of this steadydisk binary")
      ->check(CLI::ExistingFile);
  add_plot_option(command, *arguments);
  if (scenario.has_storm_fault) {
    command
        .add_option_function<std::string>(
            "--victim",
            [&options](const std::string& victim) { options.is_victim_slow = victim == "slow"; },
            "The node that fails (default: healthy)")
        ->check(CLI::IsMember({"healthy", "slow"}));
    command.add_flag("--pause-second-node", options.pauses_second_node,
                     "Pause another node for 2 s once the rebuild has begun");
  }
  if (scenario.run == bench::run_control_plane) {
    command.add_option("--nights", options.night_count, "Nights of snapshots (default: 30)");
    command
        .add_flag("--three-racks", options.has_three_racks,
                  "Only stop and restart one of three racks, with 400 hosts")
        ->excludes("--nights");
    command
        .add_flag("--overloaded", options.has_overloaded_hosts,
                  "Only lose a rack during a snapshot, with takeovers, queries and a slow etcd")
        ->excludes("--nights", "--three-racks");
    command
        .add_option("--disks-per-host", options.disks_per_host, "Default: 50, or as the mode has")
        ->check(make_range_validator(1, 200));
  } else {  // Its emulated hosts have no credentials.
    command.add_flag("--encrypt", options.is_encrypted, "Encrypt the volumes");
  }
  // The rough scenario's addresses need TLS, and its discards need NBD.
  if (scenario.run != bench::run_control_plane && scenario.run != bench::run_rough) {
    command.add_flag("--vhost-user", options.uses_vhost_user,
                     "Connect the volumes through vhost-user instead of NBD");
    command.add_flag("--tls,!--no-tls", options.has_tls,
                     "Use mutual TLS between the daemons (default: on)");
  }
  if (scenario.run == bench::run_storm) {
    command.add_option("--load", options.load_factor, "Multiply the request rate")
        ->check(make_range_validator(1, 4));
    command
        .add_flag("--second-failure", options.has_second_failure,
                  "Stop another node for good 2 s after the first")
        ->excludes("--pause-second-node");
  }
  if (scenario.run == bench::run_rough) {
    command
        .add_option_function<std::string>(
            "--loss",
            [&options](const std::string& text) { options.loss_probability = parse_loss(text); },
            "Lose this share of the packets, such as 1%, and add no other fault to the storm")
        ->type_name("PERCENT");
    command
        .add_option("--congestion-control", options.congestion_control,
                    "TCP's algorithm (default: the kernel's)")
        ->type_name("NAME");
  }
  if (scenario.run == bench::run_dense) {
    command.add_option("--shards", options.shard_count,
                       "Of each node (default: 3, or 1 with --program)");
  }
  if (scenario.run == bench::run_overload) {
    command
        .add_option("--peak-iops", options.reference_peak_iops,
                    "Compare the goodput with this peak, if the measured one is lower")
        ->check(make_range_validator(0, 1e9));
  }
  if (scenario.run == bench::run_storm || scenario.run == bench::run_aged ||
      scenario.run == bench::run_terabyte) {
    command.add_flag_callback(
        "--no-baselines", [&options] { options.has_baselines = false; },
        "Skip the separate clusters that some targets compare with");
  }
  if (scenario.run == bench::run_storm || scenario.run == bench::run_aged ||
      scenario.run == bench::run_rack || scenario.run == bench::run_reload ||
      scenario.run == bench::run_rough) {
    command.add_flag_callback(
        "--no-pinning", [&options] { options.pins_daemons = false; },
        "Let nodes and gateways share all CPUs with the other processes");
  }
  if (scenario.run == bench::run_gray) {
    std::set<std::string> names;
    for (const bench::GrayCondition& condition : bench::kGrayConditions) {
      names.emplace(condition.name);
    }
    command.add_option("--condition", options.gray_conditions, "Run only these conditions")
        ->check(CLI::IsMember(names));
  }
  if (scenario.run == bench::run_speed) {
    add_assignments_option(command, "--peer", options.peer_drivers,
                           "Also measure another block store, through its driver program")
        ->type_name("NAME=PROGRAM");
  }
  add_settings_option(command, "node", options.node_settings);
  add_settings_option(command, "gateway", options.gateway_settings);
  add_settings_option(command, "manager", options.manager_settings);
}

void add_timing_options(CLI::App& command, bench::ExternalLoadOptions& options) {
  options.phases = {{"load", 30s}};
  CLI::Option* duration_option = command.add_option_function<std::string>(
      "--duration",
      [&options](const std::string& text) {
        options.phases = {{"load", get_option_value("--duration", parse_duration(text))}};
      },
      "How long to measure (default: 30s)");
  command
      .add_option_function<std::vector<std::string>>(
          "--phase",
          [&options](const std::vector<std::string>& texts) {
            options.phases.clear();
            std::set<std::string> names;
            for (const std::string& text : texts) {
              const auto [name, duration] = split_assignment("--phase", text);
              if (!names.insert(name).second) {
                throw CLI::ValidationError("--phase", fmt::format("\"{}\" is repeated", name));
              }
              options.phases.push_back(
                  {name, get_option_value("--phase", parse_duration(duration))});
            }
          },
          "Measure consecutive phases, such as idle=30s storm=30s")
      ->type_name("NAME=DURATION")
      ->excludes(duration_option);
  add_duration_option(command, "--warm-up", options.warm_up_duration,
                      "How long to send load before measuring");
}

void add_traffic_options(CLI::App& command, bench::ExternalLoadOptions& options) {
  CLI::Option* iops_option =
      command.add_option("--iops", options.iops, "Open-loop rate over all exports")
          ->check(make_range_validator(1, 1e7))
          ->capture_default_str();
  command.add_option("--queue-depth", options.queue_depth, "Use a closed loop on each export")
      ->check(CLI::Range(1, 256))
      ->excludes(iops_option);
  command.add_option("--write-fraction", options.write_fraction, "Share of writes")
      ->check(make_range_validator(0, 1))
      ->capture_default_str();
}

// Returns the option --write-log.
CLI::Option* add_disk_options(CLI::App& command, bench::ExternalLoadOptions& options) {
  command
      .add_option("--uri", options.uris,
                  "NBD URIs or vhost-user://PATH of distinct exports, the busiest first")
      ->required();
  command.add_option_function<std::string>(
      "--request-size",
      [&options](const std::string& text) {
        const uint64_t size_bytes = get_option_value("--request-size", parse_size(text));
        if (size_bytes == 0 || size_bytes % bench::kSectorBytes != 0 || size_bytes > 32 << 20) {
          throw CLI::ValidationError("--request-size",
                                     text + " is not a positive multiple of 512 B up to 32 MiB");
        }
        options.request_bytes = size_bytes;
      },
      "Size of each request (default: 8KiB)");
  add_size_option(command, "--size", options.maximum_size_bytes,
                  "Use only this much of each export");
  command.add_option("--threads", options.thread_count, "Threads of the load generator")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  return command
      .add_option("--write-log", options.write_log_directory,
                  "The directory that records the acknowledged writes across runs")
      ->check(CLI::ExistingDirectory);
}

void add_load_command(CLI::App& parent, CommandContext& context,
                      const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& command = context.add_command(
      parent, "load", "Overwrite existing NBD exports with the same verified load",
      [&context, arguments] {
        return run_benchmark(context, *arguments, "load", [&](bench::Report& report) {
          bench::run_external_load(report, arguments->load);
        });
      });
  bench::ExternalLoadOptions& options = arguments->load;
  CLI::Option* write_log_option = add_disk_options(command, options);
  command.add_flag("--overwrite")
      ->description("Confirm that the exports' contents may be destroyed")
      ->disable_flag_override()
      ->required();
  add_timing_options(command, options);
  add_traffic_options(command, options);
  command
      .add_option("--database-disks", options.database_count,
                  "Send the database scenario's traffic to this many of the last exports instead")
      ->excludes(write_log_option);
  command.add_option("--seed", options.seed, "Seed of arrivals and offsets")->capture_default_str();
  add_plot_option(command, *arguments);
}

void add_verify_command(CLI::App& parent, CommandContext& context,
                        const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& command = context.add_command(
      parent, "verify", "Verify exports against the --write-log of earlier loads",
      [&context, arguments] {
        return run_benchmark(context, *arguments, "verify", [&](bench::Report& report) {
          bench::run_external_verification(report, arguments->load);
        });
      });
  bench::ExternalLoadOptions& options = arguments->load;
  add_disk_options(command, options)->required();
  command
      .add_option_function<std::pair<double, double>>(
          "--snapshot-interval",
          [&options](const std::pair<double, double>& unix_seconds) {
            options.snapshot_interval.emplace(bench::from_seconds(unix_seconds.first),
                                              bench::from_seconds(unix_seconds.second));
          },
          "The exports are snapshots that were requested and acknowledged at these Unix times")
      ->check(make_range_validator(0, 9e9));
}

}  // namespace

void add_bench_commands(CLI::App& group, CommandContext& context) {
  const auto arguments = std::make_shared<BenchArguments>();
  for (const bench::Scenario& scenario : bench::kScenarios) {
    add_scenario_command(group, context, arguments, scenario);
  }
  add_load_command(group, context, arguments);
  add_verify_command(group, context, arguments);
}

}  // namespace steadydisk
