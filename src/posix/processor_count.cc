#include "posix/processor_count.h"

#include <sched.h>

#include <algorithm>

#include "posix/cpu_quota.h"

namespace steadydisk {

size_t read_processor_count() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  const double count = std::min<double>(CPU_COUNT(&cpus), read_cpu_quota().cpu_count);
  return std::max<size_t>(static_cast<size_t>(count), 1);
}

}  // namespace steadydisk
