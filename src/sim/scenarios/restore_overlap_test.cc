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

class RestoreStalledResizeTest : public RestoreEvidenceFixture {
 protected:
  RestoreStalledResizeTest() : RestoreEvidenceFixture(/*node_count=*/3) {}
};

TEST_F(RestoreStalledResizeTest, RevertEndsAlthoughTheMergeFinishesTheResize) {
  ASSERT_TRUE(create_snapshot("s"));
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume("v");
  NodeHost& node = *list_nodes().back();
  node.get_process().set_paused(true);
  ASSERT_FALSE(run_request("resize_volume {{ name: 'v' size_bytes: {} }}", 32 << 20));
  take_backup_once(
      [](const auto& record) { return record.has_revert() && !record.is_fence_pending(); });
  ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
  world.run_for(10s);
  node.crash(CrashKind::kKill);
  mark_backup();
  start_restore();
  wait_for_merge();
  node.start();
  world.run_for(30s);
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_TRUE(verify_export("v", 1));
}

}  // namespace
}  // namespace steadydisk::sim
