// A restore of an earlier backup places a new volume's groups again, and a later backup still has
// the original ones.
#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class RestoreReplacedGroupsTest : public RestoreEvidenceFixture {
 protected:
  RestoreReplacedGroupsTest() : RestoreEvidenceFixture(/*node_count=*/7) {}

  // Afterwards the next restore is that of the later backup, and only `original_nodes[0]`, which is
  // down, has a member of the original group.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    const SimulatedEtcd::Items later_backup = cluster.get_etcd().get_items();
    const proto::GroupInfo original = get_volume("w").groups(0);
    original_nodes = list_group_nodes(original, 3);
    crash_nodes({original_nodes[0]});
    start_restore();
    world.run_for(30s);
    replacement = get_volume("w").groups(0);
    ASSERT_NE(replacement.group_id(), original.group_id());
    set_backup(later_backup);
  }

  // The original member and one of the replacement answer the first merge. Two nodes are silent.
  void restore_later_backup() {
    std::vector<NodeHost*> silent_nodes = list_group_nodes(replacement, 2);
    crash_nodes(silent_nodes);
    mark_backup();
    start_restore();
    original_nodes[0]->start();
    wait_for_merge();
    expect_stable_leader();
    silent_nodes[0]->start();
    replace_disk(*silent_nodes[1]);
    wait_for_merge();
    world.run_for(60s);
  }

  std::vector<NodeHost*> original_nodes;
  proto::GroupInfo replacement;
};

TEST_F(RestoreReplacedGroupsTest, LaterBackupAdoptsTheGroupThatHasData) {
  ASSERT_TRUE(attach_volume("w"));
  volume = open_export("w");
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume("w");
  restore_later_backup();
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, LaterBackupAdoptsAGroupThatWasNeverAttached) {
  restore_later_backup();
  EXPECT_TRUE(attach_volume("w"));
}

}  // namespace
}  // namespace steadydisk::sim
