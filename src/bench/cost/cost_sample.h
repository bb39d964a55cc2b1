#pragma once

#include <sched.h>

#include <cstdint>
#include <random>
#include <vector>

#include "base/random.h"

namespace steadydisk::cost_bench {

inline constexpr size_t kRequestBytes = 8192;
// For the threads that await their turn. On the measured CPU they would suspend a node's polling.
inline constexpr size_t kStandbyCpuIndex = 5;

// A confirmer answers the second request of a read, which returns no data.
enum class Role : uint8_t { kPrimary, kBackup, kReader, kConfirmer };

struct CostOptions {
  uint32_t peer_count = 200;  // Of nodes, and also of gateways.
  double requests_per_second = 5000;
  // The measured thread gets the first, and the threads that load it get the others. May be empty.
  std::vector<int> cpus;

  Duration draw_arrival_gap(Random& random) const {
    return Duration(static_cast<int64_t>(
        1e9 * std::exponential_distribution(requests_per_second)(random.get_engine())));
  }

  // A `thread_id` of zero is the calling thread.
  void pin_thread(pid_t thread_id, size_t cpu_index) const {
    if (!cpus.empty()) {
      cpu_set_t cpu_set{};
      CPU_SET(cpus.at(cpu_index), &cpu_set);
      sched_setaffinity(thread_id, sizeof(cpu_set), &cpu_set);
    }
  }
};

// Cumulative counters of the measured thread.
struct CostSample {
  double request_count = 0;
  double work_us = 0;  // Excludes polling and sleeping.
  double cpu_us = 0;
  double latency_us = 0;
  double iteration_count = 0;  // Each begins with one io_uring_enter.
  double file_call_count = 0;
  double send_count = 0;
  double message_count = 0;  // Sent.
  double segment_count = 0;  // Sent and received.
};

struct CostInterval {
  CostSample start;
  CostSample end;

  double compute_mean(double CostSample::*counter) const {
    return (end.*counter - start.*counter) / (end.request_count - start.request_count);
  }
};

}  // namespace steadydisk::cost_bench
