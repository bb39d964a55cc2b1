#pragma once

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {

// Twelve nodes whose devices stall, under an open-loop load of 8 KiB writes on 96 groups. All
// durations are virtual, so they test the protocol and not the machine.
class DeviceStallFixture : public ClusterFixture {
 protected:
  explicit DeviceStallFixture(size_t node_count = 12, uint64_t device_size = 2ULL << 30)
      : ClusterFixture(node_count, device_size) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    for (size_t index = 0; index < 12; ++index) {
      const std::string name = fmt::format("v{}", index);
      ASSERT_TRUE(execute_request(
          fmt::format("create_volumes {{ names: '{}' size_bytes: {} }}", name, 8 * kExtentSize)));
      ASSERT_TRUE(execute_request(
          fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}", name, index % 2)));
      volumes.push_back(open_export(name, index % 2));
    }
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }

  // From now on, each device hangs for 20 ms after every `mean_interval`.
  void start_stalls(Duration mean_interval) {
    for (const auto& node : cluster.get_nodes()) {
      schedule_stall(node->get_disk(), mean_interval);
    }
  }

  // Returns the latencies in ascending order, once all writes have completed.
  std::vector<Duration> run_writes(Duration duration, Duration mean_interval = 250us) {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    Random& random = world.get_random("test");
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time;) {
      const uint64_t extent_offset = random.draw_below(8) * kExtentSize;
      const uint64_t offset = extent_offset + random.draw_below(64) * data_.size();
      ++pending_count;
      volumes[random.draw_below(volumes.size())]->write(
          offset, data_, [=, this, start_time = world.get_elapsed_time()](const Result<>& result) {
            EXPECT_TRUE(result);
            --pending_count;
            latencies->push_back(world.get_elapsed_time() - start_time);
          });
      world.run_for(random.draw_duration(0ns, 2 * mean_interval));
    }
    EXPECT_TRUE(wait_for_requests());
    std::ranges::sort(*latencies);
    return *latencies;
  }

  uint64_t count_hedged_entries() {
    world.run_for(1s);
    uint64_t count = 0;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      count += node.statistics().hedged_entry_count();
    }
    return count;
  }

  std::vector<std::unique_ptr<Volume>> volumes;

 private:
  void schedule_stall(SimulatedDisk& disk, Duration mean_interval) {
    const Duration delay = world.get_random("test").draw_duration(0ns, 2 * mean_interval);
    world.schedule_event(delay, lifetime_.bind([&disk] { disk.set_hanging(true); }));
    world.schedule_event(delay + 20ms, lifetime_.bind([this, &disk, mean_interval] {
      disk.set_hanging(false);
      schedule_stall(disk, mean_interval);
    }));
  }

  const Buffer data_ = make_test_data({0, 2}, 1);
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
