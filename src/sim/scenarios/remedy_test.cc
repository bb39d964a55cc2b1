// Remedies of docs/operations/runbook.md and docs/operations/recovery.md that no test of their
// fault applies.

#include <gmock/gmock.h>

#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class ThreeNodeRemedyTest : public ClusterFixture {
 protected:
  ThreeNodeRemedyTest() : ClusterFixture(3) {}
};

TEST_F(ThreeNodeRemedyTest, ForcedDetachAndAttachRestoreAFencedExport) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  world.get_network().set_partitioned("gateway1", "manager0", true);
  std::unique_ptr<Volume> source = std::exchange(volume, open_export("v", 1));
  ASSERT_TRUE(write_chunk(0, 2));
  volume = std::move(source);
  get_gateway(1).crash(CrashKind::kPowerLoss);
  ASSERT_FALSE(write_chunk(0, 3));
  world.run_for(5s);
  ASSERT_EQ(get_status().health(), "unavailable");

  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
  volume = open_export("v");
  EXPECT_TRUE(write_chunk(1, 3));
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_THAT(get_status().causes(), IsEmpty());
}

using RemedyTest = RestoreFixture;

TEST_F(RemedyTest, ResumingAStoppedNodeInMaintenanceStartsItsRebuild) {
  NodeHost& node = *list_voters()[0];
  const auto change_node = [&](const char* fields) {
    return execute_request(
        fmt::format("change_nodes {{ names: '{}' {} }}", node.get_name(), fields));
  };
  ASSERT_TRUE(change_node("action: START_MAINTENANCE maintenance_seconds: 3600"));
  node.crash(CrashKind::kKill);
  world.run_for(30s);
  ASSERT_EQ(get_status().degraded_group_count(), 1);
  ASSERT_TRUE(change_node("action: RESUME"));
  world.run_for(30s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  EXPECT_TRUE(verify_volume());
}

TEST_F(RemedyTest, DeadNodeIsRemovedAndRemovedAgainAfterACatalogRestore) {
  NodeHost& node = *list_voters()[0];
  const std::string request =
      fmt::format("change_nodes {{ names: '{}' action: REMOVE }}", node.get_name());
  take_backup();
  node.crash(CrashKind::kPowerLoss);
  world.run_for(30s);
  ASSERT_TRUE(execute_request(request));
  EXPECT_THAT(get_status().causes(), IsEmpty());
  start_restore();
  wait_for_merge();
  world.run_for(10s);
  ASSERT_THAT(get_status().causes(), Contains(HasSubstr("down: " + node.get_name())));
  ASSERT_TRUE(execute_request(request));
  EXPECT_THAT(get_status().causes(), IsEmpty());
  EXPECT_TRUE(verify_volume());
}

TEST_F(RemedyTest, VolumeIsDeletedAgainAfterACatalogRestore) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'deleted' size_bytes: 4194304 }"));
  take_backup();
  ASSERT_TRUE(execute_request("delete_volumes { names: 'deleted' }"));
  world.run_for(5s);
  start_restore();
  wait_for_merge();
  ASSERT_THAT(list_volume_names(), Contains("deleted"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'deleted' }"));
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

}  // namespace
}  // namespace steadydisk::sim
