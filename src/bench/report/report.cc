#include "bench/report/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace steadydisk::bench {
namespace {

using Json = nlohmann::ordered_json;

std::string_view get_symbol(Bound bound) {
  return bound == Bound::kAtMost ? "<=" : bound == Bound::kBelow ? "<" : ">=";
}

std::string format_number(double value) {
  if (!std::isfinite(value)) {
    return "-";
  }
  const bool is_integral = std::abs(value) >= 1000 || value == std::round(value);
  return fmt::format("{:.{}f}", value, is_integral ? 0 : std::abs(value) >= 10 ? 1 : 3);
}

std::string format_latency_rows(const PhaseSummary& phase) {
  std::string text;
  for (const auto& [label, latencies] : {std::pair{"write", phase.writes},
                                         {"read", phase.reads},
                                         {"commit", phase.commits},
                                         {"send lag", phase.send_lag}}) {
    if (latencies.count > 0) {
      text += fmt::format("{:<26}{:<9}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}\n",
                          text.empty() ? phase.name : "", label, latencies.count,
                          format_number(latencies.p50), format_number(latencies.p99),
                          format_number(latencies.p999), format_number(latencies.p9999),
                          format_number(latencies.maximum));
    }
  }
  return text;
}

std::string format_phases(const std::vector<PhaseSummary>& phases) {
  std::string text = fmt::format("\n{:<35}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}\n", "Latency, ms",
                                 "count", "p50", "p99", "p99.9", "p99.99", "max");
  for (const PhaseSummary& phase : phases) {
    text += format_latency_rows(phase);
  }
  constexpr std::string_view kTailRow = "{:<26}{:>18}{:>15}{:>22}{:>21}\n";
  text += "\n" + fmt::format(kTailRow, "Write tail", "late per million", "late disk-s %",
                             "worst second: p99 ms", "worst disk: p99 ms");
  for (const PhaseSummary& phase : phases) {
    if (phase.writes.count > 0) {
      text += fmt::format(kTailRow, phase.name, format_number(phase.late_writes_per_million),
                          format_number(phase.late_disk_seconds_percent),
                          format_number(phase.worst_second_write_p99),
                          fmt::format("disk-{}: {}", phase.worst_disk_index,
                                      format_number(phase.worst_disk_writes.p99)));
    }
  }
  constexpr std::string_view kRow = "{:<26}{:>8}{:>9}{:>21}{:>20}{:>14}\n";
  text += "\n" + fmt::format(kRow, "Phase", "seconds", "IOPS", "device/client bytes",
                             "cores busy/stolen", "segments/I/O");
  for (const PhaseSummary& phase : phases) {
    text += fmt::format(kRow, phase.name, fmt::format("{:.1f}", phase.interval.get_seconds()),
                        format_number(std::round(phase.iops)),
                        format_number(phase.device_bytes_per_client_byte),
                        std::isnan(phase.busy_cores)
                            ? "-"
                            : fmt::format("{:.1f}/{:.2f}", phase.busy_cores, phase.stolen_cores),
                        format_number(phase.tcp_segments_per_request));
  }
  return text;
}

std::string format_late_writes(const std::vector<PhaseSummary>& phases) {
  std::string text;
  for (const PhaseSummary& phase : phases) {
    std::string causes;
    for (const auto& [cause, count] : phase.late_write_counts) {
      causes += fmt::format("{}{} {}", causes.empty() ? "" : ", ", cause, count);
    }
    text += causes.empty() ? "" : fmt::format("  {:<24}{}\n", phase.name, causes);
  }
  return text.empty() ? "" : "\nWrites above 10 ms inside the gateways, by cause\n" + text;
}

std::string_view get_verdict(const Report& report, const Target& target) {
  if (!report.is_full_scale) {
    return "at full scale";
  }
  if (std::isnan(target.value) || std::isnan(target.limit)) {
    return "NOT MEASURED";
  }
  return target.is_met() ? "met" : "MISSED";
}

std::string format_stolen_time_warning(const std::vector<PhaseSummary>& phases) {
  std::vector<std::string_view> names;
  for (const PhaseSummary& phase : phases) {
    if (phase.has_stolen_time()) {
      names.emplace_back(phase.name);
    }
  }
  return names.empty() ? ""
                       : fmt::format(
                             "\nSTOLEN TIME: the hypervisor withheld over {} cores in: {}.\n"
                             "This run describes the machine. Do not count it either way.\n",
                             kMaxStolenCores, fmt::join(names, ", "));
}

Json encode_stages(const std::vector<StageSummary>& stages) {
  Json json = Json::object();
  for (const StageSummary& stage : stages) {
    json[stage.stage] = {{"count", stage.count},
                         {"p50_ms", stage.p50},
                         {"p99_ms", stage.p99},
                         {"p999_ms", stage.p999}};
  }
  return json;
}

Json encode_distribution(const Distribution& latencies) {
  return {{"count", latencies.count},   {"mean_ms", latencies.mean}, {"p50_ms", latencies.p50},
          {"p99_ms", latencies.p99},    {"p999_ms", latencies.p999}, {"p9999_ms", latencies.p9999},
          {"max_ms", latencies.maximum}};
}

Json encode_phase(const Report& report, const PhaseSummary& phase) {
  return {{"start_seconds", report.get_elapsed_seconds(phase.interval.start)},
          {"duration_seconds", phase.interval.get_seconds()},
          {"iops", phase.iops},
          {"written_bytes", phase.written_bytes},
          {"read_bytes", phase.read_bytes},
          {"write", encode_distribution(phase.writes)},
          {"read", encode_distribution(phase.reads)},
          {"commit", encode_distribution(phase.commits)},
          {"send_lag", encode_distribution(phase.send_lag)},
          {"worst_disk_index", phase.worst_disk_index},
          {"worst_disk_write", encode_distribution(phase.worst_disk_writes)},
          {"late_disk_seconds_percent", phase.late_disk_seconds_percent},
          {"late_write_count", phase.late_write_count},
          {"late_writes_per_million", phase.late_writes_per_million},
          {"late_reads_per_million", phase.late_reads_per_million},
          {"worst_second_write_p99_ms", phase.worst_second_write_p99},
          {"device_bytes_per_client_byte", phase.device_bytes_per_client_byte},
          {"busy_cores", phase.busy_cores},
          {"stolen_cores", phase.stolen_cores},
          {"tcp_segments_per_request", phase.tcp_segments_per_request},
          {"gateway_stages", encode_stages(phase.stages)},
          {"late_write_counts", phase.late_write_counts}};
}

}  // namespace

bool Target::is_met() const {
  return bound == Bound::kAtMost  ? value <= limit
         : bound == Bound::kBelow ? value < limit
                                  : value >= limit;
}

bool Report::has_stolen_time() const {
  return std::ranges::any_of(phases, &PhaseSummary::has_stolen_time);
}

PhaseSummary Report::get_phase(std::string_view name) const {
  const auto phase = std::ranges::find(phases, name, &PhaseSummary::name);
  return phase == phases.end() ? PhaseSummary{.iops = kNotMeasured} : *phase;
}

void Report::add_measurement(std::string name, double value) {
  measurements.push_back({std::move(name), value});
}

void Report::add_target(std::string name, double value, Bound bound, double limit) {
  targets.push_back({std::move(name), value, bound, limit});
}

std::string format_table(const Report& report) {
  std::string text = fmt::format("Scenario {}\n", report.scenario);
  for (const auto& [name, value] : report.setup.items()) {
    text += fmt::format("  {:<24}{}\n", name,
                        value.is_string() ? value.get<std::string>() : value.dump());
  }
  text += report.phases.empty() ? "" : format_phases(report.phases);
  text += format_late_writes(report.phases);
  text += report.measurements.empty() ? "" : "\nMeasurements\n";
  for (const Measurement& measurement : report.measurements) {
    text += fmt::format("  {:<52}{:>10}\n", measurement.name, format_number(measurement.value));
  }
  text += report.targets.empty() ? "" : "\nTargets\n";
  for (const Target& target : report.targets) {
    text += fmt::format("  {:<52}{:>10}  {:<2} {:<8} {}\n", target.name,
                        format_number(target.value), get_symbol(target.bound),
                        fmt::format("{:g}", target.limit), get_verdict(report, target));
  }
  text += format_stolen_time_warning(report.phases);
  const Correctness& correctness = report.correctness;
  text += fmt::format(
      "\n{}: verified {} MiB ({} MiB in snapshots), {} wrong reads, {} I/O errors, {} unfinished "
      "requests\n",
      report.is_correct() ? "Correct" : "FAILED", correctness.verified_bytes >> 20,
      correctness.verified_snapshot_bytes >> 20, correctness.wrong_read_count,
      correctness.io_error_count, correctness.unfinished_request_count);
  for (const std::string& failure : correctness.failures) {
    text += fmt::format("  {}\n", failure);
  }
  return text;
}

std::string format_json(const Report& report) {
  const Correctness& correctness = report.correctness;
  Json json = {{"scenario", report.scenario},
               {"start_unix_seconds", to_seconds(report.start_wall_time.time_since_epoch())},
               {"setup", report.setup},
               {"is_correct", report.is_correct()},
               {"is_full_scale", report.is_full_scale},
               {"has_stolen_time", report.has_stolen_time()},
               {"correctness",
                {{"verified_bytes", correctness.verified_bytes},
                 {"verified_snapshot_bytes", correctness.verified_snapshot_bytes},
                 {"wrong_read_count", correctness.wrong_read_count},
                 {"io_error_count", correctness.io_error_count},
                 {"unfinished_request_count", correctness.unfinished_request_count},
                 {"failures", correctness.failures}}},
               {"phases", Json::object()},
               {"measurements", Json::object()},
               {"targets", Json::object()},
               {"events", Json::array()},
               {"details", report.details},
               {"timeline", Json::array()}};
  for (const PhaseSummary& phase : report.phases) {
    json["phases"][phase.name] = encode_phase(report, phase);
  }
  for (const Measurement& measurement : report.measurements) {
    json["measurements"][measurement.name] = measurement.value;
  }
  for (const Target& target : report.targets) {
    json["targets"][target.name] = {{"value", target.value},
                                    {"bound", get_symbol(target.bound)},
                                    {"limit", target.limit},
                                    {"is_met", target.is_met()}};
  }
  for (const Event& event : report.events) {
    json["events"].push_back(
        {{"seconds", report.get_elapsed_seconds(event.time)}, {"label", event.label}});
  }
  for (const TimelinePoint& point : report.timeline) {
    json["timeline"].push_back({{"seconds", report.get_elapsed_seconds(point.time)},
                                {"write", encode_distribution(point.writes)},
                                {"read", encode_distribution(point.reads)}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace steadydisk::bench
