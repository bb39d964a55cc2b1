#include "gateway/export/volume_request.h"
#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"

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

// The volume "bulk" on gateway1 sends requests without a pause, and "quiet" sends 50 a second.
class FairnessTest : public ClusterFixture, public testing::WithParamInterface<BulkTraffic> {
 protected:
  static constexpr int kBusyIops = 10'000;
  static constexpr uint64_t kLinkBytesPerSecond = 250'000'000;

  struct Measurement {
    double link_utilization = 0;
    Duration mean_quiet_latency{};
  };
  struct Series {
    Measurement mean;
    Measurement worst;
  };

  FairnessTest() : ClusterFixture(3, uint64_t{4} << 30) {}

  // The bottleneck is what the volumes share: their gateway's link, or else the devices.
  void attach_volumes(size_t quiet_gateway_index) {
    ASSERT_TRUE(
        execute_request("create_volumes { names: ['bulk', 'quiet'] size_bytes: 25165824 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'bulk' gateway: 'gateway1' }"));
    ASSERT_TRUE(execute_request(fmt::format(
        "attach_volumes {{ names: 'quiet' gateway: 'gateway{}' }}", quiet_gateway_index)));
    bulk_volume_ = open_export("bulk", 1);
    quiet_volume_ = open_export("quiet", quiet_gateway_index);
    for (uint64_t index = 0; index < GetParam().queue_depth; ++index) {
      for (Volume* target : {bulk_volume_.get(), quiet_volume_.get()}) {
        ++pending_count;
        target->write(get_offset(index), data_, [this](const Result<>&) { --pending_count; });
      }
    }
    ASSERT_TRUE(wait_for_requests());
    if (quiet_gateway_index == 1) {
      get_gateway(1).set_network_profile({.bits_per_second = 8 * kLinkBytesPerSecond});
      return;
    }
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().get_options().time_per_byte = Duration(1s) / kLinkBytesPerSecond;
    }
  }

  // A device's time for the pieces that the bulk flow may keep queued, and for one in service.
  static Duration get_queue_time() {
    return Duration(1s) * (GetParam().is_write ? 3 : 2) * (72 << 10) / kLinkBytesPerSecond;
  }

  static bool has_large_requests() { return GetParam().request_bytes > kMaxPieceBytes; }

  void set_round_trip(Duration round_trip) {
    // The default would limit each connection to a third of the link.
    world.get_network().get_options().window_bytes = 4 << 20;
    world.get_network().get_options().latency = {round_trip / 2, round_trip / 2 + 50us};
  }

  void stop_bulk_requests() { bulk_volume_ = open_export("bulk", 1); }
  void start_bulk_requests() {
    for (uint64_t index = 0; index < GetParam().queue_depth; ++index) {
      start_bulk_request(get_offset(index));
    }
  }

  // Measures 400 ms after `settling_time`. Meanwhile gateway0 reads one block at `remote_iops`.
  Measurement measure_traffic(int remote_iops, Duration settling_time, int quiet_iops = 50) {
    run_small_requests(remote_iops, 50, settling_time);
    bulk_bytes_ = 0;
    quiet_count_ = 0;
    quiet_latency_sum_ = {};
    run_small_requests(remote_iops, quiet_iops, 400ms);
    return {bulk_bytes_ / 0.4 / kLinkBytesPerSecond, quiet_latency_sum_ / quiet_count_};
  }

  // `count` consecutive measurements while gateway0 is busy.
  Series measure_series(Duration settling_time, int count) {
    Series series{.worst = {.link_utilization = 1}};
    for (int index = 0; index < count; ++index) {
      const auto [utilization, latency] =
          measure_traffic(kBusyIops, index == 0 ? settling_time : 0s);
      series.mean.link_utilization += utilization / count;
      series.mean.mean_quiet_latency += latency / count;
      series.worst = {std::min(series.worst.link_utilization, utilization),
                      std::max(series.worst.mean_quiet_latency, latency)};
    }
    return series;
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

  void run_small_requests(int remote_iops, int quiet_iops, Duration duration) {
    for (int64_t index = 0; index < duration * kBusyIops / 1s; ++index) {
      if (remote_iops > 0 && index % (kBusyIops / remote_iops) == 0) {
        volume->read(0, kBlockSize, [](const auto& result) { EXPECT_TRUE(result); });
      }
      if (index % (kBusyIops / quiet_iops) == 0) {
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
  ASSERT_NO_FATAL_FAILURE(attach_volumes(1));
  start_bulk_requests();
  const Measurement sparse = measure_traffic(50, 500ms);
  EXPECT_GT(sparse.link_utilization, 0.9);
  EXPECT_LT(sparse.mean_quiet_latency, 3ms);
  const Measurement busy = measure_traffic(kBusyIops, 500ms);
  EXPECT_GT(busy.link_utilization, 0.5);
  EXPECT_LT(busy.mean_quiet_latency, sparse.mean_quiet_latency - 400us);
  EXPECT_GT(measure_traffic(0, 650ms).link_utilization, 0.9);
}

TEST_P(FairnessTest, BulkVolumeYieldsOnlyWhileAnotherGatewayHasSmallRequests) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  set_round_trip(100us);
  const Duration idle_latency = measure_traffic(kBusyIops, 0s).mean_quiet_latency;
  start_bulk_requests();
  // After 2 s, gateway1 has no sample from before its own queue.
  const Measurement sparse = measure_traffic(0, 2s);
  EXPECT_LT(sparse.mean_quiet_latency, idle_latency + get_queue_time() + 1ms);
  // The mean of only 20 requests varies by 8%, which is the margin of the next bound.
  const Measurement busy = measure_traffic(kBusyIops, 400ms, /*quiet_iops=*/200);
  EXPECT_LT(busy.mean_quiet_latency, idle_latency * 5 / 4 + get_queue_time());
  EXPECT_GT(busy.link_utilization, sparse.link_utilization / 2);
  const Measurement recovered = measure_traffic(0, 650ms);
  EXPECT_GT(recovered.link_utilization, sparse.link_utilization * 3 / 4);
  if (!GetParam().is_write) {
    EXPECT_LT(busy.mean_quiet_latency, sparse.mean_quiet_latency - 400us);
    EXPECT_GT(recovered.mean_quiet_latency, busy.mean_quiet_latency + 400us);
  }
}

// A busy gateway that starts to wait for its own window no longer counts as latency-sensitive.
TEST_P(FairnessTest, DelayOfAnotherGatewayStaysBounded) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  set_round_trip(100us);
  const Duration bound =
      measure_traffic(kBusyIops, 0s).mean_quiet_latency * 5 / 4 + get_queue_time();
  start_bulk_requests();
  measure_traffic(0, 2s);
  const Series busy = measure_series(400ms, has_large_requests() ? 15 : 3);
  EXPECT_LT(busy.mean.mean_quiet_latency, bound);
  EXPECT_LT(busy.worst.mean_quiet_latency, bound);
}

TEST_P(FairnessTest, DelayOfAnotherGatewayIsBoundedAtAnyRoundTrip) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  std::vector<double> utilizations;
  for (const Duration round_trip : {6000us, 2000us, 500us}) {
    SCOPED_TRACE(fmt::format("round_trip_us={}", round_trip / 1us));
    stop_bulk_requests();
    set_round_trip(round_trip);
    world.run_for(6s);  // The base latencies expire.
    const Duration bound =
        measure_traffic(kBusyIops, 0s).mean_quiet_latency * 5 / 4 + get_queue_time();
    start_bulk_requests();
    const Measurement first = measure_traffic(kBusyIops, 600ms);
    // The window of large requests settles at `bound`, so a mean of 20 requests can exceed it.
    EXPECT_LT(first.mean_quiet_latency, has_large_requests() ? bound + get_queue_time() : bound);
    EXPECT_GT(first.link_utilization, 0.5);
    const Measurement mean = measure_series(0s, has_large_requests() ? 5 : 1).mean;
    const bool may_exceed_bound =
        GetParam().is_write || (has_large_requests() && round_trip == 6ms);
    EXPECT_LT(mean.mean_quiet_latency, may_exceed_bound ? bound + get_queue_time() / 2 : bound);
    utilizations.push_back(mean.link_utilization);
  }
  // Every rate is between 70% and 110% of one value.
  EXPECT_GT(std::ranges::min(utilizations) / 0.7, std::ranges::max(utilizations) / 1.1);
}

TEST_P(FairnessTest, ContendedRateDoesNotFallWithTheRoundTrip) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(1));
  start_bulk_requests();
  for (const Duration round_trip : {500us, 2000us, 6000us}) {
    SCOPED_TRACE(fmt::format("round_trip_us={}", round_trip / 1us));
    set_round_trip(round_trip);
    const Measurement first = measure_traffic(kBusyIops, 3s);
    if (!has_large_requests()) {
      EXPECT_GT(first.link_utilization, 0.9);
      continue;
    }
    // Large requests take up to three periods to adapt to a longer path.
    const Series series = measure_series(round_trip == 6ms ? 3s : 0s, 5);
    // On a short path, large reads also take the jitter for a queue.
    const bool has_jitter = !GetParam().is_write && round_trip == 500us;
    EXPECT_GT(series.mean.link_utilization, has_jitter ? 0.8 : 0.9);
  }
}

INSTANTIATE_TEST_SUITE_P(Traffic, FairnessTest,
                         testing::Values(BulkTraffic{true, 1 << 20, 6},
                                         BulkTraffic{false, 1 << 20, 6},
                                         BulkTraffic{false, 8 << 10, 256}));

// FairnessTest exempts large requests from these targets. A single measurement misses one only with
// some seeds, so each test measures until it does.
using LargeWriteFairnessTest = FairnessTest;

// A batch passes the device's queue twice.
TEST_P(LargeWriteFairnessTest, BulkVolumeYieldsEachTimeAnotherGatewayIsBusy) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  set_round_trip(100us);
  start_bulk_requests();
  measure_traffic(0, 2s);
  Duration gain = Duration::max();
  for (int count = 0; count < 20 && gain > 400us; ++count) {
    const Measurement busy = measure_traffic(kBusyIops, 400ms, /*quiet_iops=*/200);
    gain = measure_traffic(0, 650ms).mean_quiet_latency - busy.mean_quiet_latency;
  }
  run_expected_failure([&] { EXPECT_GT(gain, 400us); });
}

TEST_P(LargeWriteFairnessTest, ContendedRateFillsTheLinkInEveryWindow) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(1));
  set_round_trip(6ms);
  start_bulk_requests();
  double utilization = measure_traffic(kBusyIops, 3s).link_utilization;
  for (int count = 0; count < 30 && utilization > 0.9; ++count) {
    utilization = measure_traffic(kBusyIops, 0s).link_utilization;
  }
  EXPECT_GT(utilization, 0.9);
}

TEST_P(LargeWriteFairnessTest, DelayOfAnotherGatewayIsBoundedFromTheStart) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  set_round_trip(500us);
  world.run_for(6s);  // The base latencies expire.
  const Duration bound =
      measure_traffic(kBusyIops, 0s).mean_quiet_latency * 5 / 4 + get_queue_time();
  start_bulk_requests();
  const Duration latency = measure_traffic(kBusyIops, 0s).mean_quiet_latency;
  run_expected_failure([&] { EXPECT_LT(latency, bound); });
}

TEST_P(LargeWriteFairnessTest, DelayOfAnotherGatewayIsBoundedInEveryWindow) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes(0));
  set_round_trip(500us);
  world.run_for(6s);  // The base latencies expire.
  const Duration bound =
      measure_traffic(kBusyIops, 0s).mean_quiet_latency * 5 / 4 + get_queue_time();
  start_bulk_requests();
  Duration latency = measure_traffic(kBusyIops, 600ms).mean_quiet_latency;
  for (int count = 0; count < 50 && latency < bound; ++count) {
    latency = measure_traffic(kBusyIops, 0s).mean_quiet_latency;
  }
  EXPECT_LT(latency, bound);
}

INSTANTIATE_TEST_SUITE_P(Traffic, LargeWriteFairnessTest,
                         testing::Values(BulkTraffic{true, 1 << 20, 6}));

}  // namespace
}  // namespace steadydisk::sim
