#include "sim/scenarios/gray_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

struct Condition {
  std::string name;
  std::string cause;
  NetworkProfile profile;
};

class GrayConditionTest : public GrayFixture, public testing::WithParamInterface<Condition> {
 protected:
  void set_fault_active(bool is_active) {
    const Condition& condition = GetParam();
    victim.set_network_profile(is_active ? condition.profile : NetworkProfile());
    set_cpu_limited(is_active && condition.cause == "cpu");
    const Duration device_delay = is_active && condition.cause == "device" ? 5ms : 0ms;
    victim.get_disk().get_options().latency = {device_delay + 20us, device_delay + 200us};
  }
};

TEST_P(GrayConditionTest, NodeIsNamedAndLeadsNoGroupUntilItIsMeasuredToBeHealthy) {
  const Causes expected_causes = {{victim.get_name(), GetParam().cause}};
  set_fault_active(true);
  run_load(1s);
  expect_idle_latency(run_load(5s));
  expect_idle_latency(run_load(4s));
  EXPECT_EQ(list_slow_causes(), expected_causes);
  for (int count = 0; count < 20; ++count) {  // Without any traffic.
    world.run_for(1s);
    ASSERT_TRUE(get_victim_info().is_slow()) << "count=" << count;
    ASSERT_EQ(get_victim_info().primary_count(), 0);
  }
  EXPECT_EQ(list_slow_causes(), expected_causes);
  EXPECT_EQ(get_status().degraded_group_count(), 0);

  set_fault_active(false);
  run_load(30s, /*mean_interval=*/20ms);
  EXPECT_EQ(list_slow_causes(), Causes());
  const proto::NodeInfo node = get_victim_info();
  EXPECT_TRUE(node.primary_count() > 0 || node.replica_count() == 0);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_P(GrayConditionTest, GatewaysRestoreTheLatencyInASecondWithoutAManager) {
  cluster.get_managers()[0]->crash(CrashKind::kKill);
  set_fault_active(true);
  run_load(1s);
  expect_idle_latency(run_load(5s));
}

INSTANTIATE_TEST_SUITE_P(
    Conditions, GrayConditionTest,
    testing::Values(Condition{"Delay2Ms", "network_delay", {.delay = 2ms}},
                    Condition{"Delay10Ms", "network_delay", {.delay = 10ms}},
                    Condition{"Delay40Ms", "network_delay", {.delay = 40ms}},
                    Condition{"PacketLoss", "packet_loss", {.loss_probability = 0.02}},
                    Condition{"PacketSize", "packet_size", {.max_packet_bytes = 1500}},
                    Condition{"Bandwidth", "bandwidth", {.bits_per_second = 100'000'000}},
                    Condition{"Cpu", "cpu"}, Condition{"Device", "device"}),
    [](const auto& parameter) { return parameter.param.name; });

class GrayTest : public GrayFixture {
 protected:
  // A further copy of the victim can fall behind at any time. Its replacement must then end in 1 s.
  void expect_no_lasting_degradation(Duration duration) {
    for (Duration time = 0s; time < duration; time += 100ms) {
      const uint32_t replica_count = get_victim_info().replica_count();
      run_load(100ms);
      if (get_status().degraded_group_count() > 0) {
        for (int count = 0; count < 10 && get_status().degraded_group_count() > 0; ++count) {
          run_load(100ms);
        }
        ASSERT_EQ(get_status().degraded_group_count(), 0);
        ASSERT_LT(get_victim_info().replica_count(), replica_count);
      }
    }
  }
};

TEST_F(GrayTest, ObserversWithBadLinksMakeNoOtherNodeSlow) {
  get_gateway(0).set_network_profile({.delay = 10ms});
  get_gateway(1).set_network_profile({.loss_probability = 0.02});
  victim.set_network_profile({.delay = 5ms, .loss_probability = 0.02});
  for (int count = 0; count < 20; ++count) {
    run_load(1s, /*mean_interval=*/4ms);
    Causes causes = list_slow_causes();
    causes.erase(victim.get_name());
    ASSERT_EQ(causes, Causes());
  }
  EXPECT_TRUE(get_victim_info().is_slow());
}

TEST_F(GrayTest, BalancerReturnsNoPrimaryThatOneGatewayFindsSlow) {
  // That gateway must send requests to a group that the victim leads.
  std::string gateway_name;
  for (int index = 3; index >= 0; --index) {
    const proto::VolumeInfo info =
        execute_request(fmt::format("list_volumes {{ name: 'v{}' }}", index)).value().volumes(0);
    if (std::ranges::count(info.groups(), victim.get_name(), &proto::GroupInfo::primary) > 0) {
      gateway_name = info.gateway();
    }
  }
  ASSERT_NE(gateway_name, "");
  // The path delivers only once in 3 ms, which is below the timeout for a silent node.
  const auto run_with_slow_path = [&](Duration duration) {
    for (Duration time = 0ms; time < duration; time += 3ms) {
      for (const bool is_blocked : {true, false}) {
        world.schedule_event(is_blocked ? time : time + 2800us, [=, this] {
          world.get_network().set_link_blocked(victim.get_name(), gateway_name, is_blocked);
        });
      }
    }
    run_load(duration, /*mean_interval=*/4ms);
    return count_handoffs();
  };
  const uint64_t handoff_count = run_with_slow_path(5s);
  EXPECT_GT(handoff_count, 0);
  EXPECT_EQ(run_with_slow_path(10s), handoff_count);
  EXPECT_EQ(list_slow_causes(), Causes());
}

TEST_F(GrayTest, EachRelapseDelaysTheReturnOfPrimariesFurther) {
  std::vector<Duration> delays;
  for (int count = 0; count < 6; ++count) {
    victim.set_network_profile({.delay = 10ms});
    world.run_for(5s);
    ASSERT_EQ(get_victim_info().primary_count(), 0);
    victim.set_network_profile({});
    Duration& delay = delays.emplace_back();
    for (; delay < 1min && get_victim_info().primary_count() == 0; delay += 500ms) {
      world.run_for(500ms);
    }
  }
  // The simulator's rebalance_delay is 0.5 s.
  EXPECT_LT(delays.front(), 8s);
  EXPECT_GT(delays.back(), 16s);
  EXPECT_LT(delays.back(), 24s);
}

TEST_F(GrayTest, UniformlySlowClusterHasNoSlowNodeAndNoHandoff) {
  for (const Duration delay : {10ms, 0ms}) {
    for (const auto& node : cluster.get_nodes()) {
      node->set_network_profile({.delay = delay});
      node->get_disk().get_options().latency = {delay, 2 * delay + 200us};
    }
    for (int count = 0; count < 5; ++count) {
      run_load(1s, /*mean_interval=*/4ms);
      ASSERT_EQ(list_slow_causes(), Causes());
    }
  }
  EXPECT_EQ(count_handoffs(), 0);
}

TEST_F(GrayTest, NodeThatStaysSlowLosesItsCopiesTwoAtATime) {
  const uint32_t replica_count = get_victim_info().replica_count();
  victim.set_network_profile({.delay = 10ms});
  world.run_for(295s);
  EXPECT_EQ(get_victim_info().replica_count(), replica_count);
  for (int count = 0; count < 1000 && get_victim_info().replica_count() > 0; ++count) {
    world.run_for(20ms);
    const proto::ClusterStatus status = get_status();
    ASSERT_LE(status.moving_group_count(), 2);
    ASSERT_EQ(status.degraded_group_count(), 0);
  }
  world.run_for(10s);
  EXPECT_EQ(get_victim_info().replica_count(), 0);
  EXPECT_TRUE(get_victim_info().is_slow());
  EXPECT_TRUE(verify_volume());
}

// The link carries half of the writes that the node's groups receive.
TEST_F(GrayTest, CopiesThatASlowNodeCannotKeepCurrentAreReplaced) {
  victim.set_network_profile({.bits_per_second = 6'000'000});
  run_load(25s);
  expect_no_lasting_degradation(5s);
}

// A known issue fails this with about 1 of 100 seeds: a sample meets a further replacement.
TEST_F(GrayTest, NoGroupIsDegradedOnceASlowNodeHasLostItsLaggingCopies) {
  victim.set_network_profile({.bits_per_second = 6'000'000});
  run_load(25s);
  uint32_t degraded_group_count = 0;
  for (int count = 0; count < 5; ++count) {
    run_load(1s);
    degraded_group_count += get_status().degraded_group_count();
  }
  EXPECT_EQ(degraded_group_count, 0);
}

// Under half of the slow periods show the issue, so the nodes have them in turn until one does.
TEST_F(GrayTest, SlowNodeDegradesNoGroupAfterTheFirstRecovery) {
  int degradation_count = 0;
  for (size_t index = 0; index < 32 && degradation_count < 2; ++index) {
    NodeHost& node = *cluster.get_nodes()[index % cluster.get_nodes().size()];
    node.set_network_profile({.bits_per_second = 6'000'000});
    degradation_count = 0;
    bool is_degraded = false;
    for (int count = 0; count < 200 && degradation_count < 2; ++count) {
      run_load(100ms);
      const bool was_degraded = std::exchange(is_degraded, get_status().degraded_group_count() > 0);
      degradation_count += is_degraded && !was_degraded ? 1 : 0;
    }
    node.set_network_profile({});
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  run_expected_failure([&] { EXPECT_LT(degradation_count, 2); });
}

// The pause replaces and reinstates the node's voters, which leaves a retired member in each group.
TEST_F(GrayTest, SlowNodeThatAlsoPausesLosesTheCopiesThatItCannotKeepCurrent) {
  victim.set_network_profile({.bits_per_second = 3'000'000});
  victim.get_process().set_paused(true);
  run_load(400ms);
  victim.get_process().set_paused(false);
  run_load(25s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
}

}  // namespace
}  // namespace steadydisk::sim
