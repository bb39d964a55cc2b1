#include "sim/scenarios/cluster_fixture.h"
#include "sim/scenarios/gray_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

// Every link has the same jitter, so no node is worse than another.
class UniformJitterTest : public ClusterFixture {
 protected:
  UniformJitterTest() : ClusterFixture(3) {}

  // Returns true if the status names a node slow that has also lost a primary.
  bool run_with_jitter(Duration duration) {
    LatencyModel& latency = world.get_network().get_options().latency;
    const proto::ClusterStatus initial_status = get_status();
    latency.spike_probability = 0.5;
    latency.max_spike = 200ms;
    bool is_demoted = false;
    for (const Duration end_time = world.get_elapsed_time() + duration;
         !is_demoted && world.get_elapsed_time() < end_time; world.run_for(100ms)) {
      const proto::ClusterStatus status = get_status();
      for (int index = 0; index < status.nodes_size(); ++index) {
        const proto::NodeInfo& node = status.nodes(index);
        is_demoted |=
            node.is_slow() && node.primary_count() < initial_status.nodes(index).primary_count();
      }
    }
    latency.spike_probability = 0;
    return is_demoted;
  }
};

// About one in three periods of jitter shows the issue.
TEST_F(UniformJitterTest, NoNodeIsNamedSlowAndLosesPrimaries) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'wide' size_bytes: 1073741824 }"));
  bool is_demoted = false;
  for (int count = 0; count < 60 && !is_demoted; ++count) {
    world.run_for(10s);
    is_demoted = run_with_jitter(10s);
  }
  run_expected_failure([&] { EXPECT_FALSE(is_demoted); });
}

using JitteryHostLossTest = GrayFixture;

// About one in six losses shows the issue if the jitter began seconds ago, and one in a hundred
// otherwise. So the test repeats both the jitter's start and the loss until one does.
TEST_F(JitteryHostLossTest, NoWriteTakesASecond) {
  LatencyModel& latency = world.get_network().get_options().latency;
  const LatencyModel initial_latency = latency;
  const LatencyModel jittery_latency{550us, 4ms, 0.05, 200ms};
  latency = jittery_latency;
  run_load(3s);
  Duration max_latency = run_load(5s).writes.get_quantile(1);
  ASSERT_LT(max_latency / 1ms, 1000);
  for (size_t index = 0; index < 128 && max_latency < 1s; ++index) {
    NodeHost& node = *cluster.get_nodes()[index % cluster.get_nodes().size()];
    node.crash(CrashKind::kPowerLoss);
    max_latency = run_load(1s).writes.get_quantile(1);
    node.start();
    latency = initial_latency;
    world.run_for(15s);
    latency = jittery_latency;
    run_load(3s);
  }
  run_expected_failure([&] { EXPECT_LT(max_latency / 1ms, 1000); });
}

}  // namespace
}  // namespace steadydisk::sim
