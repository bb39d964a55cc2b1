#include "base/buffer_usage.h"
#include "gateway/gateway_fixture.h"
#include "gateway/group/spread_policy.h"
#include "simio/simulated_loop_thread.h"

namespace steadydisk {
namespace {

// Volume 1 has one group, which the request loop serves.
class RequestLoopTest : public GatewayTest {
 protected:
  void SetUp() override {
    options.request_threads = {&thread};
    options.spread_policy = &policy;
    restart_gateway();
    world.run_for(300ms);
    volume = open_volume("v1");
    for (int index = 0; index < 5; ++index) {
      ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
      world.run_for(10ms);
    }
  }
  void TearDown() override {
    volume.reset();
    gateway.reset();
  }

  void stall_request_loop(Duration duration) { thread.get_loop().stall_thread(duration); }

  SimulatedLoopThread thread{process};
  SpreadPolicy policy{process, {.start_utilization = 0, .stop_window = 1000h}};
};

TEST_F(RequestLoopTest, WriteOfAClosedConnectionPrecedesThoseOfTheNext) {
  stall_request_loop(100ms);
  start_write(*volume, 0, kBlockSize, 'b');
  start_write(*volume, 0, kBlockSize, 'c');
  world.run_for(10ms);
  const size_t mutation_count = group.mutations.size();
  volume = open_volume("v1");
  const auto write = start_write(*volume, 0, kBlockSize, 'd');
  world.run_for(80ms);
  EXPECT_EQ(group.mutations.size(), mutation_count);
  ASSERT_TRUE(wait_for(write));
  world.run_for(1s);
  EXPECT_EQ(group.mutations.size(), mutation_count + 2);
  EXPECT_EQ(read_sectors(0, kSectorSize), "d");
}

TEST_F(RequestLoopTest, NewRequestsAvoidAStalledLoop) {
  stall_request_loop(10s);
  const auto read = start_read(*volume, 0, kSectorSize);
  world.run_for(3ms);
  const Duration start_time = world.get_elapsed_time();
  ASSERT_TRUE(write_bytes(kBlockSize, kBlockSize, 'b'));
  EXPECT_EQ(read_sectors(kBlockSize, kSectorSize), "b");
  EXPECT_LT(world.get_elapsed_time() - start_time, 2ms);
  EXPECT_FALSE(read->has_value());
  EXPECT_TRUE(wait_for(read));
}

TEST_F(RequestLoopTest, EachLoopReadsWithTheWatermarkOfTheOthersWrite) {
  std::vector<LogPosition> watermarks;
  refuse_requests<ReadRequest>(Reason::kBusy, [&](NodeId, const ReadRequest& request) {
    watermarks.push_back(request.header.watermark);
    return false;
  });
  const LogPosition remote_position = group.position;
  stall_request_loop(50ms);
  start_read(*volume, 0, kSectorSize);
  world.run_for(3ms);
  ASSERT_TRUE(read_sectors(0, kSectorSize));
  EXPECT_EQ(watermarks.back(), remote_position);
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  stall_request_loop(100ms);
  // The first read must not tell the request loop the position.
  const LogPosition local_position = std::exchange(group.position, remote_position);
  world.run_for(200ms);
  group.position = local_position;
  ASSERT_TRUE(read_sectors(0, kSectorSize));
  EXPECT_EQ(watermarks.back(), local_position);
}

TEST_F(RequestLoopTest, RemoteResultsRaiseTheSnapshotClock) {
  group.snapshot_epoch = 3;
  ASSERT_TRUE(read_sectors(0, kSectorSize));
  group.snapshot_epoch = 5;
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 3);
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'c'));
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 5);
}

TEST_F(RequestLoopTest, RenewalWaitsForTheWriteOfAStalledLoop) {
  // The first grant determines the export's token, so it must precede the client.
  proto::VolumeAssignment& assignment = *assignments.mutable_volumes(0);
  assignment.set_first_grant(1);
  publish_assignments();
  volume = open_volume("v1");
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  stall_request_loop(1s);
  const auto write = start_write(*volume, 0, kBlockSize, 'b');
  assignment.set_grant(2);
  publish_assignments();
  world.run_for(500ms);
  EXPECT_EQ(group.fence.attachment.grant, 1);
  ASSERT_TRUE(wait_for(write));
  ASSERT_TRUE(write_bytes(kBlockSize, kBlockSize, 'c'));
  EXPECT_EQ(group.fence.attachment.grant, 2);
  EXPECT_EQ(read_sectors(kBlockSize - kSectorSize, 2 * kSectorSize), "bc");
}

TEST_F(RequestLoopTest, NewerAttachmentFailsRemoteWrites) {
  group.fence.attachment.grant = 9;
  const auto first_write = start_write(*volume, 0, kBlockSize, 'b');
  EXPECT_EQ(write_bytes(kBlockSize, kBlockSize, 'b').error().code, ErrorCode::kFenced);
  EXPECT_EQ(wait_for(first_write).error().code, ErrorCode::kFenced);
}

TEST_F(RequestLoopTest, NewerAttachmentFailsRemoteReads) {
  group.fence.attachment.grant = 9;
  EXPECT_EQ(read_sectors(0, kSectorSize).error().code, ErrorCode::kFenced);
  EXPECT_TRUE(volume->has_ended());
}

TEST_F(RequestLoopTest, FullNodeFailsOnlyTheRefusedWrite) {
  refuse_requests<CommitRequest>(Reason::kNoSpace, [](NodeId, const CommitRequest& request) {
    const auto& mutation = std::get<Mutation>(request.operation);
    return mutation.kind == Mutation::Kind::kWrite && mutation.blocks.first == 0;
  });
  const auto refused_write = start_write(*volume, 0, kBlockSize, 'b');
  EXPECT_TRUE(write_bytes(kBlockSize, kBlockSize, 'c'));
  EXPECT_EQ(wait_for(refused_write).error().code, ErrorCode::kNoSpace);
}

TEST_F(RequestLoopTest, StatisticsCountTheTakeoversOfARequestLoop) {
  nodes.get_process(group.primary.node_id).set_paused(true);
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  world.run_for(1s);
  EXPECT_EQ(gateway->get_statistics().takeover_request_count(), 1);
}

TEST_F(RequestLoopTest, EndedExportSendsNoBarrierForItsLastRead) {
  size_t request_count = 0;
  nodes.find_refusal = [&](NodeId, const Message&) {
    ++request_count;
    return Reason::kUnknownMember;
  };
  start_read(*volume, 0, kBlockSize);
  world.run_for(100ms);
  assignments.clear_volumes();
  publish_assignments();
  request_count = 0;
  world.run_for(10s);
  EXPECT_EQ(request_count, 0);
}

TEST_F(RequestLoopTest, DetachReleasesTheOperationsOfAStalledLoop) {
  group.fence.attachment.grant = 9;  // So that the nodes allocate no buffer for the write.
  stall_request_loop(1s);
  const auto write = start_write(*volume, 0, kBlockSize, 'b');
  const auto read = start_read(*volume, kBlockSize, kBlockSize);
  assignments.clear_volumes();
  publish_assignments();
  EXPECT_EQ(write->value().error().code, ErrorCode::kFenced);
  EXPECT_EQ(read->value().error().code, ErrorCode::kFenced);
  volume.reset();
  const size_t used_bytes = get_used_buffer_bytes();
  world.run_for(2s);
  EXPECT_EQ(get_used_buffer_bytes(), used_bytes - 2 * kBlockSize);
}

}  // namespace
}  // namespace steadydisk
