#include "sim/seed_runner.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <span>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk::sim {
namespace {

// Zero-initialized counters that forked processes share.
class SharedCounters {
 public:
  using Counter = std::atomic<uint64_t>;

  explicit SharedCounters(size_t count)
      : size_((count + 1) * sizeof(Counter)),
        memory_(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) {
    STEADYDISK_CHECK(memory_ != MAP_FAILED, "mmap: {}", std::strerror(errno));
  }
  SharedCounters(const SharedCounters&) = delete;
  SharedCounters& operator=(const SharedCounters&) = delete;
  ~SharedCounters() { munmap(memory_, size_); }

  Counter& operator[](size_t index) { return static_cast<Counter*>(memory_)[index]; }

 private:
  size_t size_;
  void* memory_;
};

class SeedRunner {
 public:
  SeedRunner(const SeedRange& range, absl::FunctionRef<SimulationResult(uint64_t)> run_seed)
      : range_(range), run_seed_(run_seed) {}

  RunSummary run_workers() {
    for (size_t index = 0; index < range_.job_count; ++index) {
      start_worker(index);
    }
    while (!workers_by_pid_.empty()) {
      int status = 0;
      const auto worker = workers_by_pid_.extract(wait(&status));
      if (worker && status != 0) {
        report_failure(current_seeds_[worker.mapped()], describe_exit(status));
        start_worker(worker.mapped());
      }
    }
    RunSummary summary{totals_[kPassed], totals_[kFailed], totals_[kRequests], totals_[kTraceHash]};
    size_t index = 0;
    for (const auto& [name, counter] : get_rare_path_counters()) {
      summary.rare_path_counts[name] = rare_path_counts_[index++];
    }
    return summary;
  }

 private:
  enum Total : uint8_t { kStarted, kPassed, kFailed, kRequests, kTraceHash, kTotalCount };

  static std::string describe_exit(int status) {
    if (!WIFSIGNALED(status)) {
      return fmt::format("exited with status {}", WEXITSTATUS(status));
    }
    return WTERMSIG(status) == SIGPROF ? "hung"
                                       : fmt::format("crashed: {}", strsignal(WTERMSIG(status)));
  }

  void start_worker(size_t index) {
    if (totals_[kStarted] >= range_.seed_count) {
      return;
    }
    std::fflush(nullptr);
    const pid_t pid = fork();
    STEADYDISK_CHECK(pid >= 0, "fork: {}", std::strerror(errno));
    if (pid == 0) {
      for (uint64_t offset = 0; (offset = totals_[kStarted]++) < range_.seed_count;) {
        current_seeds_[index] = range_.first_seed + offset;
        execute_seed(range_.first_seed + offset);
      }
      std::exit(0);
    }
    workers_by_pid_[pid] = index;
  }

  void execute_seed(uint64_t seed) {
    const itimerval timeout{.it_value = {.tv_sec = range_.seed_timeout.count()}};
    setitimer(ITIMER_PROF, &timeout, nullptr);
    const SimulationResult result = run_seed_(seed);
    if (result.violation) {
      report_failure(seed, *result.violation);
    } else {
      ++totals_[kPassed];
    }
    totals_[kRequests] += result.request_count;
    totals_[kTraceHash] += result.trace_hash;
    size_t index = 0;
    for (auto& [name, counter] : get_rare_path_counters()) {
      rare_path_counts_[index++] += counter.exchange(0);
    }
  }

  void report_failure(uint64_t seed, std::string_view description) {
    ++totals_[kFailed];
    fmt::print("seed {} FAILED: {}\n", seed, description);
    std::fflush(stdout);
  }

  SeedRange range_;
  absl::FunctionRef<SimulationResult(uint64_t)> run_seed_;
  SharedCounters totals_{kTotalCount};
  SharedCounters current_seeds_{range_.job_count};
  SharedCounters rare_path_counts_{get_rare_path_counters().size()};
  std::map<pid_t, size_t> workers_by_pid_;
};

}  // namespace

RunSummary run_seeds(const SeedRange& range,
                     absl::FunctionRef<SimulationResult(uint64_t)> run_seed) {
  return SeedRunner(range, run_seed).run_workers();
}

}  // namespace steadydisk::sim
