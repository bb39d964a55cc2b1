#include "sim/jittery_fleet.h"

#include <fmt/format.h>

#include "base/rare_path.h"

namespace steadydisk::sim {
namespace {

constexpr size_t kRackCount = 10;
constexpr size_t kNodesPerGateway = 10;
constexpr size_t kNodesPerStarvedHost = 100;
constexpr size_t kGroupsPerVolume = 8;  // There is one volume for each node.
constexpr int kRequestsPerNodeSecond = 25;
constexpr uint32_t kRequestBytes = 8 << 10;
constexpr LatencyModel kOneWayLatency{1500us, 10ms, 0.3, 40ms};
// Each iteration of a starved host's event loop starts up to this much late.
constexpr Duration kMaxStarvedWakeDelay = 500ms;
constexpr Duration kStarvationPeriod = 3s;  // Of a host that is not always starved.
constexpr Duration kWarmUpDuration = 5s;
constexpr Duration kStatusInterval = 250ms;

std::map<std::string_view, uint64_t> read_rare_path_counts() {
  return {get_rare_path_counters().begin(), get_rare_path_counters().end()};
}

void print_measurement(std::string_view name, Duration duration,
                       const JitteryFleet::Measurement& measurement) {
  fmt::print(
      "{}: seconds={} takeovers={} degraded_groups={} unavailable_groups={} installs={} "
      "connects={} failed_requests={}\n",
      name, duration / 1s, measurement.takeover_count, measurement.degraded_group_count,
      measurement.unavailable_group_count, measurement.install_count, measurement.connect_count,
      measurement.failed_request_count);
  for (const auto& [kind, latencies] :
       {std::pair("writes", &measurement.writes), std::pair("reads", &measurement.reads)}) {
    fmt::print("  {}: p50_ms={} p99_ms={} p99.9_ms={} max_ms={}\n", kind,
               latencies->get_quantile(0.5) / 1ms, latencies->get_quantile(0.99) / 1ms,
               latencies->get_quantile(0.999) / 1ms, latencies->get_quantile(1) / 1ms);
  }
  for (const auto& [path, count] : measurement.rare_path_counts) {
    fmt::print("{:>12} {}\n", count, path);
  }
}

}  // namespace

JitteryFleet::JitteryFleet(uint64_t seed, size_t node_count, spdlog::level::level_enum log_level)
    : world_(seed),
      log_(world_, log_level),
      scenario_{.node_count = node_count,
                .gateway_count = node_count / kNodesPerGateway,
                .device_size = 256 << 20,
                .log_cache_bytes = NodeOptions().log_cache_bytes,
                .scrub_interval = 24h,
                .disk_latency = {100us, 400us},
                .rack_count = kRackCount,
                .rebalance_delay = ManagerOptions().rebalance_delay,
                .rack_timeout = 5s,
                .features = {Feature::kRacks}},
      data_(Buffer::allocate_zeroed(kRequestBytes)) {
  log_.set_cluster(&cluster_);
  std::fill_n(data_.data(), data_.size(), std::byte{1});
  world_.run_for(3s);
  create_volumes();
  world_.get_network().get_options().latency = kOneWayLatency;
  starve_hosts();
  run_load(kWarmUpDuration);
}

// The hosts that are always starved are in different racks, none of which is the first.
void JitteryFleet::starve_hosts() {
  const auto& nodes = cluster_.get_nodes();
  for (const auto& node : nodes) {
    node->get_process().set_max_wake_delay(0ns);
  }
  for (size_t index = 0; index * kNodesPerStarvedHost < nodes.size(); ++index) {
    const size_t permanent_index = index * kNodesPerStarvedHost + 1 + index % (kRackCount - 1);
    const size_t temporary_index = world_.get_random("starvation").draw_below(nodes.size());
    for (const size_t node_index : {permanent_index % nodes.size(), temporary_index}) {
      nodes[node_index]->get_process().set_max_wake_delay(kMaxStarvedWakeDelay);
    }
  }
  world_.schedule_event(kStarvationPeriod, [this] { starve_hosts(); });
}

void JitteryFleet::create_volumes() {
  for (size_t index = 0; index < scenario_.node_count; ++index) {
    const std::string name = fmt::format("v{}", index);
    GatewayHost& gateway = *cluster_.get_gateways()[index % scenario_.gateway_count];
    proto::AdminRequest request;
    request.mutable_create_volumes()->add_names(name);
    request.mutable_create_volumes()->set_size_bytes(kGroupsPerVolume * kExtentSize);
    cluster_.execute_admin_request(request).value();
    request.mutable_attach_volumes()->add_names(name);
    request.mutable_attach_volumes()->set_gateway(gateway.get_name());
    cluster_.execute_admin_request(request).value();
    volumes_.push_back(gateway.get_gateway()->open_volume(name).value());
  }
}

void JitteryFleet::lose_rack() {
  for (size_t index = 0; index < scenario_.node_count; index += kRackCount) {
    cluster_.get_nodes()[index]->crash(CrashKind::kPowerLoss);
  }
}

JitteryFleet::Measurement JitteryFleet::run_load(Duration duration) {
  const auto measurement = std::make_shared<Measurement>();
  const auto initial_counts = read_rare_path_counts();
  const uint64_t initial_connect_count = world_.get_network().get_connect_count();
  const Duration mean_interval =
      Duration(1s) / (kRequestsPerNodeSecond * static_cast<int64_t>(scenario_.node_count));
  Duration status_time = world_.get_elapsed_time();
  for (const Duration end_time = status_time + duration; world_.get_elapsed_time() < end_time;) {
    if (world_.get_elapsed_time() >= status_time) {
      status_time += kStatusInterval;
      sample_status(measurement);
    }
    start_request(measurement);
    world_.run_for(world_.get_random("jittery_fleet").draw_duration(0ns, 2 * mean_interval));
  }
  world_.run_until([&] { return pending_count_ == 0; });
  measurement->failed_request_count += pending_count_;
  measurement->connect_count = world_.get_network().get_connect_count() - initial_connect_count;
  for (const auto& [name, count] : read_rare_path_counts()) {
    if (count > initial_counts.at(name)) {
      measurement->rare_path_counts[name] = count - initial_counts.at(name);
    }
  }
  auto counts = measurement->rare_path_counts;
  measurement->takeover_count = counts["replication.takeover_won"];
  measurement->install_count = counts["replication.state_installed"];
  return *measurement;
}

void JitteryFleet::start_request(const std::shared_ptr<Measurement>& measurement) {
  Random& random = world_.get_random("jittery_fleet");
  Volume& volume = *volumes_[random.draw_below(volumes_.size())];
  const uint64_t extent_offset = random.draw_below(kGroupsPerVolume) * kExtentSize;
  const uint64_t offset = extent_offset + random.draw_below(8) * kRequestBytes;
  const bool is_write = random.draw_chance(0.5);
  const auto on_done = [=, this, start_time = world_.get_elapsed_time()](const auto& result) {
    --pending_count_;
    measurement->failed_request_count += result ? 0 : 1;
    (is_write ? measurement->writes : measurement->reads)
        .record(world_.get_elapsed_time() - start_time);
  };
  ++pending_count_;
  if (is_write) {
    volume.write(offset, data_, on_done);
  } else {
    volume.read(offset, kRequestBytes, on_done);
  }
}

void JitteryFleet::sample_status(const std::shared_ptr<Measurement>& measurement) {
  proto::AdminRequest request;
  request.mutable_get_status();
  cluster_.send_admin_request(request, [measurement](const Result<proto::AdminReply>& reply) {
    if (!reply) {
      ++measurement->failed_request_count;
      return;
    }
    const proto::ClusterStatus& status = reply->status();
    measurement->degraded_group_count =
        std::max(measurement->degraded_group_count, status.degraded_group_count());
    measurement->unavailable_group_count =
        std::max(measurement->unavailable_group_count, status.unavailable_group_count());
  });
}

void print_fleet_report(uint64_t seed, size_t node_count, spdlog::level::level_enum log_level) {
  constexpr Duration kPhaseDuration = 15s;
  JitteryFleet fleet(seed, node_count, log_level);
  print_measurement("no fault", kPhaseDuration, fleet.run_load(kPhaseDuration));
  fleet.lose_rack();
  print_measurement("lost rack", kPhaseDuration, fleet.run_load(kPhaseDuration));
  fmt::print("violation: {}\n", fleet.get_violation().value_or("none"));
}

}  // namespace steadydisk::sim
