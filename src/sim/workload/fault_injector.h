#pragma once

#include <map>

#include "sim/workload/damage_injector.h"
#include "sim/workload/workload.h"

namespace steadydisk::sim {

// Injects the faults of one round at random times. Destroying it ends them all.
class FaultInjector {
 public:
  // The arguments must outlive the injector.
  FaultInjector(Cluster& cluster, Workload& workload, DamageInjector& damage, const Round& round);
  ~FaultInjector();

 private:
  void schedule_fault();
  void schedule_damage();
  void await_exposed_write(int remaining_attempt_count);
  void schedule_stall();
  void schedule_loop_stall();
  void schedule_rack_outage();
  void schedule_idle_period();
  // Starts requests, and returns a delay after which some are probably in flight.
  Duration start_burst(Duration max_delay);
  void observe_message(Host& receiver, MessageType type);
  // `host` is the target of the faults that have one.
  void inject_fault(Fault fault, Host& host);
  void crash_host(Host& host, CrashKind kind);
  void block_link(const std::string& source, const std::string& destination, Duration duration);
  void isolate_host(const Host& host, bool is_outgoing_blocked, bool is_incoming_blocked);
  void isolate_pair(const Host& first, const Host& second, Duration duration);
  void cut_off_gateway();
  void delay_network();
  void lose_packets();
  void create_black_holes(const Host& host);
  void duplicate_messages();
  void hang_disk(Duration duration);
  void block_port();
  void stall_disks(Duration max_duration = 300ms);
  void power_off_stalled_nodes();
  void lose_power_during_stall();
  void slow_down_disk();
  void delay_reads();
  void interrupt_device_operations();
  void inject_etcd_errors();
  void lose_state_file();
  void start_node_leave();
  Host& draw_host();
  Duration draw_fault_duration();
  void schedule_event(Duration delay, Callback<> callback);
  // Runs `undo` after `duration`, or at the end of the round.
  void schedule_undo(Duration duration, Callback<> undo);

  Cluster& cluster_;
  Workload& workload_;
  DamageInjector& damage_;
  const Round& round_;
  Random& random_;
  SimulatedNetwork& network_;
  // Faults that wait for a message of that type, and then strike its receiver or another host.
  std::multimap<MessageType, Fault> triggers_;
  std::map<const GatewayHost*, std::string> old_state_files_;
  std::map<uint64_t, Callback<>> undo_actions_;
  uint64_t next_undo_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
