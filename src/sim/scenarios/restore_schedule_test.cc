#include <gmock/gmock.h>

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;
using testing::Gt;
using testing::HasSubstr;
using testing::StartsWith;

// The backup precedes the schedule's first run.
class RestoreScheduleTest : public RestoreEvidenceFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    ASSERT_TRUE(execute_request(
        "change_schedules { set_schedule { name: 's' interval_seconds: 60 keep_count: 7 } }"));
    take_backup();
    ASSERT_TRUE(list_snapshot_names().empty());
  }

  std::string wait_for_first_run() {
    for (int count = 0; count < 70 && list_snapshot_names().empty(); ++count) {
      world.run_for(1s);
    }
    world.run_for(1s);
    return list_snapshot_names().at(0);
  }
  std::string get_last_error() {
    return execute_request("change_schedules {}").value().schedules(0).last_error();
  }
};

TEST_F(RestoreScheduleTest, RunWhoseNameIsLostIsNotRepeated) {
  const std::string name = wait_for_first_run();
  detach_volume("v");
  restore_backup();
  world.run_for(2s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre(StartsWith("recovered-")));
  EXPECT_THAT(get_last_error(), HasSubstr(name));
  world.run_for(60s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre(StartsWith("recovered-"), Gt(name)));
}

TEST_F(RestoreScheduleTest, RunWhoseNameAGatewayKnowsIsNotRepeated) {
  const std::string name = wait_for_first_run();
  restore_backup();
  world.run_for(2s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre(name));
  EXPECT_THAT(get_last_error(), HasSubstr("it deletes nothing"));
}

TEST_F(RestoreScheduleTest, RunWhoseSnapshotWasDeletedIsNotRepeated) {
  ASSERT_TRUE(run_request("delete_snapshots {{ snapshot: '{}' }}", wait_for_first_run()));
  world.run_for(1s);
  restore_backup();
  world.run_for(2s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre());
  EXPECT_THAT(get_last_error(), HasSubstr("was not taken"));
  world.run_for(60s);
  EXPECT_EQ(list_snapshot_names().size(), 1);
}

TEST_F(RestoreScheduleTest, RecoveredRunThatIsDeletedIsNotRepeated) {
  const std::string name = wait_for_first_run();
  mark_backup();
  start_restore();
  // The request waits for the merge, and so precedes the scheduler's first check.
  ASSERT_TRUE(run_request("delete_snapshots {{ snapshot: '{}' }}", name));
  world.run_for(2s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre());
}

TEST_F(RestoreScheduleTest, RunThatWasUnfinishedInTheBackupIsNotRepeatedAfterADeletion) {
  ASSERT_TRUE(world.run_until(
      [&] { return !list_records<proto::SnapshotRecord>("snapshot").empty(); }, 70s));
  take_backup();
  ASSERT_TRUE(run_request("delete_snapshots {{ snapshot: '{}' }}", wait_for_first_run()));
  world.run_for(1s);
  restore_backup();
  world.run_for(2s);
  EXPECT_THAT(list_snapshot_names(), ElementsAre());
}

TEST_F(RestoreScheduleTest, RunThatWasDueDuringTheOutageIsTaken) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  world.run_for(61s);
  mark_backup();
  cluster.get_managers().front()->start();
  restore_backup();
  world.run_for(2s);
  EXPECT_FALSE(list_snapshot_names().empty());
}

}  // namespace
}  // namespace steadydisk::sim
