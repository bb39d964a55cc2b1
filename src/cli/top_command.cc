#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <thread>

#include "base/time.h"
#include "cli/command.h"
#include "cli/output.h"
#include "control/request_counters.h"

namespace steadydisk {
namespace {

using Latencies = google::protobuf::RepeatedPtrField<proto::LatencySummary>;

struct TopArguments {
  int interval_seconds = 2;
  uint32_t frame_count = 0;
  size_t row_count = 10;
  std::vector<std::string> volume_names;
};

// The requests of one stage between two reports of a daemon.
class LatencyInterval {
 public:
  LatencyInterval(const Latencies& earlier, const Latencies& later, const std::string& stage) {
    const auto first = std::ranges::find(earlier, stage, &proto::LatencySummary::stage);
    const auto last = std::ranges::find(later, stage, &proto::LatencySummary::stage);
    // A lower count means that the daemon has restarted.
    if (first != earlier.end() && last != later.end() && first->count() <= last->count()) {
      add_summary(*last, 1);
      add_summary(*first, -1);
    }
  }

  int64_t get_rate(double seconds) const {
    return std::llround(static_cast<double>(count_) / seconds);
  }
  int64_t get_mean_us() const { return count_ > 0 ? sum_us_ / count_ : 0; }
  uint64_t get_p99_us() const {
    int64_t count = 0;
    const auto bucket = std::ranges::find_if(counts_by_bound_, [&](const auto& entry) {
      return (count += entry.second) * 100 >= count_ * 99;
    });
    return count_ > 0 && bucket != counts_by_bound_.end() ? bucket->first : 0;
  }

 private:
  void add_summary(const proto::LatencySummary& summary, int64_t sign) {
    count_ += sign * static_cast<int64_t>(summary.count());
    sum_us_ += sign * static_cast<int64_t>(summary.sum_us());
    for (int index = 0;
         index < std::min(summary.bucket_bounds_us_size(), summary.bucket_counts_size()); ++index) {
      counts_by_bound_[summary.bucket_bounds_us(index)] +=
          sign * static_cast<int64_t>(summary.bucket_counts(index));
    }
  }

  int64_t count_ = 0;
  int64_t sum_us_ = 0;
  std::map<uint64_t, int64_t> counts_by_bound_;
};

// Returns a function from a daemon and a stage to its interval since `earlier_daemons`.
template <typename Info>
auto index_intervals(const google::protobuf::RepeatedPtrField<Info>& earlier_daemons) {
  std::map<std::string, const Info*> daemons;
  for (const Info& daemon : earlier_daemons) {
    daemons[daemon.name()] = &daemon;
  }
  return [daemons](const Info& daemon, const std::string& stage) {
    const auto earlier = daemons.find(daemon.name());
    const Info& base = earlier != daemons.end() ? *earlier->second : daemon;
    return LatencyInterval(base.statistics().latencies(), daemon.statistics().latencies(), stage);
  };
}

Json keep_highest(std::vector<Json> rows, const char* key, size_t row_count) {
  std::ranges::stable_sort(rows, std::greater(),
                           [&](const Json& row) { return row[key].get<int64_t>(); });
  rows.resize(std::min(rows.size(), row_count));
  return rows;
}

Json make_cluster_frame(const proto::ClusterStatus& earlier, const proto::ClusterStatus& status,
                        double seconds, size_t row_count) {
  std::vector<Json> gateways;
  std::vector<Json> volumes;
  const auto get_gateway_interval = index_intervals(earlier.gateways());
  for (const proto::GatewayInfo& gateway : status.gateways()) {
    const LatencyInterval reads = get_gateway_interval(gateway, "read");
    const LatencyInterval writes = get_gateway_interval(gateway, "write");
    gateways.push_back({{"gateway", gateway.name()},
                        {"state", gateway.state()},
                        {"read_iops", reads.get_rate(seconds)},
                        {"read_mean_us", reads.get_mean_us()},
                        {"read_p99_us", reads.get_p99_us()},
                        {"write_iops", writes.get_rate(seconds)},
                        {"write_mean_us", writes.get_mean_us()},
                        {"write_p99_us", writes.get_p99_us()}});
    if (gateway.state() != "up") {
      continue;
    }
    for (const proto::VolumeActivity& volume : gateway.statistics().volume_activities()) {
      volumes.push_back({{"volume", volume.name()},
                         {"gateway", gateway.name()},
                         {"read_iops", volume.read_count()},
                         {"read_kib_per_second", volume.read_bytes() >> 10},
                         {"read_mean_us", volume.read_mean_us()},
                         {"write_iops", volume.write_count()},
                         {"write_kib_per_second", volume.written_bytes() >> 10},
                         {"write_mean_us", volume.write_mean_us()},
                         {"max_us", std::max(volume.read_max_us(), volume.write_max_us())}});
    }
  }
  std::vector<Json> nodes;
  const auto get_node_interval = index_intervals(earlier.nodes());
  for (const proto::NodeInfo& node : status.nodes()) {
    const LatencyInterval commits = get_node_interval(node, "commit");
    const LatencyInterval device = get_node_interval(node, "device");
    nodes.push_back({{"node", node.name()},
                     {"state", node.state() == "up" && node.is_slow() ? "slow" : node.state()},
                     {"commit_iops", commits.get_rate(seconds)},
                     {"commit_mean_us", commits.get_mean_us()},
                     {"device_iops", device.get_rate(seconds)},
                     {"device_mean_us", device.get_mean_us()}});
  }
  return {{"health", status.health()},
          {"gateways", keep_highest(gateways, "write_p99_us", row_count)},
          {"volumes", keep_highest(volumes, "max_us", row_count)},
          {"nodes", keep_highest(nodes, "device_mean_us", row_count)}};
}

void add_rates(Json& row, const std::string& operation, const proto::RequestCounters& earlier,
               const proto::RequestCounters& later, double seconds) {
  // A new leader counts from zero.
  const bool is_reset = later.request_count() < earlier.request_count() ||
                        later.transferred_bytes() < earlier.transferred_bytes() ||
                        later.latency_sum_us() < earlier.latency_sum_us() ||
                        later.late_count() < earlier.late_count();
  const proto::RequestCounters& base =
      is_reset ? proto::RequestCounters::default_instance() : earlier;
  const RequestCounters increase{later.request_count() - base.request_count(),
                                 later.transferred_bytes() - base.transferred_bytes(),
                                 later.latency_sum_us() - base.latency_sum_us(),
                                 later.late_count() - base.late_count()};
  row[operation + "_iops"] = std::llround(static_cast<double>(increase.request_count) / seconds);
  row[operation + "_kib_per_second"] =
      std::llround(static_cast<double>(increase.transferred_bytes) / 1024 / seconds);
  row[operation + "_mean_us"] = increase.get_mean_us();
  row["late_" + operation + "s"] = increase.late_count;
}

using VolumeReadings = std::vector<proto::VolumeCounters>;

Json make_volume_frame(const VolumeReadings& earlier, const VolumeReadings& later, double seconds) {
  Json rows = Json::array();
  for (size_t index = 0; index < later.size(); ++index) {
    const proto::VolumeCounters& first = earlier[index];
    const proto::VolumeCounters& last = later[index];
    // The counters rise by whole seconds.
    const double age_increase = (static_cast<double>(last.age_us()) - first.age_us()) / 1e6;
    const double counted_seconds = std::max(1.0, std::round(seconds - age_increase));
    Json row = {{"volume", last.name()}, {"gateway", last.gateway()}};
    add_rates(row, "read", first.reads(), last.reads(), counted_seconds);
    add_rates(row, "write", first.writes(), last.writes(), counted_seconds);
    rows.push_back(std::move(row));
  }
  return {{"volumes", std::move(rows)}};
}

Result<VolumeReadings> fetch_volume_counters(const CommandContext& context,
                                             const std::vector<std::string>& names) {
  VolumeReadings readings;
  for (const std::string& name : names) {
    proto::AdminRequest request;
    request.mutable_list_volume_counters()->set_volume(name);
    const Result<proto::AdminReply> reply = context.send_request(std::move(request));
    if (!reply) {
      return tl::unexpected(reply.error());
    }
    readings.push_back(reply->volume_counters().at(0));
  }
  return readings;
}

std::string format_rows(const Json& objects) {
  std::vector<TableRow> rows(objects.size() + 1);
  for (size_t index = 0; index < objects.size(); ++index) {
    for (const auto& item : objects[index].items()) {
      if (index == 0) {
        rows[0].push_back(absl::AsciiStrToUpper(item.key()));
      }
      rows[index + 1].push_back(item.value().is_string() ? item.value().get<std::string>()
                                                         : item.value().dump());
    }
  }
  return objects.empty() ? "" : "\n" + format_table(rows);
}

void print_frame(const CommandContext& context, const Json& frame) {
  const char* const clear_screen = isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "";
  if (context.is_json) {
    fmt::print("{}\n", frame.dump());
  } else if (!frame.contains("health")) {
    fmt::print("{}{}", clear_screen, format_rows(frame["volumes"]));
  } else {
    fmt::print("{}Health: {}\n{}{}{}\n", clear_screen, frame["health"].get<std::string>(),
               format_rows(frame["gateways"]), format_rows(frame["volumes"]),
               format_rows(frame["nodes"]));
  }
  std::fflush(stdout);
}

template <typename Fetch, typename MakeFrame>
Result<> print_frames(const CommandContext& context, const TopArguments& arguments,
                      Fetch fetch_reading, MakeFrame make_frame) {
  auto earlier = fetch_reading();
  Instant earlier_time = std::chrono::steady_clock::now();
  for (uint32_t count = 0; earlier && (arguments.frame_count == 0 || count < arguments.frame_count);
       ++count) {
    std::this_thread::sleep_for(1s * arguments.interval_seconds);
    auto later = fetch_reading();
    const Instant now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> interval = now - std::exchange(earlier_time, now);
    if (later) {
      print_frame(context, make_frame(*earlier, *later, interval.count()));
    }
    earlier = std::move(later);
  }
  return earlier.map([](const auto&) {});
}

Result<> run_top(const CommandContext& context, const TopArguments& arguments) {
  if (!arguments.volume_names.empty()) {
    return print_frames(
        context, arguments, [&] { return fetch_volume_counters(context, arguments.volume_names); },
        make_volume_frame);
  }
  return print_frames(
      context, arguments, [&] { return context.fetch_status(); },
      [&](const auto& earlier, const auto& later, double seconds) {
        return make_cluster_frame(earlier, later, seconds, arguments.row_count);
      });
}

}  // namespace

void add_top_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command =
      context.add_command(app, "top", "Show live latency by gateway, volume and node",
                          [&context, arguments] { return run_top(context, *arguments); });
  command.add_option("--interval", arguments->interval_seconds, "Seconds between frames")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
  command.add_option("--frames", arguments->frame_count, "Exit after this many; default: never");
  command.add_option("--volume", arguments->volume_names, "Show only these volumes")
      ->check(make_name_validator());
  command.add_option("--rows", arguments->row_count, "Of each table, the slowest first")
      ->capture_default_str();
}

}  // namespace steadydisk
