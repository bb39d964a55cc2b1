#pragma once

#include <memory>

#include "bench/cost/cost_sample.h"

namespace steadydisk::cost_bench {

// The product's message pattern and nothing else, as a lower bound of its cost: a gateway, a
// primary and two backups, each a polling thread. Each pair has `peer_count` TCP connections, and a
// request takes a random one. Messages are encrypted with AES-GCM under a constant key, and
// payloads are checksummed with XXH3 and stored in memory files, with one journal write for each
// iteration.
class MinimalCluster {
 public:
  explicit MinimalCluster(const CostOptions& options);
  ~MinimalCluster();

  // Blocks. The result has no CPU time and no segments.
  CostInterval measure_role(Role role, Duration duration);

 private:
  class Host;
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace steadydisk::cost_bench
