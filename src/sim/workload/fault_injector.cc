#include "sim/workload/fault_injector.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

// The messages of takeovers, restarts, state transfers and rebuilds. The receiver of a
// FetchRequest is a rebuild's source, and that of a FetchReply its target.
MessageType draw_trigger(Random& random, const Scenario& scenario) {
  // These strike a backup, the spare or the primary while they secure or recover a write.
  if (scenario.has_feature(Feature::kStallingDisks) && random.draw_chance(0.5)) {
    return draw_one_of(random, {get_message_type<HedgeRequest>(), get_message_type<SpareAppend>(),
                                get_message_type<HedgeReply>(), get_message_type<SealReply>(),
                                get_message_type<SpareOffer>(), get_message_type<PartialEntry>()});
  }
  return draw_one_of(random, {get_message_type<PreVoteReply>(), get_message_type<RestartReply>(),
                              get_message_type<FillReply>(), get_message_type<VoteRequest>(),
                              get_message_type<VoteReply>(), get_message_type<InstallRequest>(),
                              get_message_type<FetchRequest>(), get_message_type<FetchReply>(),
                              get_message_type<AppendRequest>(), get_message_type<CommitReply>()});
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload, DamageInjector& damage,
                             const Round& round)
    : cluster_(cluster),
      workload_(workload),
      damage_(damage),
      round_(round),
      random_(cluster.get_world().get_random("fault_injector")),
      network_(cluster.get_world().get_network()) {
  cluster.set_message_observer(
      [this](Host& receiver, MessageType type) { observe_message(receiver, type); });
  if (!round.faults.empty()) {
    schedule_fault();
  }
  if (!round.faults.empty() && cluster.get_scenario().gateway_loop_count > 0) {
    schedule_loop_stall();
  }
  if (round.damage != Damage::kNone) {
    schedule_damage();
  }
  if (cluster.get_scenario().has_feature(Feature::kStallingDisks)) {
    schedule_stall();
  }
  if (cluster.get_scenario().has_feature(Feature::kPartialFailures)) {
    schedule_idle_period();
  }
  if (cluster.get_scenario().has_feature(Feature::kRacks) &&
      std::ranges::count(round.faults, Fault::kKill) > 0) {
    schedule_rack_outage();
  }
}

FaultInjector::~FaultInjector() {
  spdlog::info("faults end");
  cluster_.set_message_observer(nullptr);
  damage_.stop_damage();
  for (auto& [id, undo] : undo_actions_) {
    undo();
  }
  for (Host* host : cluster_.get_hosts()) {
    damage_.start_host(*host);
  }
}

void FaultInjector::schedule_fault() {
  schedule_event(random_.draw_duration(0ns, 2 * round_.mean_fault_interval), [this] {
    const Fault fault = draw_element(random_, round_.faults);
    if (random_.draw_chance(round_.trigger_probability)) {
      triggers_.emplace(draw_trigger(random_, cluster_.get_scenario()), fault);
    } else {
      schedule_event(start_burst(5ms), [this, fault] { inject_fault(fault, draw_host()); });
    }
    schedule_fault();
  });
}

void FaultInjector::schedule_damage() {
  schedule_event(random_.draw_duration(0ns, round_.duration * 2 / 3), [this] {
    if (round_.damage == Damage::kSitePowerLoss && random_.draw_chance(0.8)) {
      await_exposed_write(/*remaining_attempt_count=*/30);
    } else {
      schedule_event(start_burst(2ms), [this] {
        if (round_.damage != Damage::kRecentDisk && random_.draw_chance(0.5)) {
          power_off_stalled_nodes();
        }
        damage_.inject_damage();
      });
    }
    schedule_damage();
  });
}

// A power loss at a random time almost never leaves a write in doubt.
void FaultInjector::await_exposed_write(int remaining_attempt_count) {
  stall_disks(20ms);
  workload_.start_burst();
  schedule_event(random_.draw_duration(1ms, 10ms), [=, this] {
    if (remaining_attempt_count == 0 || damage_.is_host_lost() || damage_.has_exposed_write()) {
      damage_.inject_damage();
    } else {
      schedule_event(round_.duration / 100,
                     [=, this] { await_exposed_write(remaining_attempt_count - 1); });
    }
  });
}

void FaultInjector::schedule_stall() {
  schedule_event(random_.draw_duration(0ns, 600ms), [this] {
    stall_disks();
    workload_.start_burst();
    schedule_stall();
  });
}

// One thread of a gateway stops, while the others continue with what it has sent them.
void FaultInjector::schedule_loop_stall() {
  schedule_event(random_.draw_duration(0ns, 400ms), [this] {
    schedule_event(start_burst(1ms), [this] {
      Host& host = *draw_element(random_, cluster_.get_gateways());
      const size_t index = random_.draw_below(host.get_thread_count() + 1);
      const Duration duration =
          random_.draw_duration(0ns, draw_one_of<Duration>(random_, {3ms, 30ms, 30ms, 1500ms}));
      spdlog::info("stall thread {} of {} for {} us", index, host.get_name(), duration / 1us);
      (index == 0 ? host.get_process() : host.get_thread(index - 1).get_loop())
          .stall_thread(duration);
    });
    schedule_loop_stall();
  });
}

void FaultInjector::schedule_rack_outage() {
  schedule_event(random_.draw_duration(0ns, round_.duration / 2), [this] {
    const std::string rack = draw_element(random_, cluster_.get_nodes())->get_rack_label();
    for (const auto& node : cluster_.get_nodes()) {
      if (node->get_rack_label() == rack) {
        crash_host(*node, CrashKind::kPowerLoss);
      }
    }
    schedule_rack_outage();
  });
}

// No primary notices a failed copy while its group is idle.
void FaultInjector::schedule_idle_period() {
  schedule_event(random_.draw_duration(200ms, 1500ms), [this] {
    workload_.stop_load();
    schedule_event(random_.draw_duration(0s, 15s), [this] {
      workload_.start_load();
      workload_.start_burst();
      schedule_idle_period();
    });
  });
}

Duration FaultInjector::start_burst(Duration max_delay) {
  workload_.start_burst();
  if (cluster_.get_scenario().has_feature(Feature::kStallingDisks) && random_.draw_chance(0.7)) {
    stall_disks();
    return draw_log_uniform(random_, 1ms, 30ms);  // Mostly above the hedge delay.
  }
  return draw_log_uniform(random_, 50us, max_delay);
}

void FaultInjector::observe_message(Host& receiver, MessageType type) {
  const auto trigger = triggers_.find(type);
  if (trigger == triggers_.end() || !random_.draw_chance(0.5)) {
    return;
  }
  if (type == get_message_type<FetchRequest>() || type == get_message_type<FetchReply>()) {
    count_rare_path<"sim.fault_during_rebuild">();
  }
  Host& host = random_.draw_chance(0.7) ? receiver : draw_host();
  schedule_event(draw_log_uniform(random_, 5us, 2ms),
                 [this, fault = trigger->second, &host] { inject_fault(fault, host); });
  triggers_.erase(trigger);
}

void FaultInjector::inject_fault(Fault fault, Host& host) {
  spdlog::info("fault {}, host={}", get_fault_name(fault), host.get_name());
  switch (fault) {
    case Fault::kKill:
      return crash_host(host, CrashKind::kKill);
    case Fault::kPowerLoss:
      return crash_host(host, CrashKind::kPowerLoss);
    case Fault::kClusterPowerLoss:
      for (Host* each_host : cluster_.get_hosts()) {
        crash_host(*each_host, CrashKind::kPowerLoss);
      }
      return;
    case Fault::kPause:
      host.get_process().set_paused(host.is_running());
      return schedule_undo(draw_fault_duration(), [&host] {
        spdlog::info("resume {}", host.get_name());
        host.get_process().set_paused(false);
      });
    case Fault::kIsolation:
      return isolate_host(host, /*is_outgoing_blocked=*/true, /*is_incoming_blocked=*/true);
    case Fault::kLinkPartition: {
      const std::string& other_host = draw_host().get_name();
      const Duration duration = draw_fault_duration();
      block_link(host.get_name(), other_host, duration);
      return block_link(other_host, host.get_name(), duration);
    }
    case Fault::kOneWayPartition:
      if (random_.draw_chance(0.5)) {
        const bool is_outgoing = random_.draw_chance(0.5);
        return isolate_host(host, is_outgoing, !is_outgoing);
      }
      return block_link(draw_host().get_name(), host.get_name(), 500ms);
    case Fault::kConnectionReset:
      return network_.reset_connections(host.get_name(),
                                        random_.draw_chance(0.5) ? "" : draw_host().get_name());
    case Fault::kNetworkDelay:
      return delay_network();
    case Fault::kPacketLoss:
      return lose_packets();
    case Fault::kBlackHoles:
      return create_black_holes(host);
    case Fault::kDuplication:
      return duplicate_messages();
    case Fault::kDiskHang:
      return hang_disk(draw_fault_duration());
    case Fault::kHungDevice:
      return hang_disk(random_.draw_duration(2s, 40s));
    case Fault::kBlockedPort:
      return block_port();
    case Fault::kClockJump:
      host.get_process().shift_wall_clock(random_.draw_duration(-24h, 24h));
      return host.get_process().advance_clock(draw_log_uniform(random_, 1ms, 100s));
    case Fault::kManagerOutage:
      for (const auto& manager : cluster_.get_managers()) {
        crash_host(*manager, CrashKind::kKill);
      }
      return;
    case Fault::kEtcdOutage:
      cluster_.get_etcd().set_available(false);
      return schedule_undo(draw_fault_duration(),
                           [this] { cluster_.get_etcd().set_available(true); });
    case Fault::kEtcdErrors:
      return inject_etcd_errors();
    case Fault::kStateFileLoss:
      return lose_state_file();
    case Fault::kGatewayIsolation:
      return cut_off_gateway();
    case Fault::kReadDelay:
      return delay_reads();
    case Fault::kSlowDisk:
      return slow_down_disk();
    case Fault::kTransientDeviceErrors:
      return interrupt_device_operations();
    case Fault::kNodeOutage:
      for (const auto& node : cluster_.get_nodes()) {
        crash_host(*node, CrashKind::kKill);
      }
      return;
    case Fault::kNodeLeave:
      return start_node_leave();
    case Fault::kStalledPowerLoss:
      return lose_power_during_stall();
    case Fault::kCount:
      return;
  }
}

void FaultInjector::crash_host(Host& host, CrashKind kind) {
  if (damage_.may_crash(host)) {
    host.crash(kind);
    schedule_undo(draw_fault_duration(), [this, &host] { damage_.start_host(host); });
  }
}

void FaultInjector::block_link(const std::string& source, const std::string& destination,
                               Duration duration) {
  spdlog::debug("block {} to {} for {} ms", source, destination, duration / 1ms);
  network_.set_link_blocked(source, destination, true);
  schedule_undo(duration, [this, source, destination] {
    network_.set_link_blocked(source, destination, false);
  });
}

void FaultInjector::isolate_host(const Host& host, bool is_outgoing_blocked,
                                 bool is_incoming_blocked) {
  const Duration duration = draw_fault_duration();
  std::vector<std::string> other_hosts = {SimulatedEtcd::kHost, Cluster::kAdminHost};
  for (const Host* other_host : cluster_.get_hosts()) {
    other_hosts.push_back(other_host->get_name());
  }
  for (const std::string& other_host : other_hosts) {
    if (is_outgoing_blocked) {
      block_link(host.get_name(), other_host, duration);
    }
    if (is_incoming_blocked) {
      block_link(other_host, host.get_name(), duration);
    }
  }
}

void FaultInjector::isolate_pair(const Host& first, const Host& second, Duration duration) {
  for (const Host* other_host : cluster_.get_hosts()) {
    if (other_host == &first || other_host == &second) {
      continue;
    }
    for (const Host* host : {&first, &second}) {
      block_link(host->get_name(), other_host->get_name(), duration);
      block_link(other_host->get_name(), host->get_name(), duration);
    }
  }
}

// A gateway that reaches the nodes but no manager keeps using an attachment that has ended.
void FaultInjector::cut_off_gateway() {
  const size_t index = random_.draw_below(cluster_.get_gateways().size());
  const Duration duration = round_.duration / 2;
  const Host& gateway = *cluster_.get_gateways()[index];
  for (const auto& manager : cluster_.get_managers()) {
    block_link(manager->get_name(), gateway.get_name(), duration);
  }
  if (random_.draw_chance(0.3)) {
    isolate_pair(gateway, *draw_element(random_, cluster_.get_nodes()), duration);
  }
  // Otherwise its first write would reveal the fence, and no read would test it.
  if (random_.draw_chance(0.3)) {
    workload_.set_clients_read_only(index, true);
    schedule_undo(duration, [this, index] { workload_.set_clients_read_only(index, false); });
  }
  if (random_.draw_chance(0.5)) {
    workload_.move_volumes(index);
  } else if (random_.draw_chance(0.7)) {
    workload_.fence_gateway(index);
  }
}

void FaultInjector::delay_network() {
  LatencyModel& latency = network_.get_options().latency;
  latency.spike_probability = draw_one_of(random_, {0.05, 0.3});
  latency.max_spike = draw_log_uniform(random_, 1ms, 300ms);
  schedule_undo(draw_fault_duration(),
                [this, &latency] { latency = cluster_.get_scenario().network.latency; });
}

void FaultInjector::lose_packets() {
  network_.get_options().loss_probability = draw_one_of(random_, {0.001, 0.01, 0.1});
  schedule_undo(round_.duration / 2, [this] { network_.get_options().loss_probability = 0; });
}

// The held bytes arrive at the end, long after their senders have repeated them elsewhere.
void FaultInjector::create_black_holes(const Host& host) {
  const double probability = draw_one_of(random_, {0.1, 0.5, 1.0});
  network_.black_hole_connections(host.get_name(), "", probability);
  network_.black_hole_connections("", host.get_name(), probability);
  schedule_undo(draw_fault_duration(), [this] { network_.heal_black_holes(); });
}

void FaultInjector::duplicate_messages() {
  const auto set_probability = [this](double probability) {
    for (Host* host : cluster_.get_hosts()) {
      host->get_frame_tap().set_duplication_probability(probability);
    }
  };
  set_probability(draw_one_of(random_, {0.02, 0.2}));
  schedule_undo(round_.duration / 2, [set_probability] { set_probability(0); });
}

void FaultInjector::hang_disk(Duration duration) {
  NodeHost& node = *draw_element(random_, cluster_.get_nodes());
  spdlog::info("hang the disk of {}", node.get_name());
  node.get_disk().set_hanging(true);
  schedule_undo(duration, [&node] {
    spdlog::info("resume the disk of {}", node.get_name());
    node.get_disk().set_hanging(false);
  });
}

void FaultInjector::block_port() {
  const std::string& name = draw_element(random_, cluster_.get_nodes())->get_name();
  spdlog::info("block the port of {}", name);
  network_.set_ports_blocked(name, true);
  schedule_undo(random_.draw_duration(2s, 40s), [this, name] {
    spdlog::info("unblock the port of {}", name);
    network_.set_ports_blocked(name, false);
  });
  // A drain can then choose the node before the manager has found it unreachable.
  if (random_.draw_chance(0.5)) {
    schedule_event(random_.draw_duration(0s, 3s), [this] { start_node_leave(); });
  }
}

// With half of the disks stalled, a quarter to a half of the groups need their spare.
void FaultInjector::stall_disks(Duration max_duration) {
  std::vector<NodeHost*> nodes;
  for (const auto& node : cluster_.get_nodes()) {
    nodes.push_back(node.get());
  }
  std::ranges::shuffle(nodes, random_.get_engine());
  nodes.resize(nodes.size() / 2);
  const Duration duration = draw_log_uniform(random_, 5ms, max_duration);
  for (NodeHost* node : nodes) {
    spdlog::debug("stall the disk of {} for at least {} ms", node->get_name(), duration / 1ms);
    node->get_disk().set_hanging(true);
    schedule_undo(random_.draw_duration(duration, duration * 3 / 2),
                  [node] { node->get_disk().set_hanging(false); });
  }
}

void FaultInjector::power_off_stalled_nodes() {
  for (const auto& node : cluster_.get_nodes()) {
    if (node->get_disk().is_hanging() && damage_.may_crash(*node)) {
      node->crash(CrashKind::kPowerLoss);
      schedule_undo(draw_log_uniform(random_, 1ms, 100ms),
                    [this, &host = *node] { damage_.start_host(host); });
    }
  }
}

// The unreachable node may be the only voter that has an acknowledged write, or its spare.
void FaultInjector::lose_power_during_stall() {
  stall_disks();
  workload_.start_burst();
  schedule_event(draw_log_uniform(random_, 1ms, 30ms), [this] {
    NodeHost& node = *draw_element(random_, cluster_.get_nodes());
    spdlog::info("isolate {}", node.get_name());
    isolate_pair(node, node, random_.draw_duration(600ms, 3s));
    power_off_stalled_nodes();
  });
}

void FaultInjector::slow_down_disk() {
  NodeHost& node = *draw_element(random_, cluster_.get_nodes());
  LatencyModel& latency = node.get_disk().get_options().latency;
  const Duration delay = draw_log_uniform(random_, 3ms, 100ms);
  spdlog::info("slow the disk of {} down to {} ms", node.get_name(), delay / 1ms);
  latency = {delay, delay * 5 / 4};
  schedule_undo(round_.duration / 2,
                [this, &latency] { latency = cluster_.get_scenario().disk_latency; });
}

void FaultInjector::delay_reads() {
  NodeHost& node = *draw_element(random_, cluster_.get_nodes());
  Duration& delay = node.get_disk().get_options().extra_read_delay;
  delay = random_.draw_duration(10ms, 3s);
  spdlog::info("delay the reads of {} by {} ms", node.get_name(), delay / 1ms);
  schedule_undo(draw_fault_duration(), [&delay] { delay = 0ns; });
}

void FaultInjector::interrupt_device_operations() {
  NodeHost& node = *draw_element(random_, cluster_.get_nodes());
  double& probability = node.get_disk().get_options().transient_error_probability;
  probability = draw_one_of(random_, {0.05, 0.5});
  spdlog::info("interrupt the device operations of {}", node.get_name());
  schedule_undo(round_.duration / 2, [&probability] { probability = 0; });
}

void FaultInjector::inject_etcd_errors() {
  SimulatedEtcd::Options& options = cluster_.get_etcd().get_options();
  options.lost_request_probability = draw_one_of(random_, {0.0, 0.1});
  options.lost_reply_probability = draw_one_of(random_, {0.0, 0.3});
  options.late_request_probability = draw_one_of(random_, {0.0, 0.3});
  schedule_undo(round_.duration / 3, [&options] { options = {}; });
}

void FaultInjector::lose_state_file() {
  GatewayHost& gateway = *draw_element(random_, cluster_.get_gateways());
  crash_host(gateway, CrashKind::kKill);
  SimulatedStateFile& file = gateway.get_state_file();
  // The first time, the file is lost. Later it goes back to what it was at the previous time.
  file.set_contents(std::exchange(old_state_files_[&gateway], file.get_contents()));
  if (random_.draw_chance(0.1)) {
    file.corrupt_contents();
  }
  if (random_.draw_chance(0.3)) {
    spdlog::info("fill the file system of {}", gateway.get_name());
    file.get_options().save_error_probability = 1;
    schedule_undo(round_.duration / 2, [&file] { file.get_options().save_error_probability = 0; });
  }
}

// Either request may be refused or lost. The cluster must heal in whatever mode the node is left.
void FaultInjector::start_node_leave() {
  const auto change_node = [&cluster = cluster_,
                            name = draw_element(random_, cluster_.get_nodes())->get_name()](
                               proto::ChangeNodes::Action action) {
    spdlog::info("{} {}", proto::ChangeNodes::Action_Name(action), name);
    proto::AdminRequest request;
    request.mutable_change_nodes()->add_names(name);
    request.mutable_change_nodes()->set_action(action);
    request.mutable_change_nodes()->set_maintenance_seconds(10);
    cluster.send_admin_request(request, [](const Result<proto::AdminReply>&) {});
  };
  change_node(random_.draw_chance(0.7) ? proto::ChangeNodes::DRAIN
                                       : proto::ChangeNodes::START_MAINTENANCE);
  schedule_undo(random_.draw_duration(300ms, 4s),
                [change_node] { change_node(proto::ChangeNodes::RESUME); });
}

Host& FaultInjector::draw_host() {
  return random_.draw_chance(0.5) ? *draw_element(random_, cluster_.get_nodes())
                                  : *draw_element(random_, cluster_.get_hosts());
}

// Spans the gateway's deadlines of milliseconds and the manager's timeouts of seconds.
Duration FaultInjector::draw_fault_duration() {
  return random_.draw_chance(0.3) ? random_.draw_duration(600ms, 3s)
                                  : draw_log_uniform(random_, 1ms, 1s);
}

void FaultInjector::schedule_event(Duration delay, Callback<> callback) {
  cluster_.get_world().schedule_event(delay, lifetime_.bind(std::move(callback)));
}

void FaultInjector::schedule_undo(Duration duration, Callback<> undo) {
  const uint64_t id = next_undo_id_++;
  undo_actions_.emplace(id, std::move(undo));
  schedule_event(duration, [this, id] { undo_actions_.extract(id).mapped()(); });
}

}  // namespace steadydisk::sim
