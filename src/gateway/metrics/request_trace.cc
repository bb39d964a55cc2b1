#include "gateway/metrics/request_trace.h"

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

LatencyCause find_longest_admission_wait(const RequestTimes& request, Instant admission_time) {
  const Instant serving_time =
      std::clamp(request.serving_time, request.release_time, admission_time);
  return std::ranges::max(
      {LatencyCause{request.submit_time - request.arrival_time, "request_transfer"},
       {request.release_time - request.submit_time, "volume_limit"},
       {serving_time - request.release_time, "volume_opening"},
       {admission_time - serving_time, "volume_queue"}},
      {}, &LatencyCause::duration);
}

// A stall lengthens whichever stage it falls in, so it takes precedence.
LatencyCause select_cause(const LatencyCause& stage, const LatencyCause& stall) {
  return 2 * stall.duration > stage.duration ? stall : stage;
}

}  // namespace

// The reply can describe a wait that began before this write was sent, so each part is limited.
WriteStages::WriteStages(const CompletedWrite& write) {
  const WriteTrace& trace = write.trace;
  const Instant send_time = std::max(trace.sequence_time, trace.commit.attempt_time);
  const CommitTiming& timing = trace.commit.timing;
  const Duration round_trip = trace.commit_time - send_time;
  const Duration commit = limit_duration(timing.commit_us, round_trip);
  queue = trace.sequence_time - write.times.arrival_time + (write.reply_time - trace.commit_time);
  retry = send_time - trace.sequence_time;
  election = limit_duration(timing.election_us, round_trip - commit);
  device = limit_duration(timing.device_us, commit);
  replication = commit - device;
  network = round_trip - commit - election;
}

LatencyCause find_latency_cause(const CompletedWrite& write, Duration gateway_stall) {
  const WriteStages stages(write);
  const WriteTrace& trace = write.trace;
  const CommitTiming& timing = trace.commit.timing;
  const NodeId primary_id = trace.primary_node_id;
  const LatencyCause stage = std::ranges::max(
      {find_longest_admission_wait(write.times, trace.admission_time),
       {trace.lock_time - trace.admission_time, "block_lock"},
       {trace.sequence_time - trace.lock_time, "partial_block_read"},
       {stages.retry, get_cause_name(trace.commit.retry_cause), trace.commit.retry_node_id},
       {stages.election, "election", primary_id},
       {stages.device, "device", timing.last_node_id},
       {stages.replication, "replication", timing.last_node_id},
       {stages.network, "network", primary_id}},
      {}, &LatencyCause::duration);
  const Duration primary_time = stages.device + stages.replication + stages.network;
  const LatencyCause stall = std::ranges::max(
      {LatencyCause{gateway_stall, "gateway_stall"},
       {limit_duration(timing.stall_us, primary_time), "primary_stall", primary_id}},
      {}, &LatencyCause::duration);
  return select_cause(stage, stall);
}

LatencyCause find_latency_cause(const CompletedRead& read, Duration gateway_stall) {
  const ReadTrace& trace = read.trace;
  const LatencyCause stage =
      std::ranges::max({find_longest_admission_wait(read.times, trace.admission_time),
                        {trace.attempt_time - trace.admission_time, "read_retry"},
                        {read.reply_time - trace.attempt_time, "replica_read", trace.node_id}},
                       {}, &LatencyCause::duration);
  return select_cause(stage, {gateway_stall, "gateway_stall"});
}

}  // namespace steadydisk
