#pragma once

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {

// Eight nodes under an open-loop load of 8 KiB requests, half of them writes, from two gateways on
// 32 groups. All durations are virtual, so they test the protocol and not the machine.
class GrayFixture : public ClusterFixture {
 protected:
  using Causes = std::map<std::string, std::string>;  // By node name.
  struct Latencies {
    LatencyHistogram writes;
    LatencyHistogram reads;
  };

  GrayFixture() : ClusterFixture(8, /*device_size=*/512 << 20) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    for (size_t index = 0; index < 4; ++index) {
      const std::string name = fmt::format("v{}", index);
      ASSERT_TRUE(execute_request(
          fmt::format("create_volumes {{ names: '{}' size_bytes: {} }}", name, 8 * kExtentSize)));
      ASSERT_TRUE(execute_request(
          fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}", name, index % 2)));
      volumes_.push_back(open_export(name, index % 2));
    }
    run_load(1s);
    idle = run_load(2s);
    ASSERT_GT(get_victim_info().primary_count(), 0);
  }

  // Returns the latencies of the requests that it has started, once they have all completed.
  Latencies run_load(Duration duration, Duration mean_interval = 1ms) {
    const auto latencies = std::make_shared<Latencies>();
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time;) {
      start_request(latencies);
      world.run_for(world.get_random("test").draw_duration(0ns, 2 * mean_interval));
    }
    EXPECT_TRUE(wait_for_requests());
    return *latencies;
  }

  void expect_idle_latency(const Latencies& latencies) const {
    EXPECT_LE(latencies.writes.get_quantile(0.99) / 1us, idle.writes.get_quantile(0.99) * 3 / 2us);
    EXPECT_LE(latencies.reads.get_quantile(0.99) / 1us, idle.reads.get_quantile(0.99) * 3 / 2us);
  }

  // While limited, the victim runs for 10 ms of every 100 ms.
  void set_cpu_limited(bool is_limited) {
    cpu_limit_lifetime_.reset();
    victim.get_process().set_paused(is_limited);
    if (is_limited) {
      world.schedule_event(
          90ms, cpu_limit_lifetime_.bind([this] { victim.get_process().set_paused(false); }));
      world.schedule_event(100ms, cpu_limit_lifetime_.bind([this] { set_cpu_limited(true); }));
    }
  }

  Causes list_slow_causes() {
    Causes causes;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      if (node.is_slow()) {
        causes[node.name()] = node.slow_cause();
      }
    }
    return causes;
  }
  proto::NodeInfo get_victim_info() {
    const proto::ClusterStatus status = get_status();
    return *std::ranges::find(status.nodes(), victim.get_name(), &proto::NodeInfo::name);
  }
  uint64_t count_handoffs() {
    return get_gateway(0).get_gateway()->get_statistics().handoff_count() +
           get_gateway(1).get_gateway()->get_statistics().handoff_count();
  }

  NodeHost& victim = *cluster.get_nodes()[2];
  Latencies idle;

 private:
  std::vector<std::unique_ptr<Volume>> volumes_;
  const Buffer data_ = make_test_data({0, 2}, 1);
  Lifetime cpu_limit_lifetime_;

  void start_request(const std::shared_ptr<Latencies>& latencies) {
    Random& random = world.get_random("test");
    Volume& target = *volumes_[random.draw_below(volumes_.size())];
    const uint64_t extent_offset = random.draw_below(8) * kExtentSize;
    const uint64_t offset = extent_offset + random.draw_below(32) * data_.size();
    const bool is_write = random.draw_chance(0.5);
    const auto on_done = [=, this, start_time = world.get_elapsed_time()](const auto& result) {
      EXPECT_TRUE(result);
      --pending_count;
      (is_write ? latencies->writes : latencies->reads)
          .record(world.get_elapsed_time() - start_time);
    };
    ++pending_count;
    if (is_write) {
      target.write(offset, data_, on_done);
    } else {
      target.read(offset, data_.size(), on_done);
    }
  }
};

}  // namespace steadydisk::sim
