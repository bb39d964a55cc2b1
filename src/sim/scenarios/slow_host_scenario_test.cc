#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// All durations are virtual, so they test the protocol and not the machine.
class SlowHostTest : public ClusterFixture {
 protected:
  SlowHostTest() : ClusterFixture(4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    voters = list_voters();
  }

  static void set_device_latency(NodeHost& node, Duration latency) {
    node.get_disk().get_options().latency = {latency, latency + 200us};
  }
  // Overwrites the first `chunk_count` chunks in turn, and returns the highest latency.
  Duration write_for(Duration duration, uint32_t chunk_count = 4) {
    Duration maximum{};
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time; world.run_for(2ms)) {
      const Duration start_time = world.get_elapsed_time();
      ++write_count_;
      EXPECT_TRUE(write_chunk(write_count_ % chunk_count, write_count_));
      maximum = std::max(maximum, world.get_elapsed_time() - start_time);
    }
    return maximum;
  }
  proto::GatewayStatistics get_gateway_statistics() {
    world.run_for(1ms);
    return get_gateway(0).get_gateway()->get_statistics();
  }
  std::map<std::string, uint64_t> count_late_writes() {
    std::map<std::string, uint64_t> counts;
    for (const auto statistics = get_gateway_statistics();
         const proto::LateWriteCount& late : statistics.late_write_counts()) {
      counts[late.cause()] = late.count();
    }
    return counts;
  }
  uint64_t sum_rebuilt_bytes() {
    uint64_t bytes = 0;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      bytes += node.statistics().rebuild_received_bytes();
    }
    return bytes;
  }
  bool is_voter(const NodeHost* node) { return std::ranges::count(list_voters(), node) > 0; }

  std::vector<NodeHost*> voters;

 private:
  uint64_t write_count_ = 0;
};

TEST_F(SlowHostTest, SlowPrimaryHandsOffOnceAndStaysAVoter) {
  set_device_latency(*voters[0], 5ms);
  EXPECT_LT(write_for(1s), 3ms);
  const std::string primary = get_group().primary();
  EXPECT_NE(primary, voters[0]->get_name());
  EXPECT_LT(write_for(15s), 1ms);
  EXPECT_EQ(get_group().primary(), primary);
  EXPECT_EQ(get_gateway_statistics().takeover_request_count(), 1);
  EXPECT_EQ(get_gateway_statistics().handoff_count(), 1);
  EXPECT_TRUE(is_voter(voters[0]));
}

TEST_F(SlowHostTest, BalancerStopsReturningPrimariesToANodeBehindASlowLink) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'wide' size_bytes: 33554432 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'wide' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> wide_volume = open_export("wide");
  const auto write_all_groups = [&](Duration duration) {
    for (int count = 0; count < duration / 50ms; ++count) {
      for (uint64_t index = 0; index < 8; ++index) {
        wide_volume->write_zeroes(index * kExtentSize, kBlockSize, [](const Result<>&) {});
      }
      world.run_for(50ms);
    }
    // It includes the handoffs. A sudden delay first makes the node suspect, which causes none.
    return get_gateway_statistics().takeover_request_count();
  };
  const std::string primary =
      execute_request("list_volumes { name: 'wide' }")->volumes(0).groups(0).primary();
  world.get_network().set_host_delay(primary, 5ms);
  const uint64_t initial_count = write_all_groups(100s);
  EXPECT_GT(initial_count, 0);
  EXPECT_LE(write_all_groups(100s), initial_count + 2);
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(std::ranges::find(status.nodes(), primary, &proto::NodeInfo::name)->primary_count(), 0);
}

TEST_F(SlowHostTest, DeviceStallsCauseNoHandoffAndNoLateWrite) {
  for (int count = 0; count < 20; ++count) {
    voters[0]->get_disk().set_hanging(true);
    EXPECT_LT(write_for(20ms), 1ms);
    voters[0]->get_disk().set_hanging(false);
    write_for(50ms);
  }
  EXPECT_EQ(get_gateway_statistics().takeover_request_count(), 0);
}

TEST_F(SlowHostTest, OverloadOfAllDevicesMovesNoPrimaryAndReplacesNoVoter) {
  for (int step = 0; step < 30; ++step) {
    for (NodeHost* voter : voters) {
      set_device_latency(*voter, world.get_random("test").draw_duration(8ms, 16ms));
    }
    write_for(100ms);
  }
  EXPECT_EQ(get_gateway_statistics().takeover_request_count(), 0);
  EXPECT_EQ(list_voters(), voters);
}

TEST_F(SlowHostTest, HungDeviceDelaysNoWriteAndItsPrimaryMoves) {
  voters[0]->get_disk().set_hanging(true);
  EXPECT_LT(write_for(3s), 3ms);
  EXPECT_EQ(get_gateway_statistics().handoff_count(), 1);
  // The backlog is bounded, although the group has written several times as much.
  EXPECT_LT(voters[0]->get_store()->get_pending_bytes(), 17 << 20);
  voters[0]->get_disk().set_hanging(false);
  EXPECT_LT(write_for(1s), 3ms);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

TEST_F(SlowHostTest, PrimaryThatSecuresWritesIsNotHandedOff) {
  voters[0]->get_disk().set_hanging(true);
  voters[1]->get_disk().set_hanging(true);
  for (uint64_t seed = 2; seed < 42; ++seed) {
    const auto is_acknowledged = std::make_shared<bool>();
    volume->write(0, make_test_data({0, 1}, seed),
                  [=](const Result<>& result) { *is_acknowledged = result.has_value(); });
    world.run_for(10ms);
    ASSERT_TRUE(*is_acknowledged) << "seed=" << seed;
  }
}

TEST_F(SlowHostTest, LateWritesNameTheirCause) {
  set_non_voter_disks_hanging(voters, true);
  voters[1]->get_disk().set_hanging(true);
  set_device_latency(*voters[2], 15ms);
  ASSERT_TRUE(write_chunk(0, 2));
  using Counts = std::map<std::string, uint64_t>;
  EXPECT_EQ(count_late_writes(), (Counts{{"device", 1}}));

  voters[2]->get_process().set_paused(true);
  set_device_latency(*voters[2], 0ms);
  world.schedule_event(15ms, [&] { voters[2]->get_process().set_paused(false); });
  ASSERT_TRUE(write_chunk(0, 3));
  EXPECT_EQ(count_late_writes(), (Counts{{"device", 1}, {"replication", 1}}));

  voters[1]->get_disk().set_hanging(false);
  world.get_network().get_options().latency = {3ms, 3ms};
  write_for(3s);
  EXPECT_GT(count_late_writes()["network"] + count_late_writes()["replication"], 100);
  EXPECT_EQ(count_late_writes()["device"], 1);
}

TEST_F(SlowHostTest, ReturningNodeReceivesOnlyChangedBlocks) {
  // Without a spare, no replacement competes with the catch-up.
  for (const auto& node : cluster.get_nodes()) {
    if (!is_voter(node.get())) {
      node->crash(CrashKind::kKill);
    }
  }
  world.run_for(2s);
  voters[0]->crash(CrashKind::kPowerLoss);
  EXPECT_LT(write_for(3s, /*chunk_count=*/3), 10ms);
  voters[0]->start();
  EXPECT_LT(write_for(100ms, /*chunk_count=*/3), 10ms);
  world.run_for(5s);
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  EXPECT_GT(sum_rebuilt_bytes(), 0);
  EXPECT_LE(sum_rebuilt_bytes(), 3 * kChunkBytes);
  EXPECT_TRUE(verify_volume());
}

TEST_F(SlowHostTest, SecondFailureBeforeTheNodeTimeoutDelaysNoWrite) {
  voters[0]->get_process().set_paused(true);
  EXPECT_LT(write_for(300ms), 10ms);
  voters[1]->get_process().set_paused(true);
  EXPECT_LT(write_for(2s), 10ms);
  EXPECT_TRUE(verify_volume());
}

// The election needs the slow device, and the spare replaces it for the write.
TEST_F(SlowHostTest, FirstWriteAfterAFailureWaitsOnlyOnceForASlowSurvivor) {
  set_device_latency(*voters[2], 5ms);
  write_for(1s);
  voters[0]->get_process().set_paused(true);
  start_read(*volume, 0, acknowledged_seeds[0]);
  ASSERT_TRUE(wait_for_requests());
  world.run_for(40ms);
  EXPECT_LT(write_for(1ms), 7ms);
  EXPECT_EQ(get_gateway_statistics().takeover_request_count(), 1);
}

// The backups receive the write, so the new primary treats its resend as a duplicate.
TEST_F(SlowHostTest, ResentWriteWaitsOnlyOnceForASlowSurvivor) {
  set_device_latency(*voters[2], 5ms);
  write_for(1s);
  world.get_network().set_link_blocked(voters[0]->get_name(), "gateway0", true);
  EXPECT_LT(write_for(1ms), 11ms);  // The gateway's timeout takes 3.6 ms of it.
}

TEST_F(SlowHostTest, IdleGroupWithFastSurvivorsKeepsItsSuspectPrimary) {
  write_for(1s);
  voters[0]->get_process().set_paused(true);
  ASSERT_TRUE(verify_volume());
  world.run_for(40ms);
  EXPECT_EQ(get_gateway_statistics().takeover_request_count(), 0);
}

TEST_F(SlowHostTest, PauseBelowTheNodeTimeoutStartsNoBackfillAndDoesNotFlap) {
  const auto pause_node = [&] {
    voters[0]->get_process().set_paused(true);
    EXPECT_LT(write_for(400ms, /*chunk_count=*/1), 10ms);
    const bool is_replaced = !is_voter(voters[0]);
    voters[0]->get_process().set_paused(false);
    EXPECT_LT(write_for(1s, /*chunk_count=*/1), 10ms);
    return is_replaced;
  };
  EXPECT_TRUE(pause_node());
  EXPECT_FALSE(pause_node());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(is_voter(voters[0]));
  EXPECT_LE(sum_rebuilt_bytes(), 4 * kChunkBytes);
}

TEST_F(SlowHostTest, HeartbeatDelaysOfAllNodesLengthenTheNodeTimeout) {
  LatencyModel& latency = world.get_network().get_options().latency;
  latency.spike_probability = 0.5;
  for (Duration spike = 20ms; spike < 700ms; spike = spike * 5 / 4) {
    latency.max_spike = spike;
    world.run_for(2s);
  }
  latency.spike_probability = 0;
  world.run_for(2s);
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  EXPECT_TRUE(std::ranges::is_permutation(list_voters(), voters));
  // With some other seeds a node loses its primaries, which UniformJitterTest shows.
  if (GTEST_FLAG_GET(random_seed) == 0) {
    EXPECT_EQ(list_voters(), voters);
  }
}

TEST_F(SlowHostTest, NodeInMaintenanceIsReplacedWithoutABackfill) {
  ASSERT_TRUE(execute_request(fmt::format(
      "change_nodes {{ names: '{}' action: START_MAINTENANCE maintenance_seconds: 600 }}",
      voters[0]->get_name())));
  voters[0]->crash(CrashKind::kKill);
  write_for(10s);
  EXPECT_FALSE(is_voter(voters[0]));
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  // The loss of a second copy ends the deferral.
  voters[1]->crash(CrashKind::kKill);
  world.run_for(5s);
  EXPECT_GT(sum_rebuilt_bytes(), kExtentSize / 2);
  EXPECT_TRUE(verify_volume());
}

TEST_F(SlowHostTest, ReturningNodeCancelsTheBackfillOfItsReplacement) {
  Host* target = nullptr;
  cluster.set_message_observer([&](Host& receiver, MessageType type) {
    target = type == get_message_type<FetchReply>() && target == nullptr ? &receiver : target;
  });
  voters[0]->get_process().set_paused(true);
  ASSERT_TRUE(write_chunk(0, 2));
  ASSERT_TRUE(world.run_until([&] { return target != nullptr; }));
  cluster.set_message_observer(nullptr);
  set_device_latency(*static_cast<NodeHost*>(target), 20ms);
  voters[0]->get_process().set_paused(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(is_voter(voters[0]));
  EXPECT_LT(sum_rebuilt_bytes(), kExtentSize / 4);
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
