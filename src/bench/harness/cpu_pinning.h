#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <vector>

namespace steadydisk::bench {

class ClusterRun;
struct BenchOptions;
struct Report;

using CpuList = std::vector<int>;

struct CpuAssignment {
  std::vector<CpuList> node_cpus;
  std::vector<CpuList> gateway_cpus;
  CpuList shared_cpus;  // For the load generator, the control plane and nodes' other threads.
};

// Gives each node's I/O thread one of `cpus`, and each gateway one for each of its threads, as
// docs/operations/sizing.md advises for real hosts. Returns nothing if fewer than
// `min_shared_count` would remain.
std::optional<CpuAssignment> assign_cpus(CpuList cpus, size_t node_count, size_t gateway_count,
                                         size_t min_shared_count);

// Of the calling thread.
CpuList list_allowed_cpus();
// Applies to all threads of `pid`, and so to those that it starts later.
void set_allowed_cpus(pid_t pid, const CpuList& cpus);

// Applies assign_cpus() to the processes of `run`, and to this one until the destructor. Otherwise
// the kernel wakes other threads on a polling daemon's CPU. See journal/daemon-pinning.md.
class DaemonPinning {
 public:
  // Each thread of the load generator gets one of the shared CPUs to itself, because its delays
  // count as the cluster's latency.
  DaemonPinning(Report& report, const BenchOptions& options, const ClusterRun& run);
  DaemonPinning(const DaemonPinning&) = delete;
  DaemonPinning& operator=(const DaemonPinning&) = delete;
  ~DaemonPinning();

 private:
  const CpuList cpus_ = list_allowed_cpus();
};

}  // namespace steadydisk::bench
