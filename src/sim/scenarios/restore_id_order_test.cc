// A standby takes the backups with the highest volume id for those of a name's newest volume.
#include "catalog/id_ranges.h"
#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class RestoreIdOrderTest : public RestoreEvidenceFixture {
 protected:
  // Each leader of the lost catalog skips a random number of ids.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    unmarked_backup = cluster.get_etcd().get_items();
    take_backup();
    mark_backup();
    for (int count = 0; count < 12; ++count) {
      cluster.get_managers().front()->crash(CrashKind::kKill);
      cluster.get_managers().front()->start();
      create_volume_and_get_id();
      ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
    }
    deleted_id = create_volume_and_get_id();
    ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
    world.run_for(5s);
  }

  uint64_t create_volume_and_get_id() {
    EXPECT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    return get_volume("w").id();
  }

  SimulatedEtcd::Items unmarked_backup;
  uint64_t deleted_id = 0;
};

TEST_F(RestoreIdOrderTest, NewVolumeHasAHigherIdThanADeletedOne) {
  restore_backup();
  EXPECT_GT(create_volume_and_get_id(), deleted_id);
}

TEST_F(RestoreIdOrderTest, NewVolumeHasAHigherIdAfterARestartOfAllNodes) {
  crash_nodes(list_nodes());
  start_nodes(list_nodes());
  restore_backup();
  EXPECT_GT(create_volume_and_get_id(), deleted_id);
}

TEST_F(RestoreIdOrderTest, NewVolumeHasAHigherIdWithoutARestoreMarker) {
  set_backup(unmarked_backup);
  restore_backup();
  // Replies carry next_id as their revision, which stays valid only if an issued id precedes it.
  proto::ClusterRecord record;
  ASSERT_TRUE(record.ParseFromString(cluster.get_etcd().get_items().at(make_key(record)).value));
  EXPECT_TRUE(was_id_issued(record, record.next_id() - 1));
  EXPECT_GT(create_volume_and_get_id(), deleted_id);
}

// Only the nodes of a deleted volume know its id.
class RestoreSilentIdTest : public RestoreEvidenceFixture {
 protected:
  RestoreSilentIdTest() : RestoreEvidenceFixture(/*node_count=*/9) {}
};

TEST_F(RestoreSilentIdTest, NewVolumeHasAHigherIdWhileTheNodesOfADeletedOneAreDown) {
  detach_volume("v");
  take_backup();
  mark_backup();
  for (int count = 0; count < 12; ++count) {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    detach_volume("v");  // A leader skips ids at its first request.
  }
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  const uint64_t deleted_id = get_volume("w").id();
  std::vector<NodeHost*> nodes = list_nodes();
  std::erase_if(nodes, [&](NodeHost* node) {
    return std::ranges::none_of(node->get_store()->list_replicas(), [&](StoredReplica* replica) {
      return replica->get_member_id() > deleted_id;
    });
  });
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  world.run_for(5s);
  crash_nodes(nodes);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  const uint64_t id = get_volume("w").id();
  EXPECT_GT(id, deleted_id);
}

}  // namespace
}  // namespace steadydisk::sim
