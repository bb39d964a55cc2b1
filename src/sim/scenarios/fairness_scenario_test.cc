#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

struct BulkTraffic {
  bool is_write;
  uint32_t request_bytes;
  uint32_t queue_depth;

  friend std::ostream& operator<<(std::ostream& stream, const BulkTraffic& traffic) {
    return stream << (traffic.is_write ? "write_" : "read_") << traffic.request_bytes;
  }
};

// The volume "bulk" sends requests without a pause, and "quiet" sends 50 a second. Both are on
// gateway1, whose link is the bottleneck.
class FairnessTest : public ClusterFixture, public testing::WithParamInterface<BulkTraffic> {
 protected:
  static constexpr int kBusyIops = 10'000;
  static constexpr uint64_t kLinkBytesPerSecond = 250'000'000;

  struct Measurement {
    double link_utilization = 0;
    Duration mean_quiet_latency{};
  };

  FairnessTest() : ClusterFixture(3, uint64_t{4} << 30) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    ASSERT_TRUE(
        execute_request("create_volumes { names: ['bulk', 'quiet'] size_bytes: 25165824 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: ['bulk', 'quiet'] gateway: 'gateway1' }"));
    bulk_volume_ = open_export("bulk", 1);
    quiet_volume_ = open_export("quiet", 1);
    for (uint64_t index = 0; index < GetParam().queue_depth; ++index) {
      for (Volume* target : {bulk_volume_.get(), quiet_volume_.get()}) {
        ++pending_count;
        target->write(get_offset(index), data_, [this](const Result<>&) { --pending_count; });
      }
    }
    ASSERT_TRUE(wait_for_requests());
    get_gateway(1).set_network_profile({.bits_per_second = 8 * kLinkBytesPerSecond});
    for (uint64_t index = 0; index < GetParam().queue_depth; ++index) {
      start_bulk_request(get_offset(index));
    }
  }

  // Measures 400 ms after `settling_time`. Meanwhile gateway0 reads one block at `remote_iops`.
  Measurement measure_traffic(int remote_iops, Duration settling_time) {
    run_small_requests(remote_iops, settling_time);
    bulk_bytes_ = 0;
    quiet_count_ = 0;
    quiet_latency_sum_ = {};
    run_small_requests(remote_iops, 400ms);
    return {bulk_bytes_ / 0.4 / kLinkBytesPerSecond, quiet_latency_sum_ / quiet_count_};
  }

 private:
  static uint64_t get_offset(uint64_t index) {
    return index % 6 * kExtentSize + index / 6 * 2 * GetParam().request_bytes;
  }

  void start_request(Volume& target, uint64_t offset, uint32_t size_bytes, auto on_success) {
    const auto on_done = [on_success](const auto& result) {
      EXPECT_TRUE(result);
      on_success();
    };
    if (GetParam().is_write) {
      target.write(offset, data_.get_slice(0, size_bytes), on_done);
    } else {
      target.read(offset, size_bytes, on_done);
    }
  }

  void start_bulk_request(uint64_t offset) {
    start_request(*bulk_volume_, offset, GetParam().request_bytes, [this, offset] {
      bulk_bytes_ += GetParam().request_bytes;
      start_bulk_request(offset);
    });
  }

  void run_small_requests(int remote_iops, Duration duration) {
    for (int64_t index = 0; index < duration * kBusyIops / 1s; ++index) {
      if (remote_iops > 0 && index % (kBusyIops / remote_iops) == 0) {
        volume->read(0, kBlockSize, [](const auto& result) { EXPECT_TRUE(result); });
      }
      if (index % (kBusyIops / 50) == 0) {
        start_request(*quiet_volume_, get_offset(quiet_count_ % 6), kBlockSize,
                      [this, start_time = world.get_elapsed_time()] {
                        quiet_latency_sum_ += world.get_elapsed_time() - start_time;
                        ++quiet_count_;
                      });
      }
      world.run_for(Duration(1s) / kBusyIops);
    }
  }

  Buffer data_ = make_test_data({0, GetParam().request_bytes / kBlockSize}, 1);
  double bulk_bytes_ = 0;
  int64_t quiet_count_ = 0;
  Duration quiet_latency_sum_{};
  std::unique_ptr<Volume> bulk_volume_;
  std::unique_ptr<Volume> quiet_volume_;
};

TEST_P(FairnessTest, BulkVolumeShortensItsQueueOnlyWhileAnotherGatewayIsBusy) {
  const Measurement sparse = measure_traffic(50, 500ms);
  EXPECT_GT(sparse.link_utilization, 0.9);
  EXPECT_LT(sparse.mean_quiet_latency, 3ms);
  const Measurement busy = measure_traffic(kBusyIops, 500ms);
  EXPECT_GT(busy.link_utilization, 0.5);
  EXPECT_LT(busy.mean_quiet_latency, sparse.mean_quiet_latency - 400us);
  EXPECT_GT(measure_traffic(0, 650ms).link_utilization, 0.9);
}

TEST_P(FairnessTest, ContendedRateDoesNotFallWithTheRoundTrip) {
  // The default would limit each connection to a third of the link.
  world.get_network().get_options().window_bytes = 4 << 20;
  for (const Duration round_trip : {2ms, 6ms}) {
    world.get_network().get_options().latency = {round_trip / 2, round_trip / 2 + 50us};
    EXPECT_GT(measure_traffic(kBusyIops, 3s).link_utilization, 0.9)
        << "round_trip_us=" << round_trip / 1us;
  }
}

INSTANTIATE_TEST_SUITE_P(Traffic, FairnessTest,
                         testing::Values(BulkTraffic{true, 1 << 20, 6},
                                         BulkTraffic{false, 1 << 20, 6},
                                         BulkTraffic{false, 8 << 10, 256}));

}  // namespace
}  // namespace steadydisk::sim
