#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The volume "bulk" is alone on gateway1, and reads or writes 1 MiB requests without a pause. Each
// node leads one of its groups.
class FairnessTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  FairnessTest() : ClusterFixture(3, uint64_t{4} << 30) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    ASSERT_TRUE(execute_request("create_volumes { names: 'bulk' size_bytes: 20971520 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'bulk' gateway: 'gateway1' }"));
    restart_bulk_requests(0s);
    world.run_for(300ms);
  }

  void restart_bulk_requests(Duration pause) {
    bulk_volume_.reset();
    world.run_for(pause);
    bulk_volume_ = open_export("bulk", 1);
    for (uint64_t index = 0; index < 5; ++index) {
      start_bulk_request(index * kExtentSize);
    }
  }

  // Returns the bulk requests that complete in 50 ms.
  size_t count_bulk_requests() {
    const size_t initial_count = bulk_count_;
    world.run_for(50ms);
    return bulk_count_ - initial_count;
  }

 private:
  static constexpr uint32_t kRequestBytes = 1 << 20;

  void start_bulk_request(uint64_t offset) {
    const auto on_done = [this, offset](const auto& result) {
      EXPECT_TRUE(result);
      ++bulk_count_;
      start_bulk_request(offset);
    };
    if (GetParam()) {
      bulk_volume_->write(offset, data_, on_done);
    } else {
      bulk_volume_->read(offset, kRequestBytes, on_done);
    }
  }

  Buffer data_ = Buffer::allocate_zeroed(kRequestBytes);
  size_t bulk_count_ = 0;
  std::unique_ptr<Volume> bulk_volume_;
};

TEST_P(FairnessTest, BulkVolumeYieldsOnlyWhileAnotherGatewayHasSmallRequests) {
  const size_t initial_count = count_bulk_requests();
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(110ms);
  ASSERT_TRUE(write_chunk(0, 3));
  const size_t contended_count = count_bulk_requests();
  EXPECT_GT(contended_count, 0);
  EXPECT_LT(contended_count, initial_count / 4);
  world.run_for(650ms);
  EXPECT_GT(count_bulk_requests(), initial_count * 3 / 4);
}

TEST_P(FairnessTest, ContendedRateDoesNotFallWithTheRoundTrip) {
  for (const Duration round_trip : {500us, 2000us, 6000us}) {
    world.get_network().get_options().latency = {round_trip / 2, round_trip / 2 + 50us};
    size_t request_count = 0;
    // The base latency is measured again after 10 s without a sample.
    restart_bulk_requests(11s);
    for (int interval = 0; interval < 14; ++interval) {
      start_write(0, 2);
      const size_t count = count_bulk_requests();
      request_count += interval >= 10 ? count : 0;
    }
    const double megabytes_per_second = static_cast<double>(request_count) * 1.048576 / 0.2;
    // The limit of each of the three primaries.
    const double max_rate = 3 * (GetParam() ? 44 : 88);
    EXPECT_GT(megabytes_per_second, 0.7 * max_rate) << "round_trip_us=" << round_trip / 1us;
    EXPECT_LT(megabytes_per_second, 1.1 * max_rate) << "round_trip_us=" << round_trip / 1us;
  }
}

INSTANTIATE_TEST_SUITE_P(IsWrite, FairnessTest, testing::Bool());

}  // namespace
}  // namespace steadydisk::sim
