#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class KilledPredecessorTest : public ClusterFixture {
 protected:
  KilledPredecessorTest() : ClusterFixture(3) {}
};

TEST_F(KilledPredecessorTest, IsNotNamedAsADuplicate) {
  NodeHost& node = *cluster.get_nodes().back();
  bool is_named = false;
  // One of these kills follows a query, which arrives after the successor's start.
  for (Duration uptime = 1ms; uptime < 40ms && !is_named; uptime += 2ms) {
    node.crash(CrashKind::kKill);
    node.start();
    world.run_for(uptime);
    world.get_network().set_host_delay(node.get_name(), 2s);
    world.run_for(25ms);
    node.crash(CrashKind::kKill);
    world.get_network().set_host_delay(node.get_name(), 0ms);
    node.start();
    world.run_for(6s);
    is_named = get_status().duplicate_processes_size() > 0;
  }
  EXPECT_FALSE(is_named);
}

}  // namespace
}  // namespace steadydisk::sim
