#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

// All durations are virtual, so they test the timeouts and not the machine.
class FailoverTest : public GatewayTest {
 protected:
  Duration measure_write() {
    const Duration start_time = world.get_elapsed_time();
    EXPECT_TRUE(write_bytes(0, 4096, 'a'));
    const Duration latency = world.get_elapsed_time() - start_time;
    RecordProperty("last_write_us", static_cast<int>(latency / 1us));
    return latency;
  }
  void write_periodically(Duration duration) {
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time; world.run_for(5ms)) {
      measure_write();
    }
  }
};

TEST_F(FailoverTest, LeavesAKilledPrimaryWithoutATimeout) {
  nodes.get_process(1).crash();
  EXPECT_LT(measure_write(), 1ms);
}

TEST_F(FailoverTest, LeavesAPausedPrimaryForTheFastestDevice) {
  nodes.device_delays[2] = 5ms;
  process.post_completion([this] { start_read(*volume, 0, 512); });
  world.run_for(10ms);
  nodes.get_process(1).set_paused(true);
  EXPECT_LT(measure_write(), 5ms);
  EXPECT_EQ(group.primary.id, 3);
}

TEST_F(FailoverTest, ASuspicionCoversAllGroupsAndEnds) {
  world.get_network().set_partitioned("gateway", "node1", true);
  measure_write();
  const auto other_write = start_write(*volume, kExtentSize, 4096, 'b');
  world.run_for(1ms);
  EXPECT_TRUE(other_write->has_value());

  world.run_for(10s);
  world.get_network().heal_partitions();
  world.run_for(3s);
  EXPECT_EQ(group.mutations.size(), 1);
  nodes.get_process(2).crash();
  EXPECT_LT(measure_write(), 1ms);
  EXPECT_EQ(group.primary.id, 1);
}

TEST_F(FailoverTest, AdaptsToALongerRoundTrip) {
  world.get_network().get_options().latency = {1200us, 1300us};
  for (int count = 0; count < 200; ++count) {
    measure_write();
  }
  EXPECT_EQ(nodes.takeover_count, 0);
  nodes.get_process(1).set_paused(true);
  EXPECT_LT(measure_write(), 12ms);
}

TEST_F(FailoverTest, AdaptsToNetworkJitterAndRecoversItsDetectionTime) {
  LatencyModel& latency = world.get_network().get_options().latency;
  latency.spike_probability = 0.05;
  latency.max_spike = 30ms;
  while (world.get_elapsed_time() < 20s) {
    measure_write();
  }
  EXPECT_LT(nodes.takeover_count, 40);
  latency.spike_probability = 0;
  while (world.get_elapsed_time() < 35s) {
    measure_write();
    world.run_for(10ms);
  }
  nodes.get_process(group.primary.node_id).set_paused(true);
  EXPECT_LT(measure_write(), 5ms);
}

TEST_F(FailoverTest, PausesOfAnyNodeLengthenNoTimeout) {
  for (int count = 0; count < 120; ++count) {
    SimulatedProcess& primary = nodes.get_process(group.primary.node_id);
    primary.set_paused(true);
    world.schedule_event(20ms, [&primary] { primary.set_paused(false); });
    EXPECT_LT(measure_write(), 4ms) << "count=" << count;
    write_periodically(500ms);
  }
}

TEST_F(FailoverTest, ProbeRepairsALostRequest) {
  write_periodically(1s);
  SimulatedNetwork::Options& options = world.get_network().get_options();
  options.loss_probability = 1;
  options.stall_probability = 0;
  world.schedule_event(500us, [&options] { options.loss_probability = 0; });
  EXPECT_LT(measure_write(), 2ms);
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, ReadsSurviveBlackHolesToAllNodes) {
  write_periodically(1s);
  world.get_network().black_hole_connections("gateway", "");
  const auto read = start_read(*volume, 0, 512);
  EXPECT_TRUE(world.run_until([&] { return read->has_value(); }, 15ms));
}

TEST_F(FailoverTest, RequestsNoTakeoverWhileTwoVotersPause) {
  write_periodically(1s);
  for (const NodeId id : {1, 2}) {
    nodes.get_process(id).set_paused(true);
    world.schedule_event(15ms, [this, id] { nodes.get_process(id).set_paused(false); });
  }
  EXPECT_LT(measure_write(), 16ms);
  write_periodically(1s);
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, ReplacedVoterDelaysNoTakeover) {
  nodes.get_process(3).crash();
  proto::Member& member = *assignments.mutable_volumes(0)->mutable_groups(0)->mutable_members(2);
  member.set_id(4);
  member.set_node_id(4);
  publish_assignments();
  write_periodically(1s);
  nodes.get_process(1).set_paused(true);
  EXPECT_LT(measure_write(), 4ms);
}

TEST_F(FailoverTest, ReachesItsThirdVoterWhenCutOffFromTwo) {
  write_periodically(1s);
  world.get_network().set_partitioned("gateway", "node1", true);
  world.get_network().set_partitioned("gateway", "node2", true);
  EXPECT_LT(measure_write(), 2 * 4ms + 20ms);  // Two detections, and the delay.
  EXPECT_EQ(group.primary.id, 3);
}

TEST_F(FailoverTest, KeepsAPrimaryThatPausesForLessThanATypicalCommit) {
  nodes.device_delays = {{1, 20ms}, {2, 20ms}, {3, 20ms}};
  for (int count = 0; count < 200; ++count) {
    measure_write();
  }
  nodes.get_process(1).set_paused(true);
  world.schedule_event(15ms, [this] { nodes.get_process(1).set_paused(false); });
  measure_write();
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, KeepsAPrimaryWhoseDevicesStall) {
  nodes.device_delays[1] = 25ms;
  measure_write();
  EXPECT_EQ(nodes.takeover_count, 0);
}

// The group has had no write since the device hung, so only its peers show that it should move.
TEST_F(FailoverTest, LeavesABackloggedPrimaryWhosePeersAreFaster) {
  nodes.device_delays[1] = 500ms;
  refuse_requests<CommitRequest>(Reason::kBusy, [](NodeId id, const auto&) { return id == 1; });
  EXPECT_LT(measure_write(), 2ms);
  EXPECT_EQ(nodes.takeover_count, 1);
}

TEST_F(FailoverTest, KeepsABackloggedPrimaryWhosePeersAreAlsoSlow) {
  nodes.device_delays = {{1, 16ms}, {2, 10ms}, {3, 1ms}};
  refuse_requests<CommitRequest>(Reason::kBusy, [](NodeId id, const auto&) { return id == 1; });
  world.schedule_event(1s, [this] { nodes.find_refusal = nullptr; });
  measure_write();
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, ReplacesAPrimaryThatAnswersOnlyBusy) {
  refuse_requests<CommitRequest>(Reason::kBusy, [](NodeId id, const auto&) { return id == 1; });
  world.schedule_event(5s, [this] { nodes.find_refusal = nullptr; });
  EXPECT_LT(measure_write(), 2s);
  EXPECT_EQ(nodes.takeover_count, 1);
}

TEST_F(FailoverTest, TakeoversBackOffWhileEveryMemberIsBusy) {
  refuse_requests<CommitRequest>(Reason::kBusy, [](NodeId, const auto&) { return true; });
  size_t change_count = 0;
  nodes.filter_reply = [&, previous_id = NodeId{1}](NodeId id, const Message& reply) mutable {
    if (std::holds_alternative<Rejection>(reply) && std::exchange(previous_id, id) != id) {
      ++change_count;
    }
    return true;
  };
  world.schedule_event(10s, [this] { nodes.find_refusal = nullptr; });
  measure_write();
  EXPECT_EQ(change_count, 3);
}

TEST_F(FailoverTest, ReplacesAPrimaryThatAnswersOnlyPings) {
  nodes.filter_reply = [](NodeId id, const Message& reply) {
    return id != 1 || std::holds_alternative<Pong>(reply);
  };
  EXPECT_LT(measure_write(), 100ms);
  EXPECT_EQ(group.mutations.size(), 1);
}

TEST_F(FailoverTest, ReplacesAPrimaryThatAnswersOnlyPingsBesideTwoSlowVoters) {
  nodes.device_delays = {{2, 150ms}, {3, 150ms}};
  write_periodically(2s);
  nodes.filter_reply = [](NodeId id, const Message& reply) {
    return id != 1 || std::holds_alternative<Pong>(reply);
  };
  EXPECT_LT(measure_write(), 1500ms);
}

TEST_F(FailoverTest, MakesProgressWhenEveryCommitOutlastsTheTimeout) {
  nodes.device_delays = {{1, 300ms}, {2, 300ms}, {3, 300ms}};
  measure_write();
  const size_t takeover_count = nodes.takeover_count;
  for (int count = 0; count < 10; ++count) {
    measure_write();
  }
  EXPECT_EQ(nodes.takeover_count, takeover_count);
}

TEST_F(FailoverTest, RequestsNoTakeoverWhenAllNodesAreSilent) {
  for (NodeId id = 1; id <= 3; ++id) {
    nodes.get_process(id).set_paused(true);
    world.schedule_event(30ms, [this, id] { nodes.get_process(id).set_paused(false); });
  }
  measure_write();
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, RequestsNoTakeoverAfterTheGatewayWasPaused) {
  nodes.device_delays = {{1, 3ms}, {2, 3ms}, {3, 3ms}};
  for (Duration delay = 0s; delay < 3ms; delay += 100us) {
    world.schedule_event(delay, [this] { process.set_paused(true); });
    world.schedule_event(5s, [this] { process.set_paused(false); });
    measure_write();
  }
  EXPECT_EQ(nodes.takeover_count, 0);
}

TEST_F(FailoverTest, WaitsOutALongPartitionFromAllNodes) {
  for (NodeId id = 1; id <= 3; ++id) {
    world.get_network().set_partitioned("gateway", FakeNodes::get_name(id), true);
  }
  world.schedule_event(20s, [this] { world.get_network().heal_partitions(); });
  EXPECT_LT(measure_write(), 23s);
}

}  // namespace
}  // namespace steadydisk
