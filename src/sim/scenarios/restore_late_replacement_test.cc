// The nodes of a group that has replaced the backup's group start after the restore's first merge.
#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class RestoreLateReplacementTest : public RestoreEvidenceFixture {
 protected:
  RestoreLateReplacementTest() : RestoreEvidenceFixture(/*node_count=*/8) {}

  // Restores a backup from during the creation of "w", which replaces its first group. The next
  // restore is that of a later backup with the original group.
  void create_replaced_volume(uint64_t size_bytes) {
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(run_request("create_volumes {{ names: 'w' size_bytes: {} }}", size_bytes));
    const SimulatedEtcd::Items later_backup = cluster.get_etcd().get_items();
    const proto::GroupInfo original = get_volume("w").groups(0);
    const std::vector<NodeHost*> nodes = list_group_nodes(original, 1);
    crash_nodes(nodes);
    start_restore();
    world.run_for(30s);
    ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
    ASSERT_NE(get_volume("w").groups(0).group_id(), original.group_id());
    ASSERT_TRUE(attach_volume("w"));
    volume = open_export("w");
    ASSERT_TRUE(write_all_chunks(2));
    volume.reset();
    set_backup(later_backup);
    mark_backup();
  }

  void restore_with_late_voters() {
    const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 3);
    crash_nodes(nodes);
    start_restore();
    wait_for_merge();
    world.run_for(5s);
    std::ranges::for_each(nodes, &Host::start);
    wait_for_merge();
    world.run_for(30s);
  }

  void verify_repeated_restore() {
    start_restore();
    wait_for_merge();
    detach_volume("w");
    ASSERT_TRUE(attach_volume("w"));
    EXPECT_TRUE(verify_export("w", 2));
  }
};

TEST_F(RestoreLateReplacementTest, AttachedVolumeStaysInTheCatalog) {
  ASSERT_NO_FATAL_FAILURE(create_replaced_volume(4 << 20));
  restore_with_late_voters();
  EXPECT_EQ(std::ranges::count(list_volume_names(), "w"), 1);
  EXPECT_TRUE(verify_export("w", 2));
  verify_repeated_restore();
}

TEST_F(RestoreLateReplacementTest, AttachedVolumeWithTwoGroupsAdoptsTheReplacement) {
  ASSERT_NO_FATAL_FAILURE(create_replaced_volume(8 << 20));
  restore_with_late_voters();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_export("w", 2));
  verify_repeated_restore();
}

// The first merge takes the grant from the second group, and has no member of the first.
TEST_F(RestoreLateReplacementTest, DetachedVolumeWithTwoGroupsAdoptsTheReplacement) {
  ASSERT_NO_FATAL_FAILURE(create_replaced_volume(8 << 20));
  detach_volume("w");
  restore_with_late_voters();
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

}  // namespace
}  // namespace steadydisk::sim
