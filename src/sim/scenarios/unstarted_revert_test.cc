#include "catalog/revert_intent.h"
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class UnstartedRevertTest : public RestoreEvidenceFixture {
 protected:
  UnstartedRevertTest() : RestoreEvidenceFixture(/*node_count=*/8) {}

  // Leaves the records of a manager that has crashed in the first phase of a revert of group "g".
  void restart_managers_with_prepared_grant(uint64_t snapshot_epoch = 1) {
    for (const auto& manager : cluster.get_managers()) {
      manager->crash(CrashKind::kKill);
    }
    world.run_for(1s);
    const uint64_t min_grant = 1 + std::ranges::max(list_records<proto::VolumeRecord>("volume"), {},
                                                    &proto::VolumeRecord::grant)
                                       .grant();
    std::vector<proto::VolumeRecord> records;
    std::vector<proto::SnapshotRecord> snapshots;
    for (const proto::VolumeRecord& record : list_records<proto::VolumeRecord>("volume")) {
      if (record.consistency_group() == "g") {
        records.push_back(record);
        snapshots.emplace_back().set_volume_id(record.id());
        snapshots.back().set_epoch(snapshot_epoch);
      }
    }
    for (proto::VolumeRecord& record : records) {
      set_revert_prepared(record, min_grant, snapshots, kNewestVersion);
      record.set_is_fence_pending(true);
      put_record(record);
    }
    for (const auto& manager : cluster.get_managers()) {
      manager->start();
    }
  }
};

TEST_F(UnstartedRevertTest, SilentNodesWithoutACopyBlockNoRequest) {
  ASSERT_TRUE(execute_request(
      "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
  restart_managers_with_prepared_grant();
  world.run_for(10s);
  std::vector<NodeHost*> unrelated_nodes = list_nodes();
  for (const char* name : {"a", "b"}) {
    for (NodeHost* voter : list_group_nodes(get_volume(name).groups(0), 3)) {
      std::erase(unrelated_nodes, voter);
    }
  }
  unrelated_nodes.resize(2);
  crash_nodes(unrelated_nodes);
  world.run_for(10s);
  EXPECT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
  EXPECT_TRUE(attach_volume("a"));
  EXPECT_TRUE(attach_volume("b"));
}

TEST_F(UnstartedRevertTest, RestoreRevertsNoVolumeThatALaterRequestHasOmitted) {
  ASSERT_TRUE(execute_request(
      "create_volumes { names: ['a', 'b', 'c'] size_bytes: 4194304 consistency_group: 'g' }"));
  ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
  const uint64_t epoch =
      execute_request("list_snapshots { volume: 'c' }").value().snapshots(0).epoch();
  ASSERT_TRUE(attach_volume("c"));
  volume = open_export("c");
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume("c");
  take_backup();
  restart_managers_with_prepared_grant(epoch);
  world.run_for(10s);
  ASSERT_TRUE(
      execute_request("revert_volumes { names { volume: 'a' snapshot: 's' } "
                      "names { volume: 'b' snapshot: 's' } }"));
  world.run_for(10s);
  mark_backup();
  ASSERT_NO_FATAL_FAILURE(restore_backup());
  world.run_for(10s);
  ASSERT_TRUE(attach_volume("c"));
  EXPECT_TRUE(verify_export("c", 2));
}

TEST_F(UnstartedRevertTest, VolumeWithoutAQuorumDoesNotBlockASnapshotOfItsPeer) {
  std::vector<NodeHost*> nodes;  // With a voter of "b" and none of "a".
  while (nodes.size() < 2) {
    ASSERT_TRUE(execute_request("delete_volumes { names: ['a', 'b'] if_exists: true }"));
    ASSERT_TRUE(execute_request(
        "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
    nodes = list_group_nodes(get_volume("b").groups(0), 3);
    for (NodeHost* voter : list_group_nodes(get_volume("a").groups(0), 3)) {
      std::erase(nodes, voter);
    }
  }
  restart_managers_with_prepared_grant();
  crash_nodes(nodes);
  world.run_for(10s);
  run_expected_failure([&] {
    EXPECT_TRUE(execute_request("create_snapshots { names { volume: 'a' snapshot: 's' } }"));
  });
}

// Only the silent voters of "b" know the epoch of its snapshot, which "a" must not issue again.
TEST_F(UnstartedRevertTest, SnapshotOfAPeerKeepsALostSnapshotOfASilentVolume) {
  std::vector<NodeHost*> a_nodes;
  std::vector<NodeHost*> b_nodes;
  do {
    ASSERT_TRUE(execute_request("delete_volumes { names: ['a', 'b'] if_exists: true }"));
    ASSERT_TRUE(execute_request(
        "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
    a_nodes = list_group_nodes(get_volume("a").groups(0), 3);
    b_nodes = list_group_nodes(get_volume("b").groups(0), 3);
  } while (std::ranges::find_first_of(a_nodes, b_nodes) != a_nodes.end());
  ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 'first' }"));
  world.run_for(5s);
  take_backup();
  crash_nodes(a_nodes);
  ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'b' snapshot: 'lost' } }"));
  crash_nodes(b_nodes);
  start_restore();
  std::ranges::for_each(a_nodes, &Host::start);
  wait_for_merge();
  (void)execute_request("create_snapshots { names { volume: 'a' snapshot: 's' } }");
  ASSERT_NO_FATAL_FAILURE(start_nodes(b_nodes));
  EXPECT_EQ(execute_request("list_snapshots { volume: 'b' }").value().snapshots_size(), 2);
}

}  // namespace
}  // namespace steadydisk::sim
