#include "sim/scenarios/commit_trigger.h"
#include "sim/scenarios/copied_store_fixture.h"

namespace steadydisk::sim {
namespace {

// In each test a group needs the vote of a copied store.
using ConfirmedMoveTest = CopiedStoreTest;

TEST_F(ConfirmedMoveTest, EndsTheWaitForADeadVoterAlsoAcrossRestarts) {
  lagging_voter.crash(CrashKind::kPowerLoss);
  copy_store_to_other_host();
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
  manager.crash(CrashKind::kKill);
  manager.start();
  start_other_process();
  EXPECT_TRUE(write_chunk(0, 3));
}

TEST_F(ConfirmedMoveTest, EndsTheWaitForAVoterWhoseDeviceHangs) {
  lagging_voter.get_disk().set_hanging(true);
  ASSERT_TRUE(write_chunk(0, 2));
  copy_store_to_other_host();
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

TEST_F(ConfirmedMoveTest, EndsTheWaitForAVoterThatOnlyTheCopyCannotReach) {
  world.get_network().set_partitioned("other", lagging_voter.get_name(), true);
  world.get_network().set_partitioned(current_voter.get_name(), lagging_voter.get_name(), true);
  copy_store_to_other_host();
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

TEST_F(ConfirmedMoveTest, StatusNamesTheCopyOfADetachedVolume) {
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  lagging_voter.crash(CrashKind::kPowerLoss);
  copy_store_to_other_host();
  const auto names_command = testing::Contains(testing::HasSubstr("`node confirm-move node0`"));
  EXPECT_THAT(get_status().causes(), names_command);
  ASSERT_TRUE(confirm_move());
  world.run_for(5s);
  EXPECT_THAT(get_status().causes(), testing::Not(names_command));
  EXPECT_EQ(get_status().unavailable_group_count(), 0);
}

TEST_F(ConfirmedMoveTest, DoesNotCoverALaterCopy) {
  ASSERT_TRUE(confirm_move());
  lagging_voter.crash(CrashKind::kPowerLoss);
  copy_store_to_other_host();
  expect_write_to_wait_for_confirmation();
  expect_recovery_after_confirmation();
}

TEST_F(ConfirmedMoveTest, FailsForANodeThatIsDownWithoutAWaitingCopy) {
  copy_store_to_other_host();
  process.crash(CrashKind::kKill);
  world.run_for(5s);
  EXPECT_FALSE(confirm_move());
}

// The original starts again by mistake, after a voter has learned the copy's address.
TEST_F(ConfirmedMoveTest, RestartedOriginalServesNoOlderData) {
  move_store_to_other_host();
  isolate_host(lagging_voter.get_name());
  world.get_network().set_partitioned("gateway0", manager.get_name(), true);
  process.crash(CrashKind::kKill);
  replace_isolated_original();
  copied_node_name = first.get_name();
  ASSERT_TRUE(confirm_move());
  ASSERT_TRUE(write_chunk(0, 3));
  start_other_process();
  leave_only_original_and_lagging_voter();
  expect_no_older_data();
}

class ConfirmedMoveAfterChangeTest : public ConfirmedMoveTest {
 protected:
  ConfirmedMoveAfterChangeTest() : ConfirmedMoveTest(5) {}

  // Returns null if every voter stays among `voters` for 5 s.
  NodeHost* wait_for_new_voter(const std::vector<NodeHost*>& voters) {
    for (int attempt = 0; attempt < 500; ++attempt) {
      world.run_for(10ms);
      for (NodeHost* voter : list_voters()) {
        if (std::ranges::count(voters, voter) == 0) {
          return voter;
        }
      }
    }
    return nullptr;
  }
};

TEST_F(ConfirmedMoveAfterChangeTest, EndsTheWaitOfARetiredCopyWhileAnotherRetiredMemberIsAbsent) {
  std::vector<NodeHost*> voters = list_voters();
  ASSERT_TRUE(execute_request(fmt::format(
      "change_nodes {{ names: '{}' action: START_MAINTENANCE maintenance_seconds: 3600 }}",
      voters[1]->get_name())));
  voters[1]->crash(CrashKind::kKill);
  NodeHost* silent_voter = wait_for_new_voter(voters);
  ASSERT_NE(silent_voter, nullptr);
  world.run_for(5s);

  // The hanging disk keeps the second change of membership from committing.
  silent_voter->get_disk().set_hanging(true);
  voters[2]->crash(CrashKind::kKill);
  ASSERT_NE(wait_for_new_voter({voters[0], voters[2], silent_voter}), nullptr);
  world.run_for(50ms);
  silent_voter->crash(CrashKind::kPowerLoss);
  world.run_for(2s);
  start_copy_of(*voters[2]);
  expect_write_to_wait_for_confirmation();
  EXPECT_FALSE(force_node_removal(*silent_voter));
  expect_recovery_after_confirmation();
}

TEST_F(ConfirmedMoveAfterChangeTest, EndsTheWaitOfACopyThatHasMissedAChange) {
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& original = *voters[2];
  // The manager still hears this voter, but no entry reaches it.
  run_before_next_commit(cluster, [&] {
    for (const auto& node : cluster.get_nodes()) {
      if (node.get() != &original) {
        world.get_network().set_link_blocked(node->get_name(), original.get_name(), true);
      }
    }
  });
  ASSERT_TRUE(execute_request(
      fmt::format("change_nodes {{ names: '{}' action: DRAIN }}", voters[1]->get_name())));
  NodeHost* silent_voter = wait_for_new_voter(voters);
  ASSERT_NE(silent_voter, nullptr);
  world.run_for(2s);
  original.crash(CrashKind::kKill);
  silent_voter->crash(CrashKind::kPowerLoss);
  start_copy_of(original);
  expect_write_to_wait_for_confirmation();
  EXPECT_FALSE(force_node_removal(*silent_voter));
  expect_recovery_after_confirmation();
}

}  // namespace
}  // namespace steadydisk::sim
