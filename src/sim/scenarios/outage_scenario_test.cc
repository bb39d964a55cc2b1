#include "sim/scenarios/outage_fixture.h"
#include "simio/expected_failure.h"

// The latency of writes while several nodes fail.
namespace steadydisk::sim {
namespace {

class OutageTest : public OutageFixture {
 protected:
  void start_loaded_cluster() {
    start_cluster(/*volume_count=*/24);
    run_writes(2s);
    idle_p99_ = get_p99(run_writes(1s));
  }
  // The targets of `bench rack`.
  void expect_bounded_latency(Duration duration) {
    const std::vector<Write> writes = run_writes(duration);
    EXPECT_LE(get_p99(writes) / 1us, 2 * idle_p99_ / 1us);
    EXPECT_LE(writes.front().latency / 1us, 50ms / 1us);
    EXPECT_TRUE(world.run_until([&] { return get_pending_count() == 0; }, 50ms));
  }

 private:
  static Duration get_p99(const std::vector<Write>& writes) {
    return writes[writes.size() / 100].latency;
  }

  Duration idle_p99_{};
};

TEST_F(OutageTest, BothNodesOfAHostStop) {
  scenario.nodes_per_host = 2;
  start_loaded_cluster();
  set_nodes_paused({4, 5}, true);
  expect_bounded_latency(3s);
}

TEST_F(OutageTest, TwoOfFourRacksStopInTurn) {
  scenario.features = {Feature::kRacks};
  scenario.rack_count = 4;
  start_loaded_cluster();
  set_nodes_paused({2, 6, 10}, true);
  expect_bounded_latency(3s);
  set_nodes_paused({2, 6, 10}, false);
  expect_bounded_latency(3s);
  set_nodes_paused({3, 7, 11}, true);
  expect_bounded_latency(3s);
}

TEST_F(OutageTest, LargestOfThreeRacksGetsSubstitutes) {
  scenario.features = {Feature::kRacks};
  scenario.node_count = 11;
  start_loaded_cluster();
  set_nodes_paused({0, 3, 6, 9}, true);
  run_writes(1s);
  expect_bounded_latency(3s);
}

class SlowVoterRackTest : public OutageTest {
 protected:
  void start_with_slow_voter(size_t rack_count) {
    scenario.features = {Feature::kRacks};
    scenario.rack_count = rack_count;
    scenario.rebalance_delay = 1s;
    scenario.device_profile = DeviceProfile::kNvme;
    start_cluster(/*volume_count=*/24);
    cluster->get_nodes()[1]->get_disk().get_options().latency = {5ms, 5ms};
    run_writes(4s);
  }

  void expect_hidden_stalls() {
    for (const auto& node : cluster->get_nodes()) {
      node->get_disk().set_hanging(true);
      const Duration latency = run_writes(20ms).front().latency;
      node->get_disk().set_hanging(false);
      EXPECT_LT(std::max(latency, run_writes(100ms).front().latency) / 1us, 3ms / 1us)
          << node->get_name();
    }
  }
};

TEST_F(SlowVoterRackTest, SpareInAFourthRackHidesAStallBesideASlowVoter) {
  start_with_slow_voter(/*rack_count=*/4);
  expect_hidden_stalls();
}

TEST_F(SlowVoterRackTest, SpareOfThreeRacksHidesAStallBesideASlowVoter) {
  start_with_slow_voter(/*rack_count=*/3);
  run_expected_failure([&] { expect_hidden_stalls(); });
}

}  // namespace
}  // namespace steadydisk::sim
