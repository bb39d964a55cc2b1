// Two groups have served at one index of a volume, and the current one has a single copy left.
#include <algorithm>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class RestoreStaleGroupTest : public RestoreEvidenceFixture {
 protected:
  RestoreStaleGroupTest() : RestoreEvidenceFixture(/*node_count=*/12) {}

  // Restores a backup from during the creation of "w" twice, which replaces its group twice. The
  // disks of the first replacement are absent during the second restore, and return afterwards.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(run_request("create_volumes {{ names: 'w' size_bytes: 4194304 }}"));
    std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 1);
    crash_nodes(nodes);
    start_restore();
    world.run_for(30s);
    ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
    ASSERT_NO_FATAL_FAILURE(write_volume(2));
    detach_volume("w");

    nodes = list_group_nodes(get_volume("w").groups(0), 3);
    crash_nodes(nodes);
    start_restore();
    wait_for_merge();
    world.run_for(10s);
    std::vector<SimulatedDisk::Image> images;
    for (NodeHost* node : nodes) {
      images.push_back(node->get_disk().get_image());
      node->get_disk().restore_image({});
      node->start();
    }
    world.run_for(40s);
    for (int count = 0; count < 3; ++count) {  // The current group gets the higher grant.
      ASSERT_TRUE(attach_volume("w"));
      detach_volume("w");
    }
    ASSERT_NO_FATAL_FAILURE(write_volume(3));
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->crash(CrashKind::kKill);
      nodes[index]->get_disk().restore_image(images[index]);
      nodes[index]->start();
      world.run_for(30s);
    }
    ASSERT_TRUE(verify_export("w", 3));
    current_group_id_ = get_volume("w").groups(0).group_id();
  }

  void write_volume(uint8_t value) {
    ASSERT_TRUE(attach_volume("w"));
    volume = open_export("w");
    ASSERT_TRUE(write_all_chunks(value));
    volume.reset();
  }

  // Two voters lose their disks, and the third starts after the restore of a current backup.
  void restore_with_one_late_copy() {
    const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 3);
    crash_nodes(nodes);
    replace_disk(*nodes[0]);
    replace_disk(*nodes[1]);
    world.run_for(15s);
    take_backup();
    mark_backup();
    start_restore();
    wait_for_merge();
    world.run_for(10s);
    nodes[2]->start();
    wait_for_merge();
    world.run_for(30s);
  }

  uint64_t current_group_id_ = 0;
};

TEST_F(RestoreStaleGroupTest, AttachedVolumeKeepsItsCurrentGroup) {
  restore_with_one_late_copy();
  EXPECT_EQ(get_volume("w").groups(0).group_id(), current_group_id_);
}

TEST_F(RestoreStaleGroupTest, DetachedVolumeKeepsItsCurrentGroup) {
  detach_volume("w");
  restore_with_one_late_copy();
  const uint64_t group_id = get_volume("w").groups(0).group_id();
  run_expected_failure([&] { EXPECT_EQ(group_id, current_group_id_); });
}

}  // namespace
}  // namespace steadydisk::sim
