#include "gateway/metrics/request_trace.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr Instant kStart{1s};

// A write that is sent after 1 ms, and answered by node 1 after 21 ms.
CompletedWrite make_write(CommitTiming timing) {
  return {{.times = {kStart, kStart, kStart}, .reply_time = kStart + 21ms},
          {.admission_time = kStart,
           .lock_time = kStart + 1ms,
           .sequence_time = kStart + 1ms,
           .commit_time = kStart + 21ms,
           .primary_node_id = 1,
           .commit = {.attempt_time = kStart, .timing = timing}}};
}

TEST(WriteTraceTest, StagesSumToTheLatencyEvenIfTheReplyDescribesALongerWait) {
  for (const uint32_t commit_us : {500U, 19'000U, 90'000U}) {
    const WriteStages stages(
        make_write({.election_us = 3'000, .commit_us = commit_us, .device_us = 25'000}));
    EXPECT_EQ(stages.queue + stages.retry + stages.election + stages.device + stages.replication +
                  stages.network,
              21ms);
    EXPECT_GE(std::min({stages.election, stages.replication, stages.network}), 0ns);
  }
}

TEST(WriteTraceTest, DeviceCauseNamesTheNodeThatCompletedTheQuorum) {
  const LatencyCause cause = find_latency_cause(
      make_write({.commit_us = 19'000, .last_node_id = 3, .device_us = 18'000}), 2ms);
  EXPECT_EQ(cause.name, "device");
  EXPECT_EQ(cause.node_id, 3);
  EXPECT_EQ(cause.duration, 18ms);
}

TEST(WriteTraceTest, StallTakesPrecedenceOverTheStageThatItLengthens) {
  EXPECT_EQ(find_latency_cause(make_write({.commit_us = 500}), 0ms).name, "network");
  EXPECT_EQ(find_latency_cause(make_write({.commit_us = 500}), 18ms).name, "gateway_stall");
  EXPECT_EQ(find_latency_cause(make_write({.stall_us = 18'000}), 0ms).name, "primary_stall");
}

TEST(WriteTraceTest, RetryIsNamedAfterItsFirstFailure) {
  CompletedWrite write = make_write({.commit_us = 500});
  write.trace.commit.attempt_time = kStart + 20ms;
  write.trace.commit.retry_cause = RetryCause::kBackpressure;
  write.trace.commit.retry_node_id = 2;
  EXPECT_EQ(find_latency_cause(write, 0ms).name, "backpressure");
  EXPECT_EQ(find_latency_cause(write, 0ms).node_id, 2);
}

TEST(WriteTraceTest, WaitForTheExportIsNoWaitForTheWindow) {
  CompletedWrite write = make_write({});
  write.times = {kStart - 50ms, kStart - 50ms, kStart - 50ms, kStart - 1ms};
  EXPECT_EQ(find_latency_cause(write, 0ms).name, "volume_opening");
  write.times.serving_time = kStart - 500ms;
  EXPECT_EQ(find_latency_cause(write, 0ms).name, "volume_queue");
  EXPECT_EQ(find_latency_cause(write, 0ms).duration, 50ms);
}

TEST(ReadTraceTest, CauseIsTheLongestWait) {
  CompletedRead read{{.times = {kStart, kStart, kStart}, .reply_time = kStart + 20ms},
                     {.admission_time = kStart, .attempt_time = kStart + 1ms, .node_id = 3}};
  EXPECT_EQ(find_latency_cause(read, 0ms).name, "replica_read");
  EXPECT_EQ(find_latency_cause(read, 0ms).node_id, 3);
  EXPECT_EQ(find_latency_cause(read, 15ms).name, "gateway_stall");
  read.trace.attempt_time = kStart + 19ms;
  EXPECT_EQ(find_latency_cause(read, 0ms).name, "read_retry");
}

}  // namespace
}  // namespace steadydisk
