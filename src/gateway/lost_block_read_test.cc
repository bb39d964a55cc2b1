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

}  // namespace
}  // namespace steadydisk
