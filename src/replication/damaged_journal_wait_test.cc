// The waits after damage to a journal that "Limits of recovery" in docs/guarantees.md lists.

#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

using DamagedJournalWaitTest = UnreadableCopiesTest;

TEST_F(DamagedJournalWaitTest, VotersRestartWithoutAManager) {
  commit_write_and_lose_power();
  damage_copy(2, Fault::kDamagedJournal);
  for (const NodeId id : list_member_ids()) {
    get_member(id).restart_without_manager();
  }
  world.run_for(60s);
  const NodeId primary_id = elect_any_primary();
  run_expected_failure([&] { EXPECT_NE(primary_id, 0); });
  for (const NodeId id : list_member_ids()) {
    get_member(id).deliver_manager_record();
  }
  world.run_for(20s);
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(1, 0, 2));
}

TEST_F(DamagedJournalWaitTest, OtherBlocksAreReadAfterTheLossOfTheOtherHolder) {
  commit_write_and_lose_power();
  damage_copy(2, Fault::kDamagedJournal);
  restart_members({2, 3});
  for (Duration elapsed{}; elapsed < 20s; elapsed += 250ms) {
    get_member(2).report_loss(1);
    get_member(3).report_loss(1);
    world.run_for(250ms);
  }
  const NodeId primary_id = elect_any_primary({2, 3});
  run_expected_failure([&] { EXPECT_TRUE(primary_id != 0 && has_data(primary_id, 1, 1)); });
}

// The parameter is the fault of the write's other holder.
class DamagedJournalAndSecondFaultTest : public UnreadableCopiesTest,
                                         public testing::WithParamInterface<Fault> {};

TEST_P(DamagedJournalAndSecondFaultTest, OtherBlocksAreReadWithoutASalvage) {
  commit_write_and_lose_power();
  damage_copy(1, GetParam());
  damage_copy(2, Fault::kDamagedJournal);
  restart_members({1, 2, 3});
  const NodeId primary_id = elect_any_primary();
  run_expected_failure([&] { EXPECT_TRUE(primary_id != 0 && has_data(primary_id, 1, 1)); });
}

INSTANTIATE_TEST_SUITE_P(Faults, DamagedJournalAndSecondFaultTest,
                         testing::Values(Fault::kDamagedJournal, Fault::kRollback));

}  // namespace
}  // namespace steadydisk
