#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

class ReadTest : public GatewayTest {
 protected:
  ReadTest() { EXPECT_TRUE(write_bytes(0, 4096, 'a')); }

  void expect_stall() {
    const auto read = start_read(*volume, 0, 512);
    world.run_for(10s);
    EXPECT_FALSE(read->has_value());
  }
};

TEST_F(ReadTest, CarriesTheWatermark) {
  refuse_requests<ReadRequest>(Reason::kBehind, [this](NodeId, const ReadRequest& request) {
    return request.header.watermark != group.position;
  });
  EXPECT_EQ(read_sectors(0, 512), "a");
  group.position.index += 5;
  nodes.find_refusal = nullptr;
  EXPECT_EQ(read_sectors(0, 512), "a");
  nodes.find_refusal = [this](NodeId, const Message& message) {
    EXPECT_EQ(std::get<ReadRequest>(message).header.watermark, group.position);
    return std::nullopt;
  };
  EXPECT_EQ(read_sectors(0, 512), "a");
}

TEST_F(ReadTest, NeedsASecondVoter) {
  nodes.get_process(2).set_paused(true);
  refuse_requests<ReadRequest>(Reason::kUnavailable,
                               [](NodeId id, const auto&) { return id == 3; });
  expect_stall();
  nodes.find_refusal = nullptr;
  EXPECT_EQ(read_sectors(0, 512), "a");
}

TEST_F(ReadTest, OneFencedReplyEndsTheAttachment) {
  group.fence = {{2, 0}, 0};
  EXPECT_EQ(read_sectors(0, 512).error().code, ErrorCode::kFenced);
}

TEST_F(ReadTest, HedgesAroundAnyStalledOrPausedMember) {
  for (NodeId id = 1; id <= 3; ++id) {
    for (const bool is_paused : {false, true}) {
      nodes.device_delays = {{id, 20ms}};
      nodes.get_process(id).set_paused(is_paused);
      for (int count = 0; count < 20; ++count) {
        const Duration start_time = world.get_elapsed_time();
        EXPECT_EQ(read_sectors(0, 512), "a");
        EXPECT_LT(world.get_elapsed_time() - start_time, 2ms);
      }
      nodes.get_process(id).set_paused(false);
      world.run_for(1s);
    }
  }
}

TEST_F(ReadTest, AvoidsASlowDeviceAndAnIncompleteMember) {
  nodes.device_delays[1] = 5ms;
  size_t refusal_count = 0;
  refuse_requests<ReadRequest>(Reason::kIncomplete, [&](NodeId id, const ReadRequest& request) {
    return id == 2 && request.kind == ReadRequest::Kind::kData && ++refusal_count > 0;
  });
  for (int count = 0; count < 200; ++count) {
    EXPECT_EQ(read_sectors(0, 512), "a");
  }
  EXPECT_LE(nodes.data_read_counts[1], 2);
  EXPECT_LE(refusal_count, 2);
}

TEST_F(ReadTest, RisingHedgeDelayPostponesNoRetryFarBeyondTheAgeOfTheRead) {
  refuse_requests<ReadRequest>(
      Reason::kBusy, [](NodeId, const ReadRequest& request) { return request.blocks.first == 0; });
  const auto refused_read = start_read(*volume, 0, 512);
  nodes.device_delays = {{1, 400ms}, {2, 400ms}, {3, 400ms}};
  for (int count = 0; count < 100; ++count) {
    start_read(*volume, kBlockSize, 512);
  }
  world.run_for(1s);
  ASSERT_FALSE(refused_read->has_value());
  nodes.find_refusal = nullptr;
  nodes.device_delays.clear();
  world.run_for(1500ms);
  EXPECT_TRUE(refused_read->has_value());
}

TEST_F(ReadTest, ARemovedMemberDoesNotConfirm) {
  group.membership = {.generation = 2, .voters = {{2, 2}, {3, 3}, {4, 4}}};
  EXPECT_EQ(read_sectors(0, 512), "a");
  nodes.get_process(3).crash();
  nodes.get_process(4).crash();
  expect_stall();
}

TEST_F(ReadTest, CommitsABarrierWhenMembersStayBehind) {
  const LogIndex index = group.position.index;
  refuse_requests<ReadRequest>(Reason::kBehind,
                               [&](NodeId, const auto&) { return group.position.index == index; });
  EXPECT_EQ(read_sectors(0, 512), "a");
}

TEST_F(ReadTest, StallsAndAlarmsWhenTheWatermarkIsMissing) {
  nodes.find_refusal = [](NodeId, const Message&) { return Reason::kWatermarkMissing; };
  expect_stall();
  EXPECT_EQ(heartbeat.typed_alarms_size(), 1);
}

TEST_F(ReadTest, ReportsCorruptionOnlyIfEveryCopyStaysCorrupt) {
  nodes.filter_reply = [](NodeId id, Message& message) {
    if (auto* reply = std::get_if<ReadReply>(&message); reply && id != 3 && !reply->data.empty()) {
      reply->data.data()[0] = std::byte{'x'};
    }
    return true;
  };
  EXPECT_EQ(read_sectors(0, 512), "a");

  const auto corrupt_last_copy = [this] {
    refuse_requests<ReadRequest>(Reason::kCorrupt, [](NodeId id, const ReadRequest& request) {
      return id == 3 && request.kind == ReadRequest::Kind::kData;
    });
  };
  corrupt_last_copy();
  world.schedule_event(1s, [this] { nodes.find_refusal = nullptr; });
  EXPECT_EQ(read_sectors(0, 512), "a");
  corrupt_last_copy();
  EXPECT_EQ(read_sectors(0, 512).error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace steadydisk
