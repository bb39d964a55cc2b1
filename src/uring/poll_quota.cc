#include "uring/poll_quota.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <thread>

#include "base/time.h"

namespace steadydisk {
namespace {

constexpr Duration kEvaluationInterval = 1s;

// A quota applies to the whole process.
std::atomic<size_t> process_poller_count = 0;
std::atomic<bool> is_polling_allowed = true;

void monitor_quota(const std::stop_token& stop_token) {
  PollQuotaPolicy policy;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!stop_token.stop_requested()) {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    const CpuQuota quota = read_cpu_quota();
    const bool is_allowed = policy.evaluate_quota(quota, CPU_COUNT(&cpus), process_poller_count);
    if (is_polling_allowed.exchange(is_allowed) != is_allowed) {
      spdlog::info("polling is {} under a quota of {} CPUs", is_allowed ? "on" : "off",
                   quota.cpu_count);
    }
    condition.wait_for(lock, stop_token, kEvaluationInterval, [] { return false; });
  }
}

}  // namespace

bool PollQuotaPolicy::evaluate_quota(const CpuQuota& quota, size_t affinity_count,
                                     size_t poller_count) {
  if (quota.cpu_count != initial_quota_.cpu_count) {
    initial_quota_ = quota;
  }
  // One more CPU is for the other threads. Other processes may share the quota, which only
  // throttling shows. Polling then stays off, because each new attempt would make requests late.
  const size_t needed_count = std::min(affinity_count, std::max<size_t>(poller_count, 1) + 1);
  return quota.cpu_count >= static_cast<double>(needed_count) &&
         quota.throttled_period_count <= initial_quota_.throttled_period_count;
}

void start_poll_quota_monitor() {
  // The thread inherits the mask, so it takes no signal that another one waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  static const std::jthread thread(monitor_quota);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

bool does_quota_allow_polling() {
  [[maybe_unused]] thread_local const size_t poller_index = process_poller_count++;
  return is_polling_allowed.load(std::memory_order_relaxed);
}

}  // namespace steadydisk
