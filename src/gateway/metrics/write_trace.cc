#include "gateway/metrics/write_trace.h"

#include <algorithm>

namespace steadydisk {
namespace {

std::string_view get_cause_name(RetryCause cause) {
  switch (cause) {
    case RetryCause::kSilentPrimary:
      return "silent_primary";
    case RetryCause::kLostConnection:
      return "lost_connection";
    case RetryCause::kCommitTimeout:
      return "commit_timeout";
    case RetryCause::kBackpressure:
      return "backpressure";
    case RetryCause::kRedirection:
      return "redirection";
    case RetryCause::kHandoff:
      return "handoff";
    case RetryCause::kNoReachableMember:
      break;
  }
  return "no_reachable_member";
}

Duration limit_duration(uint32_t duration_us, Duration maximum) {
  return std::min<Duration>(std::chrono::microseconds(duration_us), maximum);
}

}  // namespace

// The reply can describe a wait that began before this write was sent, so each part is limited.
WriteStages::WriteStages(const CompletedWrite& write) {
  const WriteTrace& trace = write.trace;
  const Instant send_time = std::max(trace.sequence_time, trace.commit.attempt_time);
  const CommitTiming& timing = trace.commit.timing;
  const Duration round_trip = trace.commit_time - send_time;
  const Duration commit = limit_duration(timing.commit_us, round_trip);
  queue = trace.sequence_time - write.request.arrival_time + (write.reply_time - trace.commit_time);
  retry = send_time - trace.sequence_time;
  election = limit_duration(timing.election_us, round_trip - commit);
  device = limit_duration(timing.device_us, commit);
  replication = commit - device;
  network = round_trip - commit - election;
}

LatencyCause find_latency_cause(const CompletedWrite& write, Duration gateway_stall) {
  const WriteStages stages(write);
  const RequestTimes& request = write.request;
  const WriteTrace& trace = write.trace;
  const CommitTiming& timing = trace.commit.timing;
  const NodeId primary_id = trace.primary_node_id;
  const LatencyCause stage = std::ranges::max(
      {LatencyCause{request.submit_time - request.arrival_time, "request_transfer"},
       {request.release_time - request.submit_time, "volume_limit"},
       {trace.admission_time - request.release_time, "volume_queue"},
       {trace.lock_time - trace.admission_time, "block_lock"},
       {trace.sequence_time - trace.lock_time, "partial_block_read"},
       {stages.retry, get_cause_name(trace.commit.retry_cause), trace.commit.retry_node_id},
       {stages.election, "election", primary_id},
       {stages.device, "device", timing.last_node_id},
       {stages.replication, "replication", timing.last_node_id},
       {stages.network, "network", primary_id}},
      {}, &LatencyCause::duration);
  // A stall lengthens whichever stage it falls in, so it takes precedence.
  const Duration primary_time = stages.device + stages.replication + stages.network;
  const LatencyCause stall = std::ranges::max(
      {LatencyCause{gateway_stall, "gateway_stall"},
       {limit_duration(timing.stall_us, primary_time), "primary_stall", primary_id}},
      {}, &LatencyCause::duration);
  return 2 * stall.duration > stage.duration ? stall : stage;
}

}  // namespace steadydisk
