// Clones that a restore has lost, and volumes that it lists again after their deletion.

#include "sim/scenarios/old_backup.h"
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class RestoreCloneTest : public RestoreEvidenceFixture {
 protected:
  RestoreCloneTest() : RestoreEvidenceFixture(6) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    ASSERT_TRUE(create_snapshot("s"));
    ASSERT_NO_FATAL_FAILURE(detach_volume("v"));
    voters = list_voters();
    other_nodes = list_nodes();
    std::erase_if(other_nodes, [&](NodeHost* node) { return std::ranges::count(voters, node); });
  }
  bool create_clone() {
    return run_request(
        "create_volumes {{ names: 'clone' origin {{ volume: 'v' snapshot: 's' }} }}");
  }
  bool delete_origin() { return run_request("delete_snapshots {{ snapshot: 's' }}"); }

  // Release 0.2.0 leads only after the backup, and makes a clone usable without a commit in the
  // origin's groups.
  void lose_clone_after_rollback() {
    set_backup(make_version_2_backup(cluster.get_etcd().get_items()));
    crash_nodes(voters);
    world.run_for(10s);
    ASSERT_FALSE(create_clone());
    cluster.get_managers().front()->crash(CrashKind::kKill);
    world.run_for(1s);
    clear_order_epoch();
    for (proto::VolumeRecord& record : list_records<proto::VolumeRecord>("volume")) {
      record.clear_lacks_origin_evidence();
      put_record(record);
    }
    cluster.get_managers().front()->start();
    world.run_for(10s);
    ASSERT_TRUE(attach_volume("clone"));
    ASSERT_NO_FATAL_FAILURE(detach_volume("clone"));

    crash_nodes(other_nodes);
    mark_backup();
    start_restore();
  }

  std::vector<NodeHost*> voters;
  std::vector<NodeHost*> other_nodes;
};

TEST_F(RestoreCloneTest, CloneIsUsableOnlyOnceARestoreWouldKeepItsOrigin) {
  take_backup();
  crash_nodes(voters);
  world.run_for(10s);
  const bool is_usable = create_clone() || attach_volume("clone");
  crash_nodes(other_nodes);
  start_restore();
  std::ranges::for_each(voters, &Host::start);
  wait_for_merge();
  EXPECT_FALSE(is_usable && delete_origin());
}

TEST_F(RestoreCloneTest, CloneIsUsableOnceItsOriginHasAQuorumAgain) {
  crash_nodes(voters);
  world.run_for(10s);
  EXPECT_FALSE(create_clone());
  std::ranges::for_each(voters, &Host::start);
  ASSERT_TRUE(attach_volume("clone"));
  EXPECT_TRUE(verify_export("clone", 1));
}

TEST_F(RestoreCloneTest, OnlyCopyOfASnapshotCanBeCloned) {
  crash_nodes({voters[0], voters[1]});
  world.run_for(10s);
  ASSERT_TRUE(create_clone());
  ASSERT_TRUE(attach_volume("clone"));
  EXPECT_TRUE(verify_export("clone", 1));
}

TEST_F(RestoreCloneTest, NodesThatOnlyAnOlderReleaseHasHeardMayHoldAClone) {
  crash_nodes(other_nodes);
  cluster.get_managers().front()->crash(CrashKind::kKill);
  world.run_for(1s);
  clear_order_epoch();
  cluster.get_managers().front()->start();
  EXPECT_FALSE(delete_origin());
  other_nodes.front()->start();
  world.run_for(5s);
  EXPECT_TRUE(delete_origin());
}

TEST_F(RestoreCloneTest, CloneOfAManagerThatWasRolledBackKeepsItsOrigin) {
  ASSERT_NO_FATAL_FAILURE(lose_clone_after_rollback());
  std::ranges::for_each(voters, &Host::start);
  wait_for_merge();
  EXPECT_FALSE(delete_origin());
  ASSERT_NO_FATAL_FAILURE(start_nodes(other_nodes));
  EXPECT_EQ(list_volume_names().size(), 2);
}

TEST_F(RestoreCloneTest, FailoverWithThreeNodesDownStopsNoDeletion) {
  crash_nodes(other_nodes);
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  EXPECT_TRUE(delete_origin());
}

TEST_F(RestoreCloneTest, VolumeWithTwoRolledBackCopiesDoesNotCountAsDeleted) {
  std::vector<SimulatedDisk::Image> images;
  for (NodeHost* node : list_nodes()) {
    images.push_back(node->get_disk().get_image());
  }
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("w", 4 << 20, 2));
  const std::vector<NodeHost*> holders = list_group_nodes(get_volume("w").groups(0), 2);
  const std::vector<NodeHost*> all_holders = list_group_nodes(get_volume("w").groups(0), 3);
  cluster.get_managers().front()->crash(CrashKind::kKill);
  crash_nodes(holders);
  for (size_t index = 0; index < images.size(); ++index) {
    if (NodeHost* node = list_nodes()[index]; std::ranges::count(holders, node) > 0) {
      node->get_disk().restore_image(images[index]);
      node->start();
    }
  }
  cluster.get_managers().front()->start();
  world.run_for(20s);
  EXPECT_EQ(get_volume("w").gateway(), "gateway0");

  // Now neither the catalog, the gateway nor the third copy shows that the volume exists.
  cluster.get_managers().front()->crash(CrashKind::kKill);
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  for (NodeHost* node : all_holders) {
    node->get_process().set_paused(std::ranges::count(holders, node) == 0);
  }
  world.run_for(1s);
  for (proto::NodeRecord& record : list_records<proto::NodeRecord>("node")) {
    record.clear_rollback_start_count();
    put_record(record);
  }
  cluster.get_managers().front()->start();
  get_gateway(0).start();
  world.run_for(20s);
  EXPECT_EQ(get_volume("w").gateway(), "gateway0");
}

TEST_F(RestoreCloneTest, RollbackEvidenceIsNoRewriteForASalvage) {
  const auto get_version = [&] {
    return execute_request("locate_volume { name: 'v' }").value().location().rewrite_version();
  };
  const std::string version = get_version();
  ASSERT_TRUE(create_clone());
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_EQ(get_version(), version);
}

// The parameter says whether the restore writes its marker.
class RestoreUnlistedVolumeTest : public RestoreCloneTest,
                                  public testing::WithParamInterface<bool> {};

TEST_P(RestoreUnlistedVolumeTest, FenceSucceedsOnlyOnceItsNodesHaveReported) {
  take_backup();
  if (GetParam()) {
    mark_backup();
  }
  crash_nodes(voters);
  world.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("w", 4 << 20, 2));
  world.get_network().set_partitioned("gateway0", "manager0", true);
  for (const NodeHost* node : other_nodes) {
    world.get_network().set_partitioned(node->get_name(), "manager0", true);
  }
  start_restore();
  std::ranges::for_each(voters, &Host::start);
  wait_for_merge();
  ASSERT_EQ(list_volume_names(), std::vector<std::string>{"v"});

  EXPECT_FALSE(execute_request("fence_gateway { name: 'gateway0' }"));
  EXPECT_TRUE(write_block(0));
  for (const NodeHost* node : other_nodes) {
    world.get_network().set_partitioned(node->get_name(), "manager0", false);
  }
  wait_for_merge();
  EXPECT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  EXPECT_FALSE(write_block(0));
}

INSTANTIATE_TEST_SUITE_P(Markers, RestoreUnlistedVolumeTest, testing::Bool());

TEST_F(RestoreCloneTest, CloneOfADeletedSnapshotFailsAlthoughANodeMissesTheMerge) {
  take_backup();
  ASSERT_TRUE(delete_origin());
  world.run_for(2s);
  crash_nodes(voters);
  start_restore();
  wait_for_merge();
  ASSERT_FALSE(create_clone());
  crash_nodes({other_nodes.front()});
  std::ranges::for_each(voters, &Host::start);
  wait_for_merge();

  EXPECT_EQ(get_volume("clone").state(), "failed");
  EXPECT_FALSE(attach_volume("clone"));
  EXPECT_TRUE(execute_request("delete_volumes { names: 'clone' }"));
}

// The parameters say whether a change causes a merge, and whether a node is down.
class RestoreDeletedPeerTest : public RestoreEvidenceFixture,
                               public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(RestoreDeletedPeerTest, GatewayThatRegistersFirstDoesNotKeepIt) {
  const auto [has_merge, is_node_down] = GetParam();
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(attach_volume("w"));
  ASSERT_TRUE(
      execute_request("set_consistency_group { names: ['v', 'w'] consistency_group: 'g' }"));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  take_backup();
  detach_volume("w");
  ASSERT_TRUE(execute_request("delete_snapshots { names { volume: 'w' snapshot: 's' } }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  if (has_merge) {
    ASSERT_TRUE(execute_request("protect_snapshots { names: 'v@s' is_protected: true }"));
  } else if (is_node_down) {
    mark_backup();  // Otherwise the volume looks like one whose other two disks are rolled back.
  }
  world.run_for(2s);
  std::vector<NodeHost*> nodes = list_nodes();
  crash_nodes(nodes);
  start_restore();
  world.run_for(4s);
  nodes.resize(nodes.size() - (is_node_down ? 1 : 0));
  std::ranges::for_each(nodes, &Host::start);
  world.run_for(30s);

  // The gateway's export marks reveal the restore even without `has_merge`.
  EXPECT_EQ(list_volume_names().size(), is_node_down ? 2 : 1);
  EXPECT_FALSE(
      execute_request("create_volumes { names: 'clone' origin { volume: 'w' snapshot: 's' } }"));
  EXPECT_EQ(std::ranges::count(list_volume_names(), "clone"), 0);
  EXPECT_TRUE(execute_request("create_snapshots { names { volume: 'v' snapshot: 't' } }"));
  get_gateway(0).crash(CrashKind::kKill);
  get_gateway(0).start();
  volume = open_export("v");
  EXPECT_TRUE(write_chunk(0, 2));
}

INSTANTIATE_TEST_SUITE_P(Cases, RestoreDeletedPeerTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

using RestoreStaleCopyTest = RestoreEvidenceFixture;

// One voter of volume w is down during its deletion, and returns after the restore.
TEST_F(RestoreStaleCopyTest, DeletedVolumeDoesNotStayAttached) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(attach_volume("w"));
  const std::vector<NodeHost*> stale_nodes = list_group_nodes(get_volume("w").groups(0), 1);
  take_backup();
  mark_backup();
  crash_nodes(stale_nodes);
  ASSERT_NO_FATAL_FAILURE(detach_volume("w"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  world.run_for(2s);
  start_restore();
  std::ranges::for_each(stale_nodes, &Host::start);
  wait_for_merge();
  world.run_for(30s);

  const bool is_attached =
      std::ranges::count(list_volume_names(), "w") > 0 && !get_volume("w").gateway().empty();
  EXPECT_FALSE(is_attached);
}

// The parameter says whether the node that is down was a voter of the deleted volume.
class UnmarkedRestoreTest : public RestoreEvidenceFixture,
                            public testing::WithParamInterface<bool> {};

TEST_P(UnmarkedRestoreTest, DeletedVolumeDoesNotStayAttachedWhileANodeIsDown) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(attach_volume("w"));
  const std::vector<NodeHost*> voters = list_group_nodes(get_volume("w").groups(0), 3);
  std::vector<NodeHost*> nodes = list_nodes();
  std::erase_if(
      nodes, [&](NodeHost* node) { return (std::ranges::count(voters, node) > 0) != GetParam(); });
  take_backup();
  ASSERT_NO_FATAL_FAILURE(detach_volume("w"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  world.run_for(2s);
  crash_nodes({nodes.front()});
  start_restore();
  world.run_for(30s);

  EXPECT_EQ(get_volume("w").gateway(), "");
  if (GetParam()) {
    EXPECT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  }
}

INSTANTIATE_TEST_SUITE_P(Voters, UnmarkedRestoreTest, testing::Bool());

TEST_F(RestoreStaleCopyTest, GatewayThatMissedTheDeletionDoesNotKeepTheVolume) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(attach_volume("w"));
  ASSERT_TRUE(
      execute_request("set_consistency_group { names: ['v', 'w'] consistency_group: 'g' }"));
  take_backup();
  mark_backup();
  world.get_network().set_partitioned("gateway0", "manager0", true);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'w' force: true }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  world.run_for(10s);
  crash_nodes({list_nodes().back()});
  start_restore();
  world.get_network().heal_partitions();
  wait_for_merge();
  world.run_for(30s);

  EXPECT_EQ(get_volume("w").gateway(), "");
  EXPECT_TRUE(execute_request("create_snapshots { names { volume: 'v' snapshot: 't' } }"));
}

}  // namespace
}  // namespace steadydisk::sim
