#pragma once

#include <string>
#include <string_view>

#include "client/commit_trace.h"
#include "group/types.h"

namespace steadydisk {

// When a request completed each stage before it was split into log entries.
struct RequestTimes {
  Instant arrival_time;  // The earliest at which the client may have sent it.
  Instant submit_time;   // The front end had received all of it.
  Instant release_time;  // The volume's limits admitted it.
  Instant serving_time;  // The export was serving, as it is not during a fence.
};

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

// When one piece of a read completed each stage.
struct ReadTrace {
  GroupId group_id = 0;
  Instant admission_time;
  Instant attempt_time;  // The start of the last round.
  NodeId node_id = 0;    // That this round asked first.
};

struct CompletedRequest {
  std::string volume_name;
  uint64_t size_bytes = 0;
  RequestTimes times;
  Instant reply_time;

  Duration get_latency() const { return reply_time - times.arrival_time; }
};

struct CompletedWrite : CompletedRequest {
  WriteTrace trace;  // Of the entry that committed last.
};

struct CompletedRead : CompletedRequest {
  ReadTrace trace;  // Of the piece that ended last.
};

// The stages of a write. Their sum is its latency.
struct WriteStages {
  explicit WriteStages(const CompletedWrite& write);

  Duration queue;        // In the gateway, until it is first sent and after its commit.
  Duration retry;        // Until it is last sent.
  Duration election;     // At a member that is taking over.
  Duration device;       // At the member whose acknowledgement completed the quorum.
  Duration replication;  // The rest of the commit: that member's connection and event loop.
  Duration network;      // Between the gateway and the primary, with their event loops.
};

struct LatencyCause {
  Duration duration;
  std::string_view name;  // A string literal.
  NodeId node_id = 0;     // The node that the request waited for, if one is known.
};

// The longest wait of a request. `gateway_stall` is how long the gateway was stalled during it.
LatencyCause find_latency_cause(const CompletedWrite& write, Duration gateway_stall);
LatencyCause find_latency_cause(const CompletedRead& read, Duration gateway_stall);

}  // namespace steadydisk
