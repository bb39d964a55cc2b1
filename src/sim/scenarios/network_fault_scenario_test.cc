#include "base/rare_path.h"
#include "sim/scenarios/gray_fixture.h"

namespace steadydisk::sim {
namespace {

uint64_t count_installs() { return get_rare_path_counters().at("replication.state_installed"); }

using LossyNetworkTest = GrayFixture;

TEST_F(LossyNetworkTest, OnePercentOfLossMakesFewRequestsLate) {
  world.get_network().get_options().loss_probability = 0.01;
  const Latencies latencies = run_load(8s);
  EXPECT_LT(latencies.writes.get_quantile(0.999) / 1us, 10'000);
  EXPECT_LT(latencies.reads.get_quantile(0.999) / 1us, 10'000);
}

TEST_F(LossyNetworkTest, BlackHolesDelayNoRequestForLongAndDegradeNoGroup) {
  const uint64_t install_count = count_installs();
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().black_hole_connections("", node->get_name(), 0.2);
  }
  const Latencies latencies = run_load(3s);
  EXPECT_LT(latencies.writes.get_quantile(1) / 1ms, 25);
  EXPECT_LT(latencies.reads.get_quantile(1) / 1ms, 25);
  EXPECT_EQ(count_installs(), install_count);
}

// No voter can be replaced.
class StarvedVoterTest : public ClusterFixture {
 protected:
  StarvedVoterTest() : ClusterFixture(3) {}

  // Returns the longest latency.
  Duration write_chunks(uint32_t count) {
    Duration max_latency{};
    for (uint32_t chunk = 0; chunk < count; ++chunk) {
      const Duration start_time = world.get_elapsed_time();
      EXPECT_TRUE(write_chunk(chunk % kChunkCount, 2));
      max_latency = std::max(max_latency, world.get_elapsed_time() - start_time);
    }
    return max_latency;
  }
};

TEST_F(StarvedVoterTest, CopyOnAStarvedHostGetsNoGap) {
  list_voters()[1]->get_process().set_max_wake_delay(600ms);
  const uint64_t install_count = count_installs();
  for (int count = 0; count < 400; ++count) {
    write_chunks(1);
    world.run_for(200ms);
  }
  EXPECT_EQ(count_installs(), install_count);
}

// The parameter is the index of the starved voter, of which the primary has 0.
class StarvedSurvivorTest : public StarvedVoterTest, public testing::WithParamInterface<size_t> {};

TEST_P(StarvedSurvivorTest, RetriesStartNoRepeatedTakeovers) {
  const std::vector<NodeHost*> voters = list_voters();
  voters[2]->crash(CrashKind::kPowerLoss);
  write_chunks(8);
  world.run_for(1s);
  voters[GetParam()]->get_process().set_max_wake_delay(1s);
  const Term initial_term =
      voters[0]->get_store()->list_replicas()[0]->get_metadata().promised_term;
  const Duration max_latency = write_chunks(20);
  const Term term = voters[0]->get_store()->list_replicas()[0]->get_metadata().promised_term;
  EXPECT_LE(term - initial_term, 2);
  EXPECT_LT(max_latency / 1ms, 6000);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Voters, StarvedSurvivorTest, testing::Values(0, 1));

}  // namespace
}  // namespace steadydisk::sim
