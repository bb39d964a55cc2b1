#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

using LostBlockReadTest = GatewayTest;

TEST_F(LostBlockReadTest, FailsInTimeAlthoughAMemberPausesOnceASecond) {
  refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId, const ReadRequest& request) {
    return request.kind == ReadRequest::Kind::kData;
  });
  const auto read = start_read(*volume, 0, kBlockSize);
  for (int count = 0; count < 5; ++count) {
    world.run_for(800ms);
    nodes.get_process(3).set_paused(true);
    world.run_for(200ms);
    nodes.get_process(3).set_paused(false);
  }
  ASSERT_TRUE(read->has_value());
  EXPECT_EQ(read->value().error().code, ErrorCode::kCorruption);
}

// The slow reads raise the hedge delay, and with it the interval between a read's rounds.
TEST_F(LostBlockReadTest, FailsAfterAPeriodOfSlowReads) {
  ASSERT_TRUE(write_bytes(0, 2 * kBlockSize, 'a'));
  refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId, const ReadRequest& request) {
    return request.kind == ReadRequest::Kind::kData && request.blocks.first == 0;
  });
  LatencyModel& latency = world.get_network().get_options().latency;
  const LatencyModel normal_latency = std::exchange(latency, {40ms, 40ms});
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(read_sectors(kBlockSize, 512), "a");
  }
  latency = normal_latency;
  world.run_for(3s);
  const auto read = start_read(*volume, 0, kBlockSize);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 45s));
  EXPECT_EQ(read->value().error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace steadydisk
