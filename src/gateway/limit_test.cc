#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

class LimitTest : public GatewayTest {
 protected:
  void set_limits(uint64_t iops, uint64_t bytes_per_second) {
    proto::VolumeLimits& limits = *assignments.mutable_volumes(0)->mutable_limits();
    limits.set_iops(iops);
    limits.set_bytes_per_second(bytes_per_second);
    publish_assignments();
  }
  void start_reads(size_t count, uint32_t size) {
    pending_count += count;
    for (size_t index = 0; index < count; ++index) {
      volume->read(0, size, [this](const auto& result) {
        --pending_count;
        completed_count += result ? 1 : 0;
      });
    }
  }

  size_t pending_count = 0;
  double completed_count = 0;
};

TEST_F(LimitTest, IdleTimeSavesOnlyATenthOfASecondOfRequests) {
  set_limits(100, 0);
  world.run_for(10s);
  start_reads(1000, kBlockSize);
  world.run_for(2s);
  EXPECT_NEAR(completed_count, 210, 2);
}

TEST_F(LimitTest, BackgroundReadsOfTheVolumeCountToo) {
  set_limits(100, 0);
  world.run_for(10s);
  for (int index = 0; index < 1000; ++index) {
    volume->read(0, kBlockSize, [this](const auto&) { ++completed_count; },
                 {.is_background = true});
  }
  world.run_for(2s);
  EXPECT_NEAR(completed_count, 210, 2);
}

TEST_F(LimitTest, BandwidthCountsDataButNotZeroes) {
  set_limits(0, 1 << 20);
  ASSERT_TRUE(write_zeroes(0, 2 * kExtentSize));
  start_reads(100, 256 << 10);
  world.run_for(5s);
  EXPECT_NEAR(completed_count, 20, 1);
}

TEST_F(LimitTest, NewLimitAppliesToWaitingRequestsAndSurvivesARestart) {
  set_limits(1, 0);
  start_reads(100, kBlockSize);
  set_limits(0, 0);
  EXPECT_EQ(completed_count, 100);

  set_limits(10, 0);
  restart_gateway();
  volume = open_volume("v1");
  start_reads(100, kBlockSize);
  world.run_for(1s);
  EXPECT_NEAR(completed_count, 110, 2);
}

TEST_F(LimitTest, ThrottledWriteOfAClosedHandleNeverLands) {
  set_limits(1, 0);
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  start_write(*volume, 0, kBlockSize, 'b');
  volume = open_volume("v1");
  world.run_for(5s);
  EXPECT_EQ(read_sectors(0, kSectorSize).value(), "a");
}

}  // namespace
}  // namespace steadydisk
