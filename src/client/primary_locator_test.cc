#include "client/primary_locator.h"

#include <gtest/gtest.h>

#include "client/fake_nodes.h"

namespace steadydisk {
namespace {

TEST(PrimaryLocatorTest, PrefersTheShortestRoundTripIfEveryVoterIsSlow) {
  SimulatedWorld world;
  const FakeNodes nodes(world);
  SimulatedProcess process(world, "client");
  NodePool pool(process.get_runtime(), /*cluster_id=*/1);
  const Membership membership = FakeGroup().membership;
  PrimaryLocator locator(pool, membership.voters);
  locator.adopt_membership(membership);
  for (NodeId id = 1; id <= 3; ++id) {
    pool.set_node_address(id, FakeNodes::get_name(id) + ":1");
  }
  world.get_network().set_host_delay("node1", 40ms);
  world.get_network().set_host_delay("node2", 4ms);
  world.get_network().set_host_delay("node3", 2ms);
  ASSERT_EQ(locator.select_target(), membership.voters[0]);
  world.run_for(1s);

  pool.set_slow_nodes({1, 2, 3}, 1min);
  EXPECT_TRUE(locator.leave_slow_target());
  EXPECT_EQ(locator.select_target(), membership.voters[2]);
  world.run_for(1s);
  EXPECT_FALSE(locator.leave_slow_target());
}

}  // namespace
}  // namespace steadydisk
