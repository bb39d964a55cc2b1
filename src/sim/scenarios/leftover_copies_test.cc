#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

using LeftoverCopiesTest = RestoreEvidenceFixture;

// A copy moves after the backup, so the restored catalog has not issued its id. It is then
// replaced, and its volume deleted, while its node is down.
TEST_F(LeftoverCopiesTest, CopyOfADeletedVolumeIsDeletedWhileANodeThatMissedTheMergeIsDown) {
  take_backup();
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& absent_node = *voters[0];
  ASSERT_TRUE(run_request("change_nodes {{ names: '{}' action: DRAIN }}", absent_node.get_name()));
  world.run_for(20s);
  std::vector<NodeHost*> new_voters = list_voters();
  std::erase_if(new_voters, [&](NodeHost* node) { return std::ranges::count(voters, node) > 0; });
  ASSERT_EQ(new_voters.size(), 1);
  NodeHost& holder = *new_voters[0];
  absent_node.crash(CrashKind::kKill);
  start_restore();
  wait_for_merge();
  world.run_for(20s);
  holder.crash(CrashKind::kKill);
  world.run_for(20s);
  ASSERT_NO_FATAL_FAILURE(detach_volume("v"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'v' }"));
  holder.start();
  wait_for_merge();
  world.run_for(60s);
  ASSERT_NE(holder.get_store(), nullptr);
  EXPECT_EQ(holder.get_store()->list_replicas().size(), 0);
}

}  // namespace
}  // namespace steadydisk::sim
