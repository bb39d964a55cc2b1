// A restore of an earlier backup places a new volume's groups again, and a later backup still has
// the original ones.
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class RestoreReplacedGroupsTest : public RestoreEvidenceFixture {
 protected:
  RestoreReplacedGroupsTest() : RestoreEvidenceFixture(/*node_count=*/7) {}

  // Afterwards the next restore is that of the later backup. Two members of the original group
  // remain, since their nodes lose the manager before they can delete them.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    later_backup = cluster.get_etcd().get_items();
    const proto::GroupInfo original = get_volume("w").groups(0);
    original_nodes = list_group_nodes(original, 2);
    world.get_network().set_partitioned(original_nodes[0]->get_name(), "manager0", true);
    start_restore();
    const auto is_replaced = [&] {
      return std::ranges::none_of(list_records<proto::StripeRecord>("stripe"),
                                  [&](const proto::StripeRecord& stripe) {
                                    return stripe.groups(0).id() == original.group_id();
                                  });
    };
    ASSERT_TRUE(world.run_until(is_replaced, 60s));
    world.get_network().set_partitioned(original_nodes[1]->get_name(), "manager0", true);
    clear_abandoned_voters();
    world.run_for(30s);
    ASSERT_TRUE(attach_volume("w"));
    volume = open_export("w");
    ASSERT_TRUE(write_all_chunks(2));
    detach_volume("w");
    set_backup(later_backup);
    mark_backup();
  }

  // As if release 0.3.0 had replaced the group, which does not wait for the deletions.
  void clear_abandoned_voters() {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    world.run_for(1s);
    for (proto::StripeRecord stripe : list_records<proto::StripeRecord>("stripe")) {
      stripe.mutable_groups(0)->clear_abandoned_voters();
      put_record(stripe);
    }
    cluster.get_managers().front()->start();
  }

  void restore_with_original_members() {
    start_restore();
    world.get_network().heal_partitions();
    wait_for_merge();
    expect_stable_leader();
  }

  SimulatedEtcd::Items later_backup;
  std::vector<NodeHost*> original_nodes;
};

TEST_F(RestoreReplacedGroupsTest, LaterBackupAdoptsTheGroupThatHasData) {
  restore_with_original_members();
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, OneCopyOfTheReplacementPreventsAnEmptyVolume) {
  const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 2);
  crash_nodes(nodes);
  restore_with_original_members();
  EXPECT_FALSE(attach_volume("w"));
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, SilentReplacementPreventsAnEmptyVolume) {
  const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 3);
  crash_nodes(nodes);
  restore_with_original_members();
  EXPECT_FALSE(attach_volume("w"));
  expect_stable_leader();
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, SilentReplacementPreventsAnEmptyVolumeWithoutARestoreMarker) {
  set_backup(later_backup);
  crash_nodes(list_group_nodes(get_volume("w").groups(0), 3));
  restore_with_original_members();
  EXPECT_FALSE(attach_volume("w"));
}

TEST_F(RestoreReplacedGroupsTest, SilentReplacementPreventsAnEmptyVolumeWithoutAMerge) {
  set_backup(later_backup);
  std::vector<NodeHost*> nodes = list_nodes();
  std::erase_if(nodes, [&](NodeHost* node) { return std::ranges::count(original_nodes, node); });
  crash_nodes(nodes);
  cluster.get_gateways().front()->crash(CrashKind::kKill);
  restore_with_original_members();
  const bool is_attached = run_request("attach_volumes {{ names: 'w' gateway: 'gateway1' }}");
  run_expected_failure([&] { EXPECT_FALSE(is_attached); });
}

TEST_F(RestoreReplacedGroupsTest, SilentReplacementOnNewNodesPreventsAnEmptyVolume) {
  const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 3);
  for (const NodeHost* node : nodes) {
    proto::NodeRecord placeholder;
    placeholder.set_id(get_node_id(*node));
    later_backup.at(make_key(placeholder)).value = placeholder.SerializeAsString();
  }
  set_backup(later_backup);
  mark_backup();
  crash_nodes(nodes);
  restore_with_original_members();
  const bool is_attached = attach_volume("w");
  run_expected_failure([&] { EXPECT_FALSE(is_attached); });
}

// Two nodes without a copy of the unused volume "w" miss a restore.
class RestoreUnusedVolumeTest : public RestoreEvidenceFixture {
 protected:
  RestoreUnusedVolumeTest() : RestoreEvidenceFixture(/*node_count=*/9) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    ASSERT_NO_FATAL_FAILURE(create_unused_volume());
    take_backup();
    mark_backup();
    silent_nodes = list_nodes();
    for (const char* name : {"v", "w"}) {
      for (NodeHost* voter : list_group_nodes(get_volume(name).groups(0), 3)) {
        std::erase(silent_nodes, voter);
      }
    }
    silent_nodes.resize(2);
    crash_nodes(silent_nodes);
    start_restore();
    wait_for_merge();
  }

  virtual void create_unused_volume() {
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  }

  proto::ClusterRecord read_cluster_record() {
    proto::ClusterRecord record;
    EXPECT_TRUE(record.ParseFromString(cluster.get_etcd().get_items().at(make_key(record)).value));
    return record;
  }

  std::vector<NodeHost*> silent_nodes;
};

TEST_F(RestoreUnusedVolumeTest, AttachWaitsUntilOneNodeReturns) {
  EXPECT_TRUE(execute_request("create_snapshots { names { volume: 'v' snapshot: 's' } }"));
  EXPECT_FALSE(attach_volume("w"));
  silent_nodes[0]->start();
  wait_for_merge();
  EXPECT_TRUE(attach_volume("w"));
  expect_stable_leader();
}

TEST_F(RestoreUnusedVolumeTest, AttachWaitsUntilOneNodeIsRemoved) {
  EXPECT_FALSE(attach_volume("w"));
  const uint64_t merge_id = read_cluster_record().next_id_after_merge();
  ASSERT_TRUE(run_request("change_nodes {{ names: '{}' action: REMOVE force: true }}",
                          silent_nodes[0]->get_name()));
  wait_for_merge();
  EXPECT_TRUE(attach_volume("w"));
  expect_stable_leader();
  // Another merge would pause standbys and pruning again.
  EXPECT_EQ(read_cluster_record().next_id_after_merge(), merge_id);
}

TEST_F(RestoreUnusedVolumeTest, LaterMergesBlockOnlyTheVolumeFromTheBackup) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'x' size_bytes: 4194304 }"));
  for (int count = 0; count < 2; ++count) {
    proto::ClusterRecord record = read_cluster_record();
    record.set_is_restoring(true);
    put_record(record);
    take_backup();
    start_restore();
    wait_for_merge();
  }
  EXPECT_TRUE(attach_volume("x"));
  EXPECT_FALSE(attach_volume("w"));
}

class RestoreUnusedPeerTest : public RestoreUnusedVolumeTest {
 protected:
  void create_unused_volume() override {
    ASSERT_TRUE(execute_request("set_consistency_group { names: 'v' consistency_group: 'g' }"));
    ASSERT_TRUE(execute_request(
        "create_volumes { names: 'w' size_bytes: 4194304 consistency_group: 'g' }"));
  }
};

TEST_F(RestoreUnusedPeerTest, UnusedVolumeBlocksNoSnapshotOfItsPeer) {
  const Result<proto::AdminReply> reply =
      execute_request("create_snapshots { names { volume: 'v' snapshot: 's' } }");
  run_expected_failure([&] { EXPECT_TRUE(reply) << reply.error().message; });
  silent_nodes[0]->start();
  wait_for_merge();
  EXPECT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 't' }"));
}

}  // namespace
}  // namespace steadydisk::sim
