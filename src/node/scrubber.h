#pragma once

#include "node/replica_set.h"

namespace steadydisk {

// Reads and verifies every stored version, current and retained, spread evenly over `interval`.
// The replica repairs what fails. Each pass also starts a scrub of the store's metadata.
class Scrubber {
 public:
  Scrubber(NodeContext& context, ReplicaSet& replicas, Duration interval);

 private:
  void start_pass();
  void run_step();
  void finish_step(VersionCursor next, size_t data_bytes);

  NodeContext& context_;
  ReplicaSet& replicas_;
  const Duration interval_;
  Instant pass_start_time_;
  MemberId member_id_ = 0;
  MemberId last_member_id_ = 0;  // At the start of the pass.
  VersionCursor cursor_;
  Timer timer_;
  Lifetime step_lifetime_;
};

}  // namespace steadydisk
