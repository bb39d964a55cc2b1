#pragma once

#include <cstddef>

#include "posix/cpu_quota.h"

// A cgroup that has spent its CPU quota stops until its next period, for up to 100 ms. So the
// threads of a process poll only if that cannot spend it. See journal/polling-under-quota.md.
namespace steadydisk {

class PollQuotaPolicy {
 public:
  // Returns whether `poller_count` threads on `affinity_count` CPUs may poll.
  bool evaluate_quota(const CpuQuota& quota, size_t affinity_count, size_t poller_count);

 private:
  CpuQuota initial_quota_;  // As first read with the present `cpu_count`.
};

// Starts a thread that evaluates the quota each second, since it can change at any time.
void start_poll_quota_monitor();
// Counts the calling thread as a poller. Without the monitor, it is always true.
bool does_quota_allow_polling();

}  // namespace steadydisk
