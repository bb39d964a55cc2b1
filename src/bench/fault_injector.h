#pragma once

#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "bench/harness/cluster_run.h"
#include "bench/harness/routed_network.h"
#include "bench/report/late_requests.h"

namespace steadydisk::bench {

// Injects the pauses, device stalls and black holes of the rough scenario, from threads of its own.
// The seed determines each fault's time and subject. Call it from one thread.
class FaultInjector {
 public:
  // Starts the pauses and the black holes. `run` must have started its cluster.
  FaultInjector(const ClusterRun& run, const RoutedNetwork& network, uint64_t seed);

  // Stalls two devices once in `phase`, unless groups stay degraded until its end.
  void schedule_stall(Interval phase);
  // Call it before the node fails for good. Waits for the end of a pause or a stall.
  void exclude_node(const std::string& name);
  // Ends the threads, and returns what they injected.
  Result<std::vector<InjectedFault>> stop_injection();

 private:
  struct Stall {
    Interval start_interval;
    std::vector<std::string> nodes;  // In the order of preference.
  };

  void inject_node_faults(const std::stop_token& stop_token);
  void inject_black_holes(const std::stop_token& stop_token);
  // The caller of these four holds `node_fault_mutex_`.
  bool is_fully_redundant() const;
  std::vector<std::string> select_live_nodes(std::vector<std::string> nodes, size_t count) const;
  void inject_due_stall();
  void signal_nodes(const char* kind, const std::vector<std::string>& nodes, int begin_signal,
                    int end_signal, Duration duration);
  std::vector<std::string> shuffle_nodes(Random& random) const;
  std::vector<TcpConnection> list_live_connections();
  void record_fault(InjectedFault fault);
  void record_result(const Result<>& result);

  const ClusterRun& run_;
  const RoutedNetwork& network_;
  uint64_t seed_;
  Random stall_random_;
  const Instant start_time_ = get_time();
  std::mutex node_fault_mutex_;  // Held throughout a pause or a stall.
  std::vector<Stall> stalls_;
  std::mutex mutex_;                    // Guards the next three.
  std::set<std::string> failed_nodes_;  // Changes under both mutexes.
  std::vector<InjectedFault> faults_;
  Result<> result_;
  std::jthread node_thread_;
  std::jthread black_hole_thread_;
};

}  // namespace steadydisk::bench
