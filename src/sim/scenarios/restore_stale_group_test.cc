// Two groups have served at one index of a volume, and the current one has a single copy left.
#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"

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
    stale_backup_ = cluster.get_etcd().get_items();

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
  void restore_with_one_late_copy() { start_late_node(restore_without_current_copies()); }

  // Returns the node with the last current copy.
  NodeHost& restore_without_current_copies() {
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
    return *nodes[2];
  }

  void start_late_node(NodeHost& node) {
    node.start();
    wait_for_merge();
    world.run_for(30s);
  }

  SimulatedEtcd::Items stale_backup_;
  uint64_t current_group_id_ = 0;
};

TEST_F(RestoreStaleGroupTest, AttachedVolumeKeepsItsCurrentGroup) {
  restore_with_one_late_copy();
  EXPECT_EQ(get_volume("w").groups(0).group_id(), current_group_id_);
}

TEST_F(RestoreStaleGroupTest, DetachedVolumeKeepsItsCurrentGroup) {
  detach_volume("w");
  restore_with_one_late_copy();
  EXPECT_EQ(get_volume("w").groups(0).group_id(), current_group_id_);
}

TEST_F(RestoreStaleGroupTest, VolumeWaitsForTheLastCurrentCopyAndKeepsEveryCopy) {
  detach_volume("w");
  // The first two voters lose their disks, which can also hold stale copies.
  std::vector<NodeHost*> lost_nodes = list_group_nodes(get_volume("w").groups(0), 3);
  lost_nodes.pop_back();
  const auto count_served_copies = [&] {
    const uint64_t volume_id = get_volume("w").id();
    size_t count = 0;
    for (NodeHost* node : list_nodes()) {
      count += std::ranges::count_if(node->get_store()->list_replicas(), [&](const auto* replica) {
        return replica->get_metadata().label.volume_id == volume_id &&
               replica->get_applied_state().head.volume_size_bytes != 0 &&
               std::ranges::count(lost_nodes, node) == 0;
      });
    }
    return count;
  };
  const size_t copy_count = count_served_copies();
  NodeHost& late_node = restore_without_current_copies();
  EXPECT_FALSE(attach_volume("w"));
  EXPECT_THAT(get_status().causes(),
              testing::Contains(testing::HasSubstr("it waits for nodes " + late_node.get_name())));
  start_late_node(late_node);
  EXPECT_GE(count_served_copies(), copy_count);
  EXPECT_NE(late_node.find_replica(current_group_id_), nullptr);
}

TEST_F(RestoreStaleGroupTest, WaitingVolumeCanBeDeletedAndItsDeadNodeRemoved) {
  detach_volume("w");
  const NodeHost& dead_node = restore_without_current_copies();
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' force: true }"));
  EXPECT_TRUE(run_request("change_nodes {{ names: '{}' action: REMOVE force: true }}",
                          dead_node.get_name()));
}

// The backup has the stale group, whose disks have returned.
TEST_F(RestoreStaleGroupTest, RestoreOfTheStaleGroupServesNoOldData) {
  detach_volume("w");
  set_backup(stale_backup_);
  mark_backup();
  start_restore();
  wait_for_merge();
  EXPECT_FALSE(attach_volume("w"));
  EXPECT_THAT(get_status().causes(), testing::Contains(testing::HasSubstr("hold other data")));
  expect_stable_leader();

  // One at a time, the stale group would be repaired.
  const std::vector<NodeHost*> stale_nodes = list_group_nodes(get_volume("w").groups(0), 3);
  crash_nodes(stale_nodes);
  for (NodeHost* node : stale_nodes) {
    replace_disk(*node);
  }
  world.run_for(30s);
  wait_for_merge();
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 3));
}

TEST_F(RestoreStaleGroupTest, MergeWhileTheCurrentGroupIsDownServesNoOldData) {
  detach_volume("w");
  const std::vector<NodeHost*> current_nodes = list_group_nodes(get_volume("w").groups(0), 3);
  set_backup(stale_backup_);
  mark_backup();
  start_restore();
  wait_for_merge();
  const std::vector<NodeHost*> stale_nodes = list_group_nodes(get_volume("w").groups(0), 3);
  std::vector<NodeHost*> other_nodes = list_nodes();
  std::erase_if(other_nodes, [&](NodeHost* node) {
    return std::ranges::count(current_nodes, node) + std::ranges::count(stale_nodes, node) > 0;
  });

  crash_nodes(current_nodes);
  replace_disk(*other_nodes.front());  // That starts a merge.
  world.run_for(30s);
  wait_for_merge();
  ASSERT_FALSE(attach_volume("w"));
  EXPECT_THAT(get_status().causes(), testing::Contains(testing::HasSubstr("hold other data")));
  expect_stable_leader();

  for (const NodeHost* node : current_nodes) {
    ASSERT_TRUE(
        run_request("change_nodes {{ names: '{}' action: REMOVE force: true }}", node->get_name()));
    wait_for_merge();
  }
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

}  // namespace
}  // namespace steadydisk::sim
