// Restored catalogs that act before a node or gateway has revealed that they are old.
#include <gmock/gmock.h>

#include "catalog/catalog_mark.h"
#include "catalog/id_ranges.h"
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::StartsWith;

constexpr uint64_t kEightGroupSize = 32 << 20;

class RestoreEvidenceTest : public RestoreEvidenceFixture {
 protected:
  // Returns the name of the schedule's only snapshot.
  std::string run_schedule_once() {
    EXPECT_TRUE(set_schedule(1));
    while (list_snapshot_names().empty()) {
      world.run_for(1s);
    }
    world.run_for(1s);
    return list_snapshot_names().at(0);
  }
  bool set_schedule(int keep_count) {
    return run_request(
        "change_schedules {{ set_schedule {{ name: 's' interval_seconds: 20 keep_count: {} }} }}",
        keep_count);
  }
};

TEST_F(RestoreEvidenceTest, CommandsBeforeTheNodesReturnLoseNoVolume) {
  take_backup();
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", 4 << 20, 2));
  detach_volume("new");
  crash_nodes(list_nodes());
  // The gateway's export marks would reveal the restore.
  world.get_network().set_partitioned("gateway0", "manager0", true);
  start_restore();
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 0 }"));
  }
  ASSERT_NO_FATAL_FAILURE(start_nodes(list_nodes()));
  world.get_network().heal_partitions();
  world.run_for(10s);
  const std::vector<std::string> names = list_volume_names();
  ASSERT_THAT(names, ElementsAre(StartsWith("recovered-"), "v"));
  ASSERT_TRUE(attach_volume(names[0]));
  EXPECT_TRUE(verify_export(names[0], 2));
}

TEST_F(RestoreEvidenceTest, IdsOfVolumesDeletedSinceTheBackupAreNotIssuedAgain) {
  take_backup();
  ASSERT_TRUE(execute_request("create_volumes { names: 'deleted' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'deleted' }"));
  world.run_for(1s);
  restore_backup();
  EXPECT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4096 }"));
}

// Release 0.2.0 has issued the volume's id again, and then left the volume out of its merge.
TEST_F(RestoreEvidenceTest, AdoptsAVolumeThatAnEarlierMergeHasOmitted) {
  take_backup();
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", 4 << 20, 2));
  detach_volume("new");
  const uint64_t volume_id = list_records<proto::ClusterRecord>("cluster").at(0).next_id() - 8;
  start_restore();
  proto::ClusterRecord record = list_records<proto::ClusterRecord>("cluster").at(0);
  ASSERT_EQ(record.next_id(), volume_id);
  record.add_unknown_ids()->set_begin(volume_id + 2);
  record.set_next_id(volume_id + (uint64_t{1} << 32));
  record.mutable_unknown_ids()->rbegin()->set_end(record.next_id());
  put_record(record);
  wait_for_merge();
  const std::string name = fmt::format("recovered-{}", volume_id);
  ASSERT_TRUE(attach_volume(name));
  EXPECT_TRUE(verify_export(name, 2));
}

TEST_F(RestoreEvidenceTest, DeletedRecoveredVolumeReturnsTheSpaceOfADownNode) {
  take_backup();
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", 4 << 20, 2));
  restore_backup();
  detach_volume("new");
  const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("new").groups(0), 2);
  crash_nodes(nodes);
  ASSERT_TRUE(execute_request("delete_volumes { names: 'new' }"));
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  EXPECT_THAT(list_volume_names(), ElementsAre("v"));
}

class RestoreAdoptedCopyTest : public RestoreEvidenceTest {
 protected:
  // A copy moves after the backup. After the restore it is replaced, and its volume deleted, while
  // its node is down.
  void delete_volume_without_adopted_copy(bool misses_merge) {
    take_backup();
    const std::vector<NodeHost*> voters = list_voters();
    ASSERT_TRUE(run_request("change_nodes {{ names: '{}' action: DRAIN }}", voters[0]->get_name()));
    world.run_for(20s);
    std::vector<NodeHost*> nodes = list_voters();
    std::erase_if(nodes, [&](NodeHost* node) { return std::ranges::count(voters, node) > 0; });
    ASSERT_EQ(nodes.size(), 1);
    if (misses_merge) {
      voters[0]->crash(CrashKind::kKill);
    }
    start_restore();
    wait_for_merge();
    ASSERT_NO_FATAL_FAILURE(start_nodes({voters[0]}));
    crash_nodes(nodes);
    world.run_for(20s);
    detach_volume("v");
    ASSERT_TRUE(execute_request("delete_volumes { names: 'v' }"));
    nodes[0]->start();
    wait_for_merge();
  }
};

TEST_F(RestoreAdoptedCopyTest, IsDeletedWithItsVolume) {
  ASSERT_NO_FATAL_FAILURE(delete_volume_without_adopted_copy(/*misses_merge=*/false));
  EXPECT_EQ(check_stores_empty(cluster), std::nullopt);
}

TEST_F(RestoreAdoptedCopyTest, IsDeletedAlthoughANodeHasMissedTheMerge) {
  ASSERT_NO_FATAL_FAILURE(delete_volume_without_adopted_copy(/*misses_merge=*/true));
  EXPECT_EQ(check_stores_empty(cluster), std::nullopt);
}

TEST_F(RestoreEvidenceTest, SilentNodeThatJoinedSinceTheBackupPreventsNoSnapshot) {
  take_backup();
  NodeHost& node = *list_voters().back();
  replace_disk(node);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  std::vector<NodeHost*> others = list_nodes();
  std::erase(others, &node);
  // No host is left for a rebuild.
  ASSERT_TRUE(run_request("change_nodes {{ names: ['{}', '{}'] action: DRAIN }}",
                          others[0]->get_name(), others[1]->get_name()));
  world.run_for(60s);
  crash_nodes({&node, others[0], others[1]});
  start_restore();
  wait_for_merge();
  EXPECT_TRUE(create_snapshot("s"));
}

TEST_F(RestoreEvidenceTest, NewNodeJoinsAfterAFailoverAlthoughMostNodesAreGone) {
  const std::vector<NodeHost*> nodes = list_nodes();
  crash_nodes({nodes[0], nodes[1], nodes[2], nodes[3]});
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  replace_disk(*nodes[0]);
  world.run_for(30s);
  EXPECT_EQ(get_node_id(*nodes[0]), nodes.size() + 1);
}

TEST_F(RestoreEvidenceTest, CopyThatNoMergeCanAdoptCausesOneMerge) {
  take_backup();
  ASSERT_TRUE(execute_request("create_volumes { names: 'deleted' size_bytes: 4096 }"));
  NodeHost* node = list_group_nodes(get_volume("deleted").groups(0), 1).at(0);
  node->crash(CrashKind::kKill);
  ASSERT_TRUE(execute_request("delete_volumes { names: 'deleted' }"));
  start_restore();
  node->start();
  wait_for_merge();
  expect_stable_leader();
}

class RestorePendingGroupsTest : public RestoreEvidenceTest,
                                 public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  // Writes to each group, restores the backup while voters of the last one are down, and reads.
  void verify_restore(const std::string& name) {
    const auto [down_count, is_attached] = GetParam();
    volume = open_export(name);
    for (uint64_t offset = kExtentSize; offset < kEightGroupSize; offset += kExtentSize) {
      ASSERT_TRUE(write_block(offset));
    }
    if (!is_attached) {
      detach_volume(name);
    }
    const std::vector<NodeHost*> nodes = list_group_nodes(get_volume(name).groups(7), down_count);
    crash_nodes(nodes);
    start_restore();
    wait_for_merge();
    expect_stable_leader();
    ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
    if (!is_attached) {
      const std::string listed_name = list_volume_names().at(0);
      ASSERT_TRUE(attach_volume(listed_name));
      volume = open_export(listed_name);
    }
    ASSERT_EQ(volume->get_size(), kEightGroupSize);
    for (uint64_t offset = kExtentSize; offset < kEightGroupSize; offset += kExtentSize) {
      ASSERT_TRUE(verify_block(offset)) << "offset=" << offset;
    }
  }
  void create_and_verify_volume() {
    ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
    verify_restore("new");
  }
  void resize_and_verify_volume() {
    ASSERT_TRUE(run_request("resize_volume {{ name: 'v' size_bytes: {} }}", kEightGroupSize));
    verify_restore("v");
  }
};

TEST_P(RestorePendingGroupsTest, BackupDuringResize) {
  take_backup_once([](const auto& record) { return record.target_size_bytes() != 0; });
  resize_and_verify_volume();
}

TEST_P(RestorePendingGroupsTest, BackupBeforeResize) {
  take_backup();
  resize_and_verify_volume();
}

TEST_P(RestorePendingGroupsTest, BackupDuringCreation) {
  take_backup_once([](const auto& record) { return !record.is_ready(); });
  create_and_verify_volume();
}

TEST_P(RestorePendingGroupsTest, BackupBeforeCreation) {
  take_backup();
  create_and_verify_volume();
}

INSTANTIATE_TEST_SUITE_P(DownCountAndAttachment, RestorePendingGroupsTest,
                         testing::Combine(testing::Values(2, 3), testing::Bool()));

TEST_F(RestoreEvidenceTest, RepeatedCreationThatTimesOutDeletesNoFinishedVolume) {
  take_backup_once([](const auto& record) { return !record.is_ready(); });
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", 4 << 20, 2));
  detach_volume("new");
  crash_nodes(list_nodes());
  start_restore();
  EXPECT_FALSE(
      execute_request("create_volumes { names: 'new' size_bytes: 4194304 if_not_exists: true }"));
  ASSERT_NO_FATAL_FAILURE(start_nodes(list_nodes()));
  ASSERT_TRUE(attach_volume("new"));
  EXPECT_TRUE(verify_export("new", 2));
}

TEST_F(RestoreEvidenceTest, EmptyNodeDoesNotTakeTheIdOfANodeThatJoinedSinceTheBackup) {
  const std::vector<NodeHost*> nodes = list_nodes();
  take_backup();
  replace_disk(*nodes[0]);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  const uint32_t node_id = get_node_id(*nodes[0]);
  crash_nodes(nodes);
  replace_disk(*nodes[1]);
  start_restore();
  world.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(start_nodes({nodes[2], nodes[3], nodes[4], nodes[0]}));
  EXPECT_EQ(get_node_id(*nodes[0]), node_id);
  EXPECT_TRUE(verify_volume());
}

// As after a restore in which no running node knew of the store that had the id first.
TEST_F(RestoreEvidenceTest, StoreReclaimsItsNodeId) {
  const std::vector<NodeHost*> nodes = list_nodes();
  take_backup();
  for (NodeHost* node : {nodes[1], nodes[2], nodes[3], nodes[4]}) {
    node->crash(CrashKind::kKill);
  }
  replace_disk(*nodes[0]);
  world.run_for(2s);
  const uint32_t node_id = get_node_id(*nodes[0]);
  nodes[0]->crash(CrashKind::kKill);
  start_restore();
  std::ranges::for_each(std::span(nodes).subspan(1), &Host::start);
  world.run_for(20s);
  replace_disk(*nodes[1]);
  world.run_for(10s);
  ASSERT_EQ(get_node_id(*nodes[1]), node_id);
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  nodes[0]->start();
  world.run_for(120s);
  ASSERT_NO_FATAL_FAILURE(start_nodes({}));
  EXPECT_EQ(get_node_id(*nodes[0]), node_id);
  EXPECT_GT(get_node_id(*nodes[1]), node_id);
  EXPECT_TRUE(verify_volume());
}

// As release 0.2.0 leaves it: two stores have other ids than their groups know.
TEST_F(RestoreEvidenceTest, RenumberedStoresRegainTheirIds) {
  const std::vector<NodeHost*> voters = list_voters();
  std::vector<NodeHost*> others = list_nodes();
  std::erase_if(others, [&](NodeHost* node) { return std::ranges::count(voters, node) > 0; });
  const std::array<std::pair<uint32_t, uint32_t>, 2> id_pairs{
      {{get_node_id(*voters[0]), get_node_id(*others[0])},
       {get_node_id(*voters[1]), get_node_id(*others[1])}}};
  crash_nodes(list_nodes());
  cluster.get_managers().front()->crash(CrashKind::kKill);
  world.run_for(1s);
  for (proto::NodeRecord record : list_records<proto::NodeRecord>("node")) {
    const uint32_t id = record.id();
    for (const auto& [first, second] : id_pairs) {
      record.set_id(id == first ? second : id == second ? first : record.id());
    }
    record.add_recent_starts()->set_count(100);
    put_record(record);
  }
  cluster.get_managers().front()->start();
  std::ranges::for_each(list_nodes(), &Host::start);
  world.run_for(1500ms);
  const Seeds seeds = acknowledged_seeds;
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  world.run_for(120s);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(verify_export("v", seeds[0]));
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(std::ranges::count(status.nodes(), "active", &proto::NodeInfo::mode), 5);
}

class RestoreTakenIdTest : public RestoreEvidenceTest {
 protected:
  // The second node gets the id with which the first has joined since the backup.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceTest::SetUp());
    nodes = list_nodes();
    take_backup();
    crash_nodes({nodes[1], nodes[2], nodes[3], nodes[4]});
    replace_disk(*nodes[0]);
    world.run_for(2s);
    const uint32_t node_id = get_node_id(*nodes[0]);
    nodes[0]->crash(CrashKind::kKill);
    start_restore();
    std::ranges::for_each(std::span(nodes).subspan(1), &Host::start);
    world.run_for(20s);
    replace_disk(*nodes[1]);
    world.run_for(10s);
    ASSERT_EQ(get_node_id(*nodes[1]), node_id);
  }

  std::vector<NodeHost*> nodes;
};

TEST_F(RestoreTakenIdTest, OwnerJoinsAlthoughTheDrainLacksAHost) {
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  nodes[4]->crash(CrashKind::kKill);
  world.run_for(20s);
  nodes[0]->start();
  world.run_for(90s);
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(std::ranges::count(status.nodes(), "up", &proto::NodeInfo::state), 4);
  EXPECT_EQ(std::ranges::count(status.nodes(), "active", &proto::NodeInfo::mode), 5);
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreTakenIdTest, PeersLearnTheNewId) {
  nodes[0]->start();
  world.run_for(90s);
  ASSERT_GT(get_node_id(*nodes[1]), get_node_id(*nodes[0]));
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(RestoreEvidenceTest, DeletionsWaitForTheCopiesOfTheirVolume) {
  ASSERT_TRUE(create_snapshot("s"));
  ASSERT_TRUE(execute_request("create_volumes { names: 'other' size_bytes: 4096 }"));
  take_backup();
  ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'other' snapshot: 'new' } }"));
  crash_nodes(list_nodes());
  start_restore();
  EXPECT_FALSE(execute_request("delete_snapshots { snapshot: 's' }"));
  EXPECT_FALSE(execute_request("delete_volumes { names: 'other' }"));
  ASSERT_NO_FATAL_FAILURE(start_nodes(list_nodes()));
  EXPECT_EQ(get_volume("other").snapshot_count(), 1);
  EXPECT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
}

TEST_F(RestoreEvidenceTest, SilentNodesKeepWhatAnUnlistedVolumeMayNeed) {
  ASSERT_TRUE(create_snapshot("s"));
  std::vector<NodeHost*> nodes = list_nodes();
  const std::vector<NodeHost*> voters = list_voters();
  std::erase_if(nodes, [&](NodeHost* node) { return std::ranges::count(voters, node) > 0; });
  take_backup();
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'clone' origin { volume: 'v' snapshot: 's' } }"));
  crash_nodes(nodes);
  start_restore();
  wait_for_merge();
  world.run_for(30s);
  const auto expect_refusal = [&](const std::string& request) {
    const auto reply = execute_request(request);
    EXPECT_THAT(reply ? "" : reply.error().message, testing::HasSubstr("since a catalog restore"));
  };
  expect_refusal("delete_snapshots { snapshot: 's' }");
  for (NodeHost* node : nodes) {
    EXPECT_FALSE(run_request("change_nodes {{ names: '{}' action: REMOVE }}", node->get_name()));
  }
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  EXPECT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
}

TEST_F(RestoreEvidenceTest, ManyFailoversMakeNoIssuedIdUnknown) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  world.run_for(1s);
  proto::ClusterRecord record = list_records<proto::ClusterRecord>("cluster").at(0);
  while (record.unknown_ids_size() < 2048) {
    skip_unknown_ids(record, 0, 0);
    record.set_next_id(record.next_id() + 1000);
  }
  put_record(record);
  cluster.get_managers().front()->start();
  world.run_for(5s);
  ASSERT_TRUE(create_snapshot("s"));
  const proto::ClusterRecord result = list_records<proto::ClusterRecord>("cluster").at(0);
  EXPECT_EQ(
      std::ranges::count_if(record.unknown_ids(),
                            [&](const auto& range) { return !was_id_issued(result, range.end()); }),
      0);
}

TEST_F(RestoreEvidenceTest, ScheduleKeepsASnapshotThatWasOnlyProtectedSinceTheBackup) {
  const std::string name = run_schedule_once();
  take_backup();
  ASSERT_TRUE(run_request("protect_snapshots {{ names: 'v@{}' is_protected: true }}", name));
  restore_backup();
  world.run_for(45s);
  EXPECT_THAT(list_snapshot_names(), Contains(name));
}

TEST_F(RestoreEvidenceTest, ScheduleKeepsSnapshotsIfOnlyItsKeepCountHasRisenSinceTheBackup) {
  const std::string name = run_schedule_once();
  take_backup();
  ASSERT_TRUE(set_schedule(7));
  restore_backup();
  world.run_for(45s);
  EXPECT_THAT(list_snapshot_names(), Contains(name));
}

TEST_F(RestoreEvidenceTest, ScheduleThatWasDeletedSinceTheBackupDeletesNothing) {
  const std::string name = run_schedule_once();
  take_backup();
  ASSERT_TRUE(execute_request("change_schedules { delete_name: 's' }"));
  restore_backup();
  world.run_for(45s);
  EXPECT_THAT(list_snapshot_names(), Contains(name));
}

class RestoreOriginTest : public RestoreEvidenceTest {
 protected:
  // The backup has "clone" copying "v@s". That name then belongs to a larger snapshot.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceTest::SetUp());
    ASSERT_TRUE(create_snapshot("s"));
    ASSERT_TRUE(
        execute_request("create_volumes { names: 'clone' origin { volume: 'v' snapshot: 's' } }"));
    ASSERT_TRUE(get_volume("clone").has_copy());
    take_backup();
    world.run_for(10s);
    ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
    ASSERT_TRUE(run_request("resize_volume {{ name: 'v' size_bytes: {} }}", kEightGroupSize));
    ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'v' snapshot: 's' } }"));
  }
  void verify_clone() {
    EXPECT_FALSE(get_volume("clone").has_copy());
    ASSERT_TRUE(attach_volume("clone"));
    EXPECT_TRUE(verify_export("clone", 1));
  }
};

TEST_F(RestoreOriginTest, CloneIsNotBoundToANewerSnapshotOfTheSameName) {
  restore_backup();
  verify_clone();
}

TEST_F(RestoreOriginTest, CatalogWithSuchABindingLoads) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  const auto records = list_records<proto::VolumeRecord>("volume");
  proto::VolumeRecord clone = *std::ranges::find(records, "clone", &proto::VolumeRecord::name);
  clone.mutable_origin()->set_volume_id(
      std::ranges::find(records, "v", &proto::VolumeRecord::name)->id());
  clone.mutable_origin()->set_name("s");
  put_record(clone);
  cluster.get_managers().front()->start();
  verify_clone();
}

TEST_F(RestoreEvidenceTest, FailedDeviceDoesNotRepeatTheMerge) {
  NodeHost& node = *list_voters().back();
  take_backup();
  replace_disk(node);
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("new", kEightGroupSize, 2));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  node.set_damaged(true);
  node.get_disk().get_options().write_error_probability = 1;
  for (uint64_t offset = 0; offset < kEightGroupSize; offset += kExtentSize) {
    ASSERT_TRUE(write_block(offset));
  }
  world.run_for(10s);
  start_restore();
  wait_for_merge();
  expect_stable_leader();
}

TEST_F(RestoreEvidenceTest, RestoresOutOfOrderLowerNoStartCount) {
  SimulatedEtcd& etcd = cluster.get_etcd();
  const auto restore_items = [&](const SimulatedEtcd::Items& items) {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    etcd.set_items(items);
    cluster.get_managers().front()->start();
    world.run_for(15s);
  };
  const SimulatedEtcd::Items first_backup = etcd.get_items();
  for (NodeHost* node : list_nodes()) {
    node->crash(CrashKind::kKill);
    ASSERT_NO_FATAL_FAILURE(start_nodes({node}));
  }
  const SimulatedEtcd::Items second_backup = etcd.get_items();
  restore_items(first_backup);
  const SimulatedEtcd::Items third_backup = etcd.get_items();
  restore_items(second_backup);
  restore_items(third_backup);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreEvidenceTest, RevertThatPrecededAResizeHasEnded) {
  ASSERT_TRUE(create_snapshot("s"));
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume("v");
  take_backup_once([](const auto& record) { return record.has_revert(); });
  ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
  world.run_for(10s);
  ASSERT_TRUE(run_request("resize_volume {{ name: 'v' size_bytes: {} }}", kEightGroupSize));
  restore_backup();
  world.run_for(10s);
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_TRUE(verify_export("v", 1));
}

TEST_F(RestoreEvidenceTest, VolumeThatWasRevertedAndDeletedSinceTheBackupCanBeDeletedAgain) {
  ASSERT_TRUE(create_snapshot("s"));
  detach_volume("v");
  NodeHost& node = *list_voters().back();
  take_backup_once([](const auto& record) { return record.has_revert(); });
  ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
  world.run_for(10s);
  const auto delete_volume = [&] {
    return execute_request("delete_snapshots { snapshot: 's' }") &&
           execute_request("delete_volumes { names: 'v' }");
  };
  ASSERT_TRUE(delete_volume());
  world.run_for(1s);
  node.crash(CrashKind::kKill);
  start_restore();
  wait_for_merge();
  EXPECT_FALSE(execute_request("abort_reverts { names { volume: 'v' snapshot: 's' } }"));
  std::ignore = delete_volume();  // The snapshot's deletion times out, but takes effect.
  EXPECT_TRUE(execute_request("delete_volumes { names: 'v' if_exists: true }"));
}

TEST_F(RestoreEvidenceTest, ConsistencyGroupIsRevertedAsAWholeOrNotAtAll) {
  // Two voters of "b" are not needed by "a".
  std::vector<NodeHost*> nodes;
  while (nodes.size() < 2) {
    ASSERT_TRUE(execute_request("delete_volumes { names: ['a', 'b'] if_exists: true }"));
    ASSERT_TRUE(execute_request(
        "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
    nodes = list_group_nodes(get_volume("b").groups(0), 3);
    const std::vector<NodeHost*> other_nodes = list_group_nodes(get_volume("a").groups(0), 2);
    std::erase_if(nodes, [&](NodeHost* node) { return std::ranges::count(other_nodes, node) > 0; });
  }
  ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(attach_volume(name));
    volume = open_export(name);
    ASSERT_TRUE(write_all_chunks(2));
    detach_volume(name);
  }
  world.run_for(1s);
  take_backup();
  for (NodeHost* node : nodes) {
    node->get_process().set_paused(true);
  }
  EXPECT_FALSE(execute_request("revert_volumes { consistency_group: 'g' snapshot: 's' }"));
  world.run_for(2s);
  crash_nodes(nodes);
  start_restore();
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(attach_volume(name));
    EXPECT_TRUE(verify_export(name, 2));
  }
}

TEST_F(RestoreEvidenceTest, DetachFencesASilentStandbyThatTheBackupLacks) {
  take_backup();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  volume = open_export("v", 1);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  EXPECT_FALSE(write_chunk(0, 2));
}

class RestoreStandbyTest : public RestoreEvidenceTest,
                           public testing::WithParamInterface<const char*> {};

TEST_P(RestoreStandbyTest, SilentDestinationIsFenced) {
  take_backup();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  std::unique_ptr<Volume> source = std::exchange(volume, open_export("v", 1));
  world.run_for(1s);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(execute_request(GetParam()));
  EXPECT_FALSE(write_chunk(0, 2));
  volume = std::move(source);
  EXPECT_TRUE(write_chunk(0, 3));
}

class RestoreMigrationTest : public RestoreEvidenceTest {
 protected:
  bool start_migration(const std::string& gateway) {
    return run_request("migrate_volumes {{ names: 'v' gateway: '{}' }}", gateway);
  }
  bool finish_migration() { return run_request("migrate_volumes {{ names: 'v' action: FINISH }}"); }
  proto::VolumeRecord get_record() { return list_records<proto::VolumeRecord>("volume").at(0); }
};

TEST_F(RestoreMigrationTest, ForcedAbortOfAFinishedMigrationIsRefused) {
  take_backup();
  ASSERT_TRUE(start_migration("gateway1"));
  ASSERT_TRUE(finish_migration());
  restore_backup();
  EXPECT_FALSE(execute_request("migrate_volumes { names: 'v' action: ABORT force: true }"));
}

TEST_F(RestoreMigrationTest, FenceOfAGatewayThatHasReportedWaitsForNoOtherGateway) {
  detach_volume("v");
  take_backup();
  ASSERT_TRUE(attach_volume("v"));
  restore_backup();
  get_gateway(0).crash(CrashKind::kKill);
  get_gateway(1).crash(CrashKind::kKill);
  world.run_for(10s);
  EXPECT_TRUE(execute_request("fence_gateway { name: 'gateway1' }"));
}

TEST_F(RestoreMigrationTest, BackupDuringTheEvidenceCommit) {
  take_backup_once([revision = get_mark_revision(get_record())](const auto& record) {
    return get_mark_revision(record) > revision;
  });
  ASSERT_TRUE(start_migration("gateway1"));
  volume = open_export("v", 1);
  world.run_for(1s);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(get_record().standby_gateway().empty());
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway1' }"));
  EXPECT_FALSE(write_chunk(0, 2));
}

TEST_F(RestoreMigrationTest, BackupDuringThePreviousMigration) {
  volume.reset();
  ASSERT_TRUE(start_migration("gateway1"));
  take_backup();
  ASSERT_TRUE(finish_migration());
  ASSERT_TRUE(start_migration("gateway0"));
  const uint64_t lost_grant = get_record().grant() + 1;
  get_gateway(0).crash(CrashKind::kKill);
  // The nodes reach the new leader before the owner does.
  world.get_network().set_partitioned("gateway1", "manager0", true);
  start_restore();
  wait_for_merge();
  world.get_network().heal_partitions();
  world.run_for(20s);
  ASSERT_EQ(get_record().gateway(), "gateway1");
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  EXPECT_GT(get_record().grant(), lost_grant);
}

TEST_F(RestoreMigrationTest, BackupDuringTheEvidenceCommitOfAnAttach) {
  detach_volume("v");
  take_backup_once([revision = get_mark_revision(get_record())](const auto& record) {
    return get_mark_revision(record) > revision;
  });
  for (NodeHost* node : list_nodes()) {
    world.get_network().set_partitioned("gateway1", node->get_name(), true);
  }
  ASSERT_FALSE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
  const uint64_t lost_grant = get_record().grant();
  get_gateway(1).crash(CrashKind::kKill);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_GT(get_record().grant(), lost_grant);
}

TEST_F(RestoreEvidenceTest, JointRevertsOfOverlappingVolumesBothSucceed) {
  ASSERT_TRUE(execute_request(
      "create_volumes { names: ['a', 'b', 'c'] size_bytes: 4194304 consistency_group: 'g' }"));
  ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
  for (NodeHost* node : list_nodes()) {
    world.get_network().set_host_delay(node->get_name(), 30ms);
  }
  const auto results = std::make_shared<std::vector<std::string>>();
  for (const char* other_name : {"a", "c"}) {
    proto::AdminRequest request;
    for (const char* volume_name : {"b", other_name}) {
      proto::SnapshotName& name = *request.mutable_revert_volumes()->add_names();
      name.set_volume(volume_name);
      name.set_snapshot("s");
    }
    cluster.send_admin_request(request, [results](const auto& reply) {
      results->push_back(reply ? "" : reply.error().message);
    });
    world.run_for(20ms);  // The manager refuses a request that a later one has overtaken.
  }
  ASSERT_TRUE(world.run_until([&] { return results->size() == 2; }, 60s));
  EXPECT_THAT(*results, ElementsAre("", ""));
}

TEST_F(RestoreEvidenceTest, GrantOfALostAttachIsNotIssuedAgain) {
  detach_volume("v");
  take_backup();
  for (NodeHost* node : list_nodes()) {
    world.get_network().set_partitioned("gateway1", node->get_name(), true);
  }
  ASSERT_FALSE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
  const uint64_t lost_grant = list_records<proto::VolumeRecord>("volume").at(0).grant();
  get_gateway(1).crash(CrashKind::kKill);
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_GT(list_records<proto::VolumeRecord>("volume").at(0).grant(), lost_grant);
}

INSTANTIATE_TEST_SUITE_P(
    Requests, RestoreStandbyTest,
    testing::Values("fence_gateway { name: 'gateway1' }",
                    "resize_volume { name: 'v' size_bytes: 8388608 }",
                    "migrate_volumes { names: 'v' action: ABORT force: true }"));

// The parameters are whether the nodes that have the revert are down at the restore, and the
// cluster version.
class RestoreJointRevertTest : public RestoreEvidenceTest,
                               public testing::WithParamInterface<std::tuple<bool, FormatVersion>> {
 protected:
  // "a" keeps a quorum without `nodes`, which are two voters of "b" and include its primary.
  void SetUp() override {
    select_cluster_version(std::get<FormatVersion>(GetParam()));
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceTest::SetUp());
    while (nodes.size() != 2 ||
           std::ranges::count(nodes, get_volume("b").groups(0).primary(), &Host::get_name) == 0) {
      ASSERT_TRUE(execute_request("delete_volumes { names: ['a', 'b'] if_exists: true }"));
      ASSERT_TRUE(execute_request(
          "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
      world.run_for(1s);
      nodes = list_group_nodes(get_volume("b").groups(0), 3);
      other_nodes = list_group_nodes(get_volume("a").groups(0), 3);
      std::erase_if(nodes,
                    [&](NodeHost* node) { return std::ranges::count(other_nodes, node) > 0; });
    }
    ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
    for (const char* name : {"a", "b"}) {
      ASSERT_TRUE(attach_volume(name));
      volume = open_export(name);
      ASSERT_TRUE(write_all_chunks(2));
      detach_volume(name);
    }
  }
  void crash_nodes_once_reverting() {
    if (std::ranges::any_of(list_records<proto::VolumeRecord>("volume"),
                            &proto::VolumeRecord::has_revert)) {
      return crash_nodes(nodes);
    }
    world.schedule_event(20us, [this] { crash_nodes_once_reverting(); });
  }
  void restore_during_revert(const std::string& selection) {
    take_backup();
    crash_nodes_once_reverting();
    ASSERT_FALSE(execute_request("revert_volumes { " + selection + " }"));
    if (std::get<bool>(GetParam())) {
      crash_nodes(other_nodes);
      std::ranges::for_each(nodes, &Host::start);
    }
    start_restore();
    wait_for_merge();
    EXPECT_FALSE(attach_volume("b"));
    ASSERT_NO_FATAL_FAILURE(start_nodes(std::get<bool>(GetParam()) ? other_nodes : nodes));
    world.run_for(10s);
  }

  std::vector<NodeHost*> nodes;
  std::vector<NodeHost*> other_nodes;
};

TEST_P(RestoreJointRevertTest, VolumeThatHasMissedTheStartIsRevertedToo) {
  const uint64_t epoch =
      execute_request("list_snapshots { volume: 'a' }").value().snapshots(0).epoch();
  ASSERT_NO_FATAL_FAILURE(restore_during_revert("consistency_group: 'g' snapshot: 's'"));
  for (const char* name : {"a", "b"}) {
    EXPECT_EQ(get_volume(name).revert_epoch(), epoch) << name;
    ASSERT_TRUE(attach_volume(name));
    EXPECT_TRUE(verify_export(name, 0));
  }
}

// The forced detach raises the grant as far as the lost handover, detach and one more fence did.
TEST_P(RestoreJointRevertTest, ForcedDetachOfASilentVolumeDoesNotHideItsPreparedGrant) {
  const std::vector<NodeHost*> voters = list_group_nodes(get_volume("b").groups(0), 3);
  ASSERT_TRUE(attach_volume("a") && attach_volume("b"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: ['a', 'b'] gateway: 'gateway1' }"));
  take_backup();
  ASSERT_TRUE(execute_request("migrate_volumes { names: ['a', 'b'] action: FINISH }"));
  ASSERT_TRUE(execute_request("detach_volumes { names: ['a', 'b'] }"));
  get_gateway(0).crash(CrashKind::kKill);
  crash_nodes_once_reverting();
  ASSERT_FALSE(execute_request("revert_volumes { consistency_group: 'g' snapshot: 's' }"));
  crash_nodes(voters);
  start_restore();
  wait_for_merge();
  ASSERT_FALSE(execute_request("detach_volumes { names: 'b' force: true }"));
  get_gateway(0).start();
  ASSERT_NO_FATAL_FAILURE(start_nodes(voters));
  world.run_for(10s);
  ASSERT_TRUE(attach_volume("b"));
  EXPECT_TRUE(verify_export("b", 0));
}

INSTANTIATE_TEST_SUITE_P(AreRevertedNodesDown, RestoreJointRevertTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values(kRelease04Version, kNewestVersion)));

// The snapshots have different epochs, as those of an imported cut do.
class RestoreJointRevertEpochsTest : public RestoreJointRevertTest {};

TEST_P(RestoreJointRevertEpochsTest, EachVolumeIsRevertedToItsOwnEpoch) {
  ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 't' }"));
  ASSERT_TRUE(attach_volume("a"));
  volume = open_export("a");
  ASSERT_TRUE(write_all_chunks(3));
  detach_volume("a");
  ASSERT_NO_FATAL_FAILURE(restore_during_revert(
      "names { volume: 'a' snapshot: 't' } names { volume: 'b' snapshot: 's' }"));
  ASSERT_TRUE(attach_volume("a") && attach_volume("b"));
  EXPECT_TRUE(verify_export("a", 2));
  EXPECT_TRUE(verify_export("b", 0));
}

INSTANTIATE_TEST_SUITE_P(AreRevertedNodesDown, RestoreJointRevertEpochsTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values(kRelease04Version, kNewestVersion)));

TEST_F(RestoreEvidenceTest, UncommittedDeletionInAnOlderLogDoesNotRepeatTheMerge) {
  ASSERT_TRUE(create_snapshot("s"));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  take_backup();
  // Only the primary appends the deletion, and the others then elect a new one.
  const std::vector<NodeHost*> voters = list_voters();
  std::vector<NodeHost*> others = list_nodes();
  std::erase(others, voters[0]);
  for (NodeHost* node : others) {
    world.get_network().set_partitioned(voters[0]->get_name(), node->get_name(), true);
  }
  cluster.set_message_observer([&](Host& receiver, MessageType type) {
    if (&receiver == voters[0] && type == get_message_type<CommitRequest>()) {
      world.schedule_event(1ms, [&] { cluster.get_managers().front()->crash(CrashKind::kKill); });
    }
  });
  proto::AdminRequest request;
  request.mutable_delete_snapshots()->set_snapshot("s");
  cluster.send_admin_request(request, [](const auto&) {});
  world.run_for(100s);  // The client gives up.
  cluster.set_message_observer(nullptr);
  ASSERT_TRUE(write_chunk(0, 2));
  start_restore();
  wait_for_merge();
  expect_stable_leader();
}

TEST_F(RestoreEvidenceTest, TwoRestoresOfOneBackupRepeatNoSnapshotIdentity) {
  take_backup();
  std::set<std::string> identities;
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(create_snapshot(name));
    restore_backup();
    identities.insert(execute_request("list_snapshots {}").value().snapshots(0).identity());
    ASSERT_TRUE(run_request("delete_snapshots {{ snapshot: '{}' }}", name));
  }
  EXPECT_EQ(identities.size(), 2);
}

TEST_F(RestoreEvidenceTest, SnapshotKeepsItsCutIdentityThroughTwoRestores) {
  const auto get_cut_identity = [&] {
    return execute_request("list_snapshots {}").value().snapshots(0).cut_identity();
  };
  take_backup();
  ASSERT_TRUE(create_snapshot("s"));
  const std::string cut_identity = get_cut_identity();
  ASSERT_NE(cut_identity, "");
  for (int count = 0; count < 2; ++count) {
    world.run_for(1s);
    restore_backup();
    EXPECT_EQ(get_cut_identity(), cut_identity);
  }
}

TEST_F(RestoreEvidenceTest, AttachedVolumeKeepsItsNewLimit) {
  ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 100 }"));
  take_backup();
  ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 0 }"));
  restore_backup();
  EXPECT_EQ(get_volume("v").limits().iops(), 0);
}

TEST_F(RestoreEvidenceTest, LateGatewayDoesNotUndoALimitFromAfterTheRestore) {
  take_backup();
  for (int count = 0; count < 8; ++count) {  // Each leader skips ids.
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 100 }"));
  }
  world.get_network().set_partitioned("gateway0", "manager0", true);
  start_restore();
  ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 9000 }"));
  world.get_network().heal_partitions();
  world.run_for(20s);
  EXPECT_EQ(get_volume("v").limits().iops(), 9000);
}

TEST_F(RestoreEvidenceTest, LimitThatTheGatewayHasReceivedLateYieldsToANewerOne) {
  world.get_network().set_partitioned("gateway0", "manager0", true);
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  (void)execute_request("limit_volumes { names: 'v' iops: 100 }");
  world.get_network().heal_partitions();
  world.run_for(5s);
  take_backup();
  ASSERT_TRUE(execute_request("limit_volumes { names: 'v' iops: 9000 }"));
  restore_backup();
  EXPECT_EQ(get_volume("v").limits().iops(), 9000);
}

TEST_F(RestoreEvidenceTest, DeletedVolumeThatIsListedAgainStopsNoGroupPeer) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
  ASSERT_TRUE(
      execute_request("set_consistency_group { names: ['v', 'w'] consistency_group: 'g' }"));
  take_backup();
  detach_volume("w");
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  world.run_for(2s);
  crash_nodes({cluster.get_nodes().back().get()});
  start_restore();
  world.run_for(20s);
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  get_gateway(0).start();
  volume = open_export("v");
  EXPECT_TRUE(write_chunk(0, 2));
  EXPECT_TRUE(execute_request("delete_volumes { names: 'w' }"));
}

TEST_F(RestoreEvidenceTest, DeletionThatAGatewayHasMissedStopsNoSnapshotOfTheGroup) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(attach_volume("w"));
  ASSERT_TRUE(
      execute_request("set_consistency_group { names: ['v', 'w'] consistency_group: 'g' }"));
  world.run_for(5s);
  take_backup();
  world.get_network().set_partitioned("gateway0", "manager0", true);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'w' force: true }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  world.run_for(5s);
  start_restore();
  world.get_network().heal_partitions();
  world.run_for(60s);
  const bool is_created =
      run_request("create_snapshots {{ snapshot: 's' consistency_group: 'g' }}");
  run_expected_failure([&] { EXPECT_TRUE(is_created); });
}

TEST_F(RestoreEvidenceTest, RecoveredVolumeGetsItsTenant) {
  take_backup();
  ASSERT_TRUE(execute_request("change_tenant { name: 'shop' }"));
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("shop/db", 4 << 20, 2));
  restore_backup();
  EXPECT_TRUE(execute_request("create_snapshots { names { volume: 'shop/db' snapshot: 's' } }"));
}

}  // namespace
}  // namespace steadydisk::sim
