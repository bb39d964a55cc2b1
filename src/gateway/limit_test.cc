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

// The parameters are the size of the bulk requests, and whether they are writes.
class LimitedLogTest : public LimitTest,
                       public testing::WithParamInterface<std::tuple<uint32_t, bool>> {
 protected:
  void repeat_bulk_request() {
    const auto [size, is_write] = GetParam();
    const auto repeat = [this](const auto& result) {
      bulk_bytes += result ? std::get<0>(GetParam()) : 0;
      if (process.get_time() < end_time) {
        repeat_bulk_request();
      }
    };
    if (is_write) {
      volume->write(kExtentSize, Buffer::copy_from(std::vector<std::byte>(size)), repeat);
    } else {
      volume->read(kExtentSize, size, repeat);
    }
  }

  const Instant end_time = process.get_time() + 2s;
  double bulk_bytes = 0;
};

TEST_P(LimitedLogTest, LogAndSmallReadsDoNotWaitForBulkRequests) {
  constexpr uint64_t kBytesPerSecond = 10 << 20;
  constexpr uint32_t kAppendBytes = 8 << 10;
  ASSERT_TRUE(write_bytes(0, kAppendBytes, 'a'));
  set_limits(0, kBytesPerSecond);
  const Instant start_time = process.get_time();
  for (int depth = 0; depth < 16; ++depth) {
    repeat_bulk_request();
  }
  uint64_t offset = kAppendBytes;
  for (; process.get_time() < end_time; offset += kAppendBytes) {
    const Instant request_time = process.get_time();
    ASSERT_TRUE(write_bytes(offset, kAppendBytes, 'a'));
    ASSERT_TRUE(read_sectors(offset, kSectorSize));
    ASSERT_LT(process.get_time() - request_time, 3ms) << "offset=" << offset;
    world.run_for(10ms);
  }
  const double allowed_bytes = (process.get_time() - start_time) / 1.0s * kBytesPerSecond;
  EXPECT_NEAR(bulk_bytes + offset, allowed_bytes, std::get<0>(GetParam()) + 0.2 * kBytesPerSecond);
}

INSTANTIATE_TEST_SUITE_P(Shapes, LimitedLogTest,
                         testing::Combine(testing::Values(128 << 10, 4 << 20), testing::Bool()));

TEST_F(LimitTest, AllClassesTogetherKeepTheLimit) {
  set_limits(100, 0);
  start_reads(1000, kBlockSize);
  start_reads(1000, 128 << 10);
  std::vector<Future<void>> writes(1000);
  std::ranges::generate(writes, [&] { return start_write(*volume, 0, kBlockSize, 'a'); });
  world.run_for(5s);
  const auto write_count =
      std::ranges::count_if(writes, [](const Future<void>& write) { return write->has_value(); });
  EXPECT_NEAR(completed_count + write_count, 510, 10);
  EXPECT_GE(write_count, 100);
}

TEST_F(LimitTest, AppendDoesNotOvertakeAnOverlappingThrottledWrite) {
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  set_limits(10, 0);
  for (int index = 0; index < 5; ++index) {
    start_write(*volume, kExtentSize, kBlockSize, 'x');
  }
  const Future<void> earlier_write = start_write(*volume, 2 * kBlockSize, kBlockSize, 'b');
  ASSERT_TRUE(write_bytes(kBlockSize, 2 * kBlockSize, 'c'));
  ASSERT_TRUE(wait_for(earlier_write));
  EXPECT_EQ(read_sectors(2 * kBlockSize, kSectorSize).value(), "c");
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
