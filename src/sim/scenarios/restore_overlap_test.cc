#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

// Commands that run after a catalog restore, while some nodes have not reported.
class RestoreOverlapTest : public RestoreEvidenceFixture {
 protected:
  bool migrate_volume(const std::string& fields) {
    return run_request("migrate_volumes {{ names: 'v' {} }}", fields);
  }
};

TEST_F(RestoreOverlapTest, FinishDoesNotTakeAnEarlierHandoverForALostMigration) {
  volume.reset();
  ASSERT_TRUE(migrate_volume("gateway: 'gateway1'") && migrate_volume("action: FINISH"));
  take_backup();
  ASSERT_TRUE(migrate_volume("gateway: 'gateway0'"));
  world.get_network().set_partitioned("gateway0", "manager0", true);
  crash_nodes(list_voters());
  start_restore();
  wait_for_merge();

  const bool is_finished = migrate_volume("action: FINISH");
  EXPECT_EQ(is_finished, get_volume("v").gateway() == "gateway0");
}

}  // namespace
}  // namespace steadydisk::sim
