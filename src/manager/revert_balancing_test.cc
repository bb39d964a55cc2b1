#include "base/rare_path.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Fake nodes never finish a revert. RevertMonitor then moves its primaries, and the balancer must
// not return them to the nodes on which it has stalled.
using RevertBalancingTest = ManagerTest;

TEST_F(RevertBalancingTest, BalancerMovesNoPrimaryUntilTheRevertHasEnded) {
  constexpr const char* kSelection = "{ names { volume: 'v0' snapshot: 's' } }";
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure(std::string("create_snapshots ") + kSelection), "");
  world_.run_for(2 * ManagerOptions{}.rebalance_delay);
  ASSERT_EQ(get_failure(std::string("revert_volumes ") + kSelection), "");
  const auto move_primaries_to_node_0 = [&] {
    for (const auto& [member_id, report] : hosts_[0].store.replicas) {
      groups_.primaries[report.group_id()] = member_id;
    }
  };
  const uint64_t transfer_count = rare_path_counter<"manager.primary_transfer">;
  move_primaries_to_node_0();
  world_.run_for(60s);
  EXPECT_EQ(rare_path_counter<"manager.primary_transfer">, transfer_count);

  ASSERT_EQ(get_failure(std::string("abort_reverts ") + kSelection), "");
  move_primaries_to_node_0();
  world_.run_for(60s);
  EXPECT_GT(rare_path_counter<"manager.primary_transfer">, transfer_count);
}

}  // namespace
}  // namespace steadydisk
