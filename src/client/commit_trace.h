#pragma once

#include "base/time.h"
#include "wire/client_messages.h"

namespace steadydisk {

// Why a client repeated its requests.
enum class RetryCause : uint8_t {
  kSilentPrimary,
  kLostConnection,
  kCommitTimeout,
  kBackpressure,
  kRedirection,  // The member was not the primary, or could not serve.
  kHandoff,
  kNoReachableMember,
};

// How a CommitStream obtained its latest reply.
struct CommitTrace {
  Instant attempt_time;
  // The first failure of the most recent series, which preceded `attempt_time`.
  RetryCause retry_cause = RetryCause::kRedirection;
  NodeId retry_node_id = 0;  // Where that failure happened. Zero for kNoReachableMember.
  CommitTiming timing;
};

}  // namespace steadydisk
