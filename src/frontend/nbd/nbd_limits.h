#pragma once

#include <cstddef>

#include "base/time.h"
#include "volume/memory_budget.h"

namespace steadydisk {

struct NbdLimits {
  // Further connections are closed as they are accepted.
  size_t max_connection_count = 32768;
  Duration handshake_timeout = 30s;
  // A request counts from its header until the operating system has accepted its reply.
  MemoryLimits memory;
};

}  // namespace steadydisk
