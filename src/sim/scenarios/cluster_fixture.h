#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "sim/cluster/replica_checker.h"
#include "sim/cluster/simulation_log.h"
#include "store/store_test_harness.h"

namespace steadydisk::sim {

// A whole cluster with the volume "v", which has one group and is attached to gateway0. The test
// writes it in chunks, and the fixture remembers the acknowledged contents of each.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr uint32_t kChunkBlocks = 16;
  static constexpr uint32_t kChunkBytes = kChunkBlocks * kBlockSize;
  static constexpr uint32_t kChunkCount = kBlocksPerExtent / kChunkBlocks;
  using Seeds = std::array<uint64_t, kChunkCount>;  // Zero stands for a chunk of zeros.

  explicit ClusterFixture(size_t node_count, uint64_t device_size = 32 << 20,
                          Duration scrub_interval = 24h)
      : ClusterFixture(Scenario{.node_count = node_count,
                                .device_size = device_size,
                                .log_cache_bytes = 256 << 10,
                                .scrub_interval = scrub_interval,
                                .disk_latency = {20us, 200us}}) {}
  explicit ClusterFixture(Scenario scenario) : scenario_(std::move(scenario)) {
    log_.set_cluster(&cluster);
  }
  ~ClusterFixture() override { log_.set_cluster(nullptr); }

  void SetUp() override {
    world.run_for(2s);
    ASSERT_TRUE(execute_request("create_volumes { names: 'v' size_bytes: 4194304 }"));
    prepare_first_attachment();
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
    volume = open_export("v");
    ASSERT_TRUE(write_all_chunks(1));
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  void TearDown() override { EXPECT_EQ(violations_.get_first(), std::nullopt); }

  virtual void prepare_first_attachment() {}

  // Call before SetUp(). The newest manager then leads a catalog of a version without guests.
  void create_old_catalog(FormatVersion version) {
    select_cluster_version(version);
    world.run_for(2s);
    select_cluster_version(kNewestVersion);
    world.run_for(10s);
  }

  // Call before SetUp().
  void select_cluster_version(FormatVersion version) {
    Host& manager = *cluster.get_managers().front();
    manager.crash(CrashKind::kKill);
    manager.install_version(version);
    manager.start();
  }

  // It applies to each host from its next start.
  void add_feature(Feature feature) { scenario_.features.insert(feature); }

  // `text` is an AdminRequest in Protobuf's text format.
  Result<proto::AdminReply> execute_request(const std::string& text) {
    proto::AdminRequest request;
    STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
    return cluster.execute_admin_request(request);
  }
  proto::ClusterStatus get_status() { return execute_request("get_status {}").value().status(); }
  proto::GroupInfo get_group() {
    return execute_request("list_volumes { name: 'v' }").value().volumes(0).groups(0);
  }
  // The nodes of the group's voters, the primary first.
  std::vector<NodeHost*> list_voters() {
    const proto::GroupInfo group = get_group();
    std::vector<NodeHost*> voters;
    for (const auto& node : cluster.get_nodes()) {
      if (std::ranges::count(group.nodes(), node->get_name()) > 0) {
        voters.insert(node->get_name() == group.primary() ? voters.begin() : voters.end(),
                      node.get());
      }
    }
    return voters;
  }
  // One of these nodes has the group's spare, which would store a late write.
  void set_non_voter_disks_hanging(const std::vector<NodeHost*>& voters, bool is_hanging) {
    for (const auto& node : cluster.get_nodes()) {
      if (std::ranges::count(voters, node.get()) == 0) {
        node->get_disk().set_hanging(is_hanging);
      }
    }
  }
  Violation wait_until_healthy() {
    Violation violation;
    for (int attempt = 0; attempt < 90; ++attempt) {
      world.run_for(1s);
      const proto::ClusterStatus status = get_status();
      violation = status.health() == "ok" ? check_replicas(cluster)
                                          : fmt::format("{}", fmt::join(status.causes(), "; "));
      if (!violation) {
        break;
      }
    }
    return violation;
  }

  GatewayHost& get_gateway(size_t index) { return *cluster.get_gateways()[index]; }
  std::unique_ptr<Volume> open_export(const std::string& name, size_t gateway_index = 0) {
    return get_gateway(gateway_index).get_gateway()->open_volume(name).value();
  }
  static Buffer make_chunk(uint32_t chunk, uint64_t seed) {
    return seed == 0 ? Buffer::allocate_zeroed(kChunkBytes)
                     : make_test_data({chunk * kChunkBlocks, kChunkBlocks}, seed);
  }

  void start_write(uint32_t chunk, uint64_t seed) {
    ++pending_count;
    auto on_done = [this, chunk, seed](const Result<>& result) {
      --pending_count;
      if (result) {
        acknowledged_seeds[chunk] = seed;
      } else {
        errors.push_back(result.error().code);
      }
    };
    if (seed == 0) {
      volume->write_zeroes(chunk * kChunkBytes, kChunkBytes, on_done);
    } else {
      volume->write(chunk * kChunkBytes, make_chunk(chunk, seed), on_done);
    }
  }
  // Fails the test if the read returns other data than that of `seed`.
  void start_read(Volume& source, uint32_t chunk, uint64_t seed) {
    ++pending_count;
    source.read(chunk * kChunkBytes, kChunkBytes, [=, this](Result<std::vector<Buffer>> buffers) {
      --pending_count;
      if (!buffers) {
        errors.push_back(buffers.error().code);
        return;
      }
      std::vector<std::byte> bytes;
      for (const Buffer& buffer : *buffers) {
        bytes.insert(bytes.end(), buffer.data(), buffer.data() + buffer.size());
      }
      EXPECT_TRUE(std::ranges::equal(bytes, make_chunk(chunk, seed).get_bytes()))
          << "chunk=" << chunk << " expected_seed=" << seed;
    });
  }
  void start_reads(Volume& source, const Seeds& seeds) {
    for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
      start_read(source, chunk, seeds[chunk]);
    }
  }
  // True if every request has finished, and none has failed since the last call.
  bool wait_for_requests(Duration timeout = 60s) {
    const bool is_finished = world.run_until([&] { return pending_count == 0; }, timeout);
    last_errors = std::exchange(errors, {});
    return is_finished && last_errors.empty();
  }
  bool write_chunk(uint32_t chunk, uint64_t seed) {
    start_write(chunk, seed);
    return wait_for_requests();
  }
  bool write_all_chunks(uint64_t seed) {
    for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
      if (!write_chunk(chunk, seed)) {
        return false;
      }
    }
    return true;
  }
  bool verify_volume() {
    start_reads(*volume, acknowledged_seeds);
    return wait_for_requests();
  }

  SimulatedWorld world{1U + GTEST_FLAG_GET(random_seed)};

 private:
  SimulationLog log_{world, spdlog::level::off};
  Scenario scenario_;
  ViolationLog violations_;

 protected:
  Cluster cluster{world, scenario_, violations_};
  std::unique_ptr<Volume> volume;
  Seeds acknowledged_seeds{};
  size_t pending_count = 0;
  std::vector<ErrorCode> errors;
  std::vector<ErrorCode> last_errors;
};

}  // namespace steadydisk::sim
