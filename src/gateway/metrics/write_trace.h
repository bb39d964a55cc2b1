#pragma once

#include <string_view>

#include "client/commit_trace.h"
#include "group/types.h"

namespace steadydisk {

// When one log entry of a write completed each stage.
struct WriteTrace {
  GroupId group_id = 0;
  Instant admission_time;
  Instant lock_time;
  Instant sequence_time;
  Instant commit_time;
  NodeId primary_node_id = 0;
  CommitTrace commit;
};

// The consecutive stages of a write. Their sum is its latency.
struct WriteStages {
  WriteStages(Instant start_time, const WriteTrace& trace);

  Duration queue;        // In the gateway, until it is first sent.
  Duration retry;        // Until it is last sent.
  Duration election;     // At a member that is taking over.
  Duration device;       // At the member whose acknowledgement completed the quorum.
  Duration replication;  // The rest of the commit: that member's connection and event loop.
  Duration network;      // Between the gateway and the primary, with their event loops.
};

struct LatencyCause {
  Duration duration;
  std::string_view name;  // A string literal.
  NodeId node_id = 0;     // The node that the write waited for, if one is known.
};

// The longest wait of a write. `gateway_stall` is how long the gateway was stalled during it.
LatencyCause find_latency_cause(Instant start_time, const WriteTrace& trace,
                                Duration gateway_stall);

}  // namespace steadydisk
