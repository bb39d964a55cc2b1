#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

// The gateway lacks the limit iops=100 at the backup, and then gets iops=9000.
class RestorePendingLimitTest : public RestoreEvidenceFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    world.get_network().set_partitioned("gateway0", "manager0", true);
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    (void)execute_request("limit_volumes { names: 'v' iops: 100 }");
    ASSERT_EQ(get_volume("v").limits().iops(), 100);
    take_backup();
    world.get_network().heal_partitions();
    world.run_for(5s);
    ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 9000 }"));
  }
};

TEST_F(RestorePendingLimitTest, LimitThatTheGatewayLackedAtTheBackupYieldsToANewerOne) {
  mark_backup();
  restore_backup();
  EXPECT_EQ(get_volume("v").limits().iops(), 9000);
}

TEST_F(RestorePendingLimitTest, NewerLimitSurvivesARestoreWithoutTheMarker) {
  restore_backup();
  const uint64_t iops = get_volume("v").limits().iops();
  EXPECT_EQ(iops, 9000);
}

}  // namespace
}  // namespace steadydisk::sim
