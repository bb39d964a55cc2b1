#include <list>

#include "base/histogram.h"
#include "base/rare_path.h"
#include "sim/scenarios/cluster_fixture.h"
#include "sim/scenarios/gray_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

struct ExcessTraffic {
  uint32_t request_bytes;
  uint32_t queue_depth;

  friend std::ostream& operator<<(std::ostream& stream, const ExcessTraffic& traffic) {
    return stream << traffic.request_bytes << "_at_depth_" << traffic.queue_depth;
  }
};

// Closed loops on gateway1 saturate the devices. Each gateway also has one volume with an open
// loop, whose rate exceeds an equal share. Half of all requests are writes.
class BaseLoadTest : public ClusterFixture, public testing::WithParamInterface<ExcessTraffic> {
 protected:
  static constexpr int kBusyVolumeCount = 60;
  static constexpr int kBaseIops = 1000;

  struct Measurement {
    Duration base_p99{};
    uint64_t base_count = 0;
    uint64_t excess_bytes = 0;
    uint64_t min_volume_bytes = UINT64_MAX;
  };

  BaseLoadTest() : ClusterFixture(4, uint64_t{4} << 30) {}

  void attach_volumes() {
    std::string names = "names: 'quiet'";
    for (int index = 0; index < kBusyVolumeCount; ++index) {
      names += fmt::format(" names: 'busy{}'", index);
    }
    ASSERT_TRUE(execute_request(
        fmt::format("create_volumes {{ {} size_bytes: {} }}", names, kVolumeBytes)));
    ASSERT_TRUE(execute_request(fmt::format("attach_volumes {{ {} gateway: 'gateway1' }}", names)));
    quiet_volume_ = open_export("quiet", 1);
    for (int index = 0; index < kBusyVolumeCount; ++index) {
      clients_.push_back({open_export(fmt::format("busy{}", index), 1)});
    }
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().get_options().time_per_byte = 4ns;
    }
  }

  void start_excess_load() {
    for (Client& client : clients_) {
      for (uint32_t index = 0; index < GetParam().queue_depth; ++index) {
        start_excess_request(client);
      }
    }
  }

  // As a guest does after its host was paused for `duration`.
  void start_base_backlog(Duration duration) {
    for (int64_t index = 0; index < duration * kBaseIops / 1s; ++index) {
      start_request(*quiet_volume_, 8 << 10, [] {});
    }
  }

  Measurement run_base_load(Duration duration) {
    base_latencies_ = {};
    for (Client& client : clients_) {
      client.completed_bytes = 0;
    }
    for (int64_t index = 0; index < duration * kBaseIops / 1s; ++index) {
      for (Volume* target : {volume.get(), quiet_volume_.get()}) {
        start_request(*target, 8 << 10, [this, start_time = world.get_elapsed_time()] {
          base_latencies_.record(world.get_elapsed_time() - start_time);
        });
      }
      world.run_for(Duration(1s) / kBaseIops);
    }
    Measurement measurement{base_latencies_.get_quantile(0.99), base_latencies_.get_count()};
    for (const Client& client : clients_) {
      measurement.excess_bytes += client.completed_bytes;
      measurement.min_volume_bytes = std::min(measurement.min_volume_bytes, client.completed_bytes);
    }
    return measurement;
  }

 private:
  static constexpr uint32_t kVolumeBytes = 4 << 20;

  struct Client {
    std::unique_ptr<Volume> volume;
    uint64_t completed_bytes = 0;
  };

  void start_request(Volume& target, uint32_t size_bytes, auto on_success) {
    const auto on_done = [on_success](const auto& result) {
      EXPECT_TRUE(result);
      on_success();
    };
    Random& random = world.get_random("test");
    const uint64_t offset = random.draw_below(kVolumeBytes / size_bytes) * size_bytes;
    if (random.draw_below(2) == 0) {
      target.write(offset, data_.get_slice(0, size_bytes), on_done);
    } else {
      target.read(offset, size_bytes, on_done);
    }
  }

  void start_excess_request(Client& client) {
    start_request(*client.volume, GetParam().request_bytes, [this, &client] {
      client.completed_bytes += GetParam().request_bytes;
      start_excess_request(client);
    });
  }

  Buffer data_ = make_test_data({0, GetParam().request_bytes / kBlockSize}, 1);
  LatencyHistogram base_latencies_;
  std::unique_ptr<Volume> quiet_volume_;
  std::list<Client> clients_;
};

TEST_P(BaseLoadTest, QuietVolumesKeepTheirRateAndLatencyUnderOverload) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes());
  run_base_load(5s);
  start_excess_load();
  const auto check_one_second = [&] {
    const Measurement measurement = run_base_load(1s);
    EXPECT_NEAR(measurement.base_count, 2 * kBaseIops, 20);
    EXPECT_LT(measurement.base_p99, kLateWriteLatency);
    EXPECT_GT(measurement.min_volume_bytes, measurement.excess_bytes / kBusyVolumeCount / 4);
    return measurement.excess_bytes;
  };
  run_base_load(2s);
  const uint64_t batch_count = get_rare_path_counters()["node.deferred_batch"];
  const uint64_t healthy_bytes = check_one_second();
  EXPECT_GT(get_rare_path_counters()["node.deferred_batch"], batch_count);
  list_voters()[0]->get_process().set_paused(true);
  run_base_load(1s);
  EXPECT_GT(check_one_second(), healthy_bytes / 2);
}

INSTANTIATE_TEST_SUITE_P(Traffic, BaseLoadTest,
                         testing::Values(ExcessTraffic{8 << 10, 256}, ExcessTraffic{8 << 10, 16},
                                         ExcessTraffic{256 << 10, 4}));

using BaseBacklogTest = BaseLoadTest;

TEST_P(BaseBacklogTest, QuietVolumeDrainsItsBacklogUnderOverload) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes());
  run_base_load(5s);
  start_excess_load();
  run_base_load(500ms);
  start_base_backlog(1500ms);
  run_base_load(5s);
  const Measurement measurement = run_base_load(500ms);
  EXPECT_NEAR(measurement.base_count, kBaseIops, 20);
  EXPECT_LT(measurement.base_p99, kLateWriteLatency);
}

INSTANTIATE_TEST_SUITE_P(Traffic, BaseBacklogTest, testing::Values(ExcessTraffic{8 << 10, 256}));

using LateBaseLoadTest = BaseLoadTest;

TEST_P(LateBaseLoadTest, QuietVolumeThatStartsUnderOverloadGetsItsRate) {
  ASSERT_NO_FATAL_FAILURE(attach_volumes());
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().time_per_byte = 16ns;  // An equal share is then below kBaseIops.
  }
  start_excess_load();
  world.run_for(500ms);
  run_base_load(2s);
  const Measurement measurement = run_base_load(500ms);
  // The count alone can pass while the volume still has a backlog.
  run_expected_failure([&] {
    EXPECT_LT(measurement.base_p99 / 1us, kLateWriteLatency / 1us)
        << "base_count=" << measurement.base_count;
    EXPECT_GT(measurement.base_count, kBaseIops * 9 / 10);
  });
}

INSTANTIATE_TEST_SUITE_P(Traffic, LateBaseLoadTest, testing::Values(ExcessTraffic{8 << 10, 256}));

// As on a host that is short of CPU time, the delay does not depend on what the gateway sends.
class DelayedGatewayTest : public GrayFixture {
 protected:
  static constexpr Duration kMaxDelay = 400ms;

  void vary_delay() {
    world.get_network().set_host_delay("gateway0",
                                       world.get_random("delay").draw_duration(0ms, kMaxDelay));
    world.schedule_event(20ms, lifetime_.bind([this] { vary_delay(); }));
  }
  void end_delay() {
    lifetime_.reset();
    world.get_network().set_host_delay("gateway0", 0ms);
  }

 private:
  Lifetime lifetime_;
};

TEST_F(DelayedGatewayTest, BaseLoadHasNoGrowingBacklog) {
  world.get_network().get_options().latency = {650us, 4ms};
  run_load(8s);
  vary_delay();
  const Latencies latencies = run_load(20s);
  EXPECT_LT(latencies.writes.get_quantile(1) / 1ms, 10 * kMaxDelay / 1ms);
  EXPECT_LT(latencies.reads.get_quantile(1) / 1ms, 10 * kMaxDelay / 1ms);
}

// About one in four starts shows the issue. Otherwise writes take up to about 3 * kMaxDelay.
TEST_F(DelayedGatewayTest, StartOfTheDelayCausesNoBacklog) {
  world.get_network().get_options().latency = {650us, 4ms};
  Duration max_latency{};
  for (int count = 0; count < 50 && max_latency < 5 * kMaxDelay; ++count) {
    run_load(8s);
    vary_delay();
    max_latency = run_load(3s).writes.get_quantile(1);
    end_delay();
  }
  run_expected_failure([&] { EXPECT_LT(max_latency / 1ms, 5 * kMaxDelay / 1ms); });
}

}  // namespace
}  // namespace steadydisk::sim
