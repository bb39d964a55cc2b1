#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "bench/report/statistics.h"

namespace steadydisk::bench {

enum class Bound : uint8_t { kAtMost, kBelow, kAtLeast };

// Names are snake_case and end in their unit.
struct Measurement {
  std::string name;
  double value = kNotMeasured;
};

struct Target {
  std::string name;
  double value = kNotMeasured;
  Bound bound = Bound::kAtMost;
  double limit = 0;

  bool is_met() const;
};

struct Event {
  Instant time;
  std::string label;
};

struct Report {
  std::string scenario;
  Instant start_time = get_time();
  std::chrono::system_clock::time_point start_wall_time = std::chrono::system_clock::now();
  nlohmann::ordered_json setup = nlohmann::ordered_json::object();
  std::vector<PhaseSummary> phases;
  std::vector<Measurement> measurements;
  std::vector<Target> targets;
  // The limits are defined for the full scale. Below it, targets are shown without a verdict.
  bool is_full_scale = true;
  Correctness correctness;
  std::vector<Event> events;
  std::vector<TimelinePoint> timeline;
  nlohmann::ordered_json details = nlohmann::ordered_json::object();  // Only in the JSON output.

  // A missed target is not a failure.
  bool is_correct() const { return correctness.failures.empty(); }
  // Such a run describes the machine, and counts neither for nor against a target.
  bool has_stolen_time() const;
  // Nothing is measured in the result if there is no such phase.
  PhaseSummary get_phase(std::string_view name) const;
  void add_measurement(std::string name, double value);
  void add_target(std::string name, double value, Bound bound, double limit);
  double get_elapsed_seconds(Instant time) const { return to_seconds(time - start_time); }
};

std::string format_table(const Report& report);
// A figure that was not measured is null.
std::string format_json(const Report& report);
// A self-contained SVG image of latency over time, with the events marked.
std::string format_plot(const Report& report);

}  // namespace steadydisk::bench
