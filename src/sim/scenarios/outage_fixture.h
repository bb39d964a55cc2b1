#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "sim/cluster/simulation_log.h"
#include "store/store_test_harness.h"

namespace steadydisk::sim {

// The twelve nodes and the devices of `bench storm` with the manager's default timeouts, under an
// open-loop load of 8 KiB writes. All durations are virtual, and the daemons use no CPU time.
class OutageFixture : public testing::Test {
 protected:
  struct Write {
    Duration start_time{};
    Duration latency{};
    size_t volume_index = 0;
    size_t group_index = 0;
  };

  ~OutageFixture() override {
    if (log_) {
      log_->set_cluster(nullptr);
    }
  }
  void TearDown() override { EXPECT_EQ(violations_.get_first(), std::nullopt); }

  // Each volume has eight groups, with 256 KiB of data in each.
  void start_cluster(size_t volume_count,
                     spdlog::level::level_enum log_level = spdlog::level::off) {
    log_.emplace(world, log_level);
    log_->set_cluster(&cluster.emplace(world, scenario, violations_));
    world.run_for(2s);
    for (size_t index = 0; index < volume_count; ++index) {
      execute_request(
          fmt::format("create_volumes {{ names: 'v{}' size_bytes: {} }}", index, 8 * kExtentSize));
      execute_request(
          fmt::format("attach_volumes {{ names: 'v{}' gateway: 'gateway{}' }}", index, index % 2));
      Gateway& gateway = *cluster->get_gateways()[index % 2]->get_gateway();
      volumes_.push_back(gateway.open_volume(fmt::format("v{}", index)).value());
      for (size_t group_index = 0; group_index < 8; ++group_index) {
        start_write(index, group_index, 0, make_test_data({0, 64}, 1));
      }
      EXPECT_TRUE(world.run_until([&] { return pending_count_ == 0; }));
    }
  }

  proto::AdminReply execute_request(const std::string& text) {
    proto::AdminRequest request;
    STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
    return cluster->execute_admin_request(request).value();
  }

  void set_nodes_paused(const std::vector<size_t>& indexes, bool is_paused) {
    for (const size_t index : indexes) {
      cluster->get_nodes()[index]->get_process().set_paused(is_paused);
    }
  }

  // Returns the writes that have completed since the last call, the slowest first.
  std::vector<Write> run_writes(Duration duration, Duration mean_interval = 500us) {
    Random& random = world.get_random("test");
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time;) {
      const size_t volume_index = random.draw_below(volumes_.size());
      const size_t group_index = random.draw_below(8);
      start_write(volume_index, group_index, random.draw_below(8) * data_.size(), data_);
      world.run_for(random.draw_duration(0ns, 2 * mean_interval));
    }
    std::ranges::sort(writes_, std::greater(), &Write::latency);
    return std::exchange(writes_, {});
  }
  size_t get_pending_count() const { return pending_count_; }

  SimulatedWorld world{1U + GTEST_FLAG_GET(random_seed)};
  Scenario scenario{.node_count = 12,
                    .device_size = 6ULL << 30,
                    .log_cache_bytes = 32 << 20,
                    .scrub_interval = 24h,
                    .disk_latency = {1us, 2us},
                    .device_profile = DeviceProfile::kFiora,
                    .rebalance_delay = ManagerOptions().rebalance_delay,
                    .rack_timeout = ManagerOptions().rack_timeout};

 private:
  void start_write(size_t volume_index, size_t group_index, uint64_t offset, const Buffer& data) {
    ++pending_count_;
    volumes_[volume_index]->write(
        group_index * kExtentSize + offset, data,
        [=, this, start_time = world.get_elapsed_time()](const Result<>& result) {
          EXPECT_TRUE(result);
          --pending_count_;
          writes_.push_back(
              {start_time, world.get_elapsed_time() - start_time, volume_index, group_index});
        });
  }

  std::optional<SimulationLog> log_;
  ViolationLog violations_;
  const Buffer data_ = make_test_data({0, 2}, 1);
  std::vector<Write> writes_;
  size_t pending_count_ = 0;

 protected:
  std::optional<Cluster> cluster;

 private:
  std::vector<std::unique_ptr<Volume>> volumes_;
};

}  // namespace steadydisk::sim
