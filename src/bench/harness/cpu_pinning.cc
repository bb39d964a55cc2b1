#include "bench/harness/cpu_pinning.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "bench/harness/cluster_run.h"

namespace steadydisk::bench {
namespace {

// The main thread, and the default number of network threads.
constexpr size_t kCpusPerGateway = 3;
constexpr size_t kControlPlaneCpuCount = 2;

std::vector<CpuList> take_cpus(CpuList& cpus, size_t process_count, size_t cpus_per_process) {
  std::vector<CpuList> lists(process_count);
  for (CpuList& list : lists) {
    for (; list.size() < cpus_per_process; cpus.pop_back()) {
      list.push_back(cpus.back());
    }
  }
  return lists;
}

void pin_thread(pid_t thread_id, const CpuList& cpus) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &cpu_set);
  }
  sched_setaffinity(thread_id, sizeof(cpu_set), &cpu_set);
}

void pin_load_threads(std::vector<CpuList> cpu_lists) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == "bench-load" && !cpu_lists.empty()) {
      pin_thread(std::stoi(task.path().filename()), cpu_lists.back());
      cpu_lists.pop_back();
    }
  }
}

}  // namespace

std::optional<CpuAssignment> assign_cpus(CpuList cpus, size_t node_count, size_t gateway_count,
                                         size_t min_shared_count) {
  if (cpus.size() < node_count + gateway_count * kCpusPerGateway + min_shared_count) {
    return std::nullopt;
  }
  return CpuAssignment{.node_cpus = take_cpus(cpus, node_count, 1),
                       .gateway_cpus = take_cpus(cpus, gateway_count, kCpusPerGateway),
                       .shared_cpus = cpus};
}

CpuList list_allowed_cpus() {
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  CpuList cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

void set_allowed_cpus(pid_t pid, const CpuList& cpus) {
  std::error_code error;  // The process or a thread may have exited.
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    pin_thread(std::stoi(task.path().filename()), cpus);
  }
}

DaemonPinning::DaemonPinning(Report& report, const BenchOptions& options, const ClusterRun& run) {
  const std::vector<pid_t> node_pids = run.list_pids("node");
  const std::vector<pid_t> gateway_pids = run.list_pids("gateway");
  auto assignment = assign_cpus(cpus_, node_pids.size(), gateway_pids.size(),
                                run.get_shape().thread_count + kControlPlaneCpuCount);
  // A smaller run may share the machine, and several would choose the same CPUs.
  if (!options.pins_daemons || options.scale < 1 || !assignment) {
    return;
  }
  report.setup["pinned"] = true;
  const std::vector<CpuList> load_cpus =
      take_cpus(assignment->shared_cpus, run.get_shape().thread_count, 1);
  for (size_t index = 0; index < node_pids.size(); ++index) {
    // A TLS handshake on the I/O thread's CPU would stall it for milliseconds.
    set_allowed_cpus(node_pids[index], assignment->shared_cpus);
    pin_thread(node_pids[index], assignment->node_cpus[index]);
  }
  for (size_t index = 0; index < gateway_pids.size(); ++index) {
    set_allowed_cpus(gateway_pids[index], assignment->gateway_cpus[index]);
  }
  for (const char* role : {"manager", "etcd", "worker"}) {
    for (const pid_t pid : run.list_pids(role)) {
      set_allowed_cpus(pid, assignment->shared_cpus);
    }
  }
  set_allowed_cpus(getpid(), assignment->shared_cpus);
  pin_load_threads(load_cpus);
}

DaemonPinning::~DaemonPinning() { set_allowed_cpus(getpid(), cpus_); }

}  // namespace steadydisk::bench
