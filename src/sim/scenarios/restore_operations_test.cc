// Catalog restores that meet an unfinished operation, or too few copies.
#include <gmock/gmock.h>

#include "catalog/catalog.pb.h"
#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RestoreOperationsTest : public RestoreFixture {
 protected:
  proto::VolumeInfo get_volume(const std::string& name) {
    return execute_request("list_volumes { name: '" + name + "' }").value().volumes(0);
  }
  Result<proto::AdminReply> attach_volume(const std::string& name) {
    return execute_request("attach_volumes { names: '" + name + "' gateway: 'gateway0' }");
  }
  void detach_volume() {
    volume.reset();
    ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  }
  void crash_nodes(const std::vector<NodeHost*>& nodes) {
    for (NodeHost* node : nodes) {
      node->crash(CrashKind::kKill);
    }
  }
};

// The volume "copy" has the snapshot "a" with seed 1. `stream` changes it to "b" with seed 2.
class RestoreImportTest : public RestoreOperationsTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreOperationsTest::SetUp());
    ASSERT_TRUE(create_snapshot("a"));
    ASSERT_TRUE(write_all_chunks(2));
    ASSERT_TRUE(create_snapshot("b"));
    ASSERT_TRUE(import_stream(export_stream("a", "")));
    stream = export_stream("b", "a");
  }

  // Calls `action` when half of the stream has been written.
  Result<backup::StreamSummary> import_with_interruption(const std::function<void()>& action) {
    bool is_interrupted = false;
    environment.on_progress = [&](std::string_view phase, uint64_t offset, uint64_t size) {
      world.run_for(100ms);
      if (phase == "importing" && offset >= size / 2 && !std::exchange(is_interrupted, true)) {
        action();
      }
    };
    Result<backup::StreamSummary> summary = import_stream(stream);
    environment.on_progress = [](auto&&...) {};
    EXPECT_TRUE(is_interrupted);
    return summary;
  }

  void take_backup_once_import_is_recorded() {
    for (const auto& [key, item] : cluster.get_etcd().get_items()) {
      if (proto::VolumeRecord record; key.find("/volume/") != std::string::npos &&
                                      record.ParseFromString(item.value) &&
                                      record.has_import_state()) {
        EXPECT_FALSE(record.import_state().is_started());
        return take_backup();
      }
    }
    world.schedule_event(100us, [this] { take_backup_once_import_is_recorded(); });
  }

  void verify_unfinished_import() {
    ASSERT_EQ(get_volume("copy").state(), "importing");
    EXPECT_FALSE(attach_volume("copy"));
    EXPECT_FALSE(execute_request("create_snapshots { names { volume: 'copy' snapshot: 'x' } }"));
    EXPECT_FALSE(execute_request("delete_snapshots { names { volume: 'copy' snapshot: 'a' } }"));
  }

  std::string stream;
};

TEST_F(RestoreImportTest, ImportSinceTheBackupStaysUnfinishedUntilItIsAborted) {
  take_backup();
  EXPECT_FALSE(import_with_interruption([&] { restore_backup(); }));
  ASSERT_NO_FATAL_FAILURE(verify_unfinished_import());
  EXPECT_THAT(import_stream(stream).error().message, HasSubstr("abort-import"));
  ASSERT_TRUE(backup::abort_import(environment, "copy"));
  ASSERT_TRUE(import_stream(stream));
  ASSERT_TRUE(attach_volume("copy"));
  EXPECT_TRUE(verify_export("copy", 2));
  EXPECT_TRUE(verify_export("copy@a", 1));
}

TEST_F(RestoreOperationsTest, VolumeThatAnImportHasCreatedSinceTheBackupIsNotAttachable) {
  take_backup();
  ASSERT_TRUE(execute_request(
      "create_volumes { names: 'new' size_bytes: 4194304 first_import { snapshot: 's' "
      "identity: 'i' } }"));
  world.run_for(1s);
  restore_backup();
  EXPECT_EQ(get_volume("new").state(), "importing");
}

TEST_F(RestoreImportTest, CloneOfTheSilentVolumeDoesNotHideItsImport) {
  take_backup();
  const proto::GroupInfo group = get_volume("copy").groups(0);
  std::vector<NodeHost*> holders;
  for (const auto& node : cluster.get_nodes()) {
    if (std::ranges::count(group.nodes(), node->get_name()) > 0) {
      holders.push_back(node.get());
    }
  }
  EXPECT_FALSE(import_with_interruption([&] {
    process.set_paused(true);
    crash_nodes(holders);
    start_restore();
    wait_for_merge();
    // One of them returns with an empty disk, so that a clone has three hosts.
    holders.front()->get_disk().wipe();
    holders.front()->start();
    world.run_for(25s);
    EXPECT_FALSE(execute_request(
        "create_volumes { names: 'clone' origin { volume: 'copy' snapshot: 'a' } }"));
    EXPECT_EQ(std::ranges::count(list_volume_names(), "clone"), 1);
    std::ranges::for_each(std::span(holders).subspan(1), &Host::start);
    wait_for_merge();
    world.run_for(10s);
    EXPECT_EQ(get_volume("copy").state(), "importing");
    process.set_paused(false);
  }));
}

TEST_F(RestoreImportTest, AbortRestoresTheBaseIfTheBackupPrecedesTheFirstWrite) {
  take_backup_once_import_is_recorded();
  SimulatedProcess other_process(world, "other");
  EXPECT_FALSE(import_with_interruption([&] {
    // Its renewals would tell the restored catalog of its progress.
    process.set_paused(true);
    restore_backup();
    const backup::Environment other_environment{other_process.get_runtime(),
                                                environment.manager_addresses, environment.run_loop,
                                                environment.stop_loop, [](auto&&...) {}};
    EXPECT_TRUE(backup::abort_import(other_environment, "copy"));
    process.set_paused(false);
  }));
  ASSERT_TRUE(attach_volume("copy"));
  EXPECT_TRUE(verify_export("copy", 1));
}

TEST_F(RestoreImportTest, ImportThatFinishedSinceTheBackupIsNotReopened) {
  ASSERT_TRUE(import_with_interruption([&] { take_backup(); }));
  restore_backup();
  ASSERT_TRUE(attach_volume("copy"));
  EXPECT_TRUE(verify_export("copy", 2));
}

TEST_F(RestoreImportTest, ImportThatWasAbortedSinceTheBackupIsNotResumed) {
  EXPECT_FALSE(import_with_interruption([&] {
    world.run_for(3s);
    take_backup();
    backup::Environment other_environment = environment;
    EXPECT_TRUE(backup::abort_import(other_environment, "copy"));
  }));
  start_restore();
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned(node->get_name(), "manager0", true);
  }
  world.schedule_event(2s, [&] { world.get_network().heal_partitions(); });
  // It arrives before any report, and must not skip the records that the backup calls applied.
  ASSERT_TRUE(import_stream(stream));
  ASSERT_TRUE(attach_volume("copy"));
  EXPECT_TRUE(verify_export("copy", 2));
}

TEST_F(RestoreOperationsTest, FinishesARevertThatReachedOnlySomeGroups) {
  ASSERT_TRUE(create_snapshot("s"));
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume();
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 33554432 }"));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  take_backup();
  // The only group that the snapshot has loses its quorum, and some of the newer ones revert.
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes({voters[0], voters[1]});
  ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
  world.run_for(3s);
  ASSERT_GT(get_volume("v").copy().done_bytes(), 0);
  start_restore();
  voters[0]->start();
  voters[1]->start();
  wait_for_merge();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_TRUE(verify_export("v", 1));
}

TEST_F(RestoreOperationsTest, KeepsASnapshotThatWasPendingInTheBackup) {
  bool has_backup = false;
  cluster.set_message_observer([&](Host&, MessageType type) {
    if (type == get_message_type<CommitRequest>() && !std::exchange(has_backup, true)) {
      take_backup();
    }
  });
  ASSERT_TRUE(create_snapshot("acknowledged"));
  cluster.set_message_observer(nullptr);
  ASSERT_TRUE(write_all_chunks(2));
  restore_backup();
  ASSERT_THAT(list_snapshot_names(), ElementsAre("acknowledged"));
  EXPECT_TRUE(verify_export("v@acknowledged", 1));
}

TEST_F(RestoreOperationsTest, KeepsASnapshotWhoseCopiesMissTheMerge) {
  take_backup();
  ASSERT_TRUE(create_snapshot("later"));
  ASSERT_TRUE(write_all_chunks(2));
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes(voters);
  start_restore();
  wait_for_merge();
  std::ranges::for_each(voters, &Host::start);
  wait_for_merge();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_TRUE(create_snapshot("new"));
  const std::vector<std::string> names = list_snapshot_names();
  ASSERT_EQ(names.size(), 2);
  EXPECT_TRUE(verify_export("v@" + names[0], 1));
  EXPECT_TRUE(verify_export("v@new", 2));
}

TEST_F(RestoreOperationsTest, IssuesNoEpochWhileEveryProcessThatIsAheadIsDown) {
  take_backup();
  ASSERT_TRUE(create_snapshot("later"));
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume();
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes(voters);
  start_restore();
  world.schedule_event(10s, [&] { std::ranges::for_each(voters, &Host::start); });
  ASSERT_TRUE(create_snapshot("new"));
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_TRUE(verify_export("v@new", 2));
  EXPECT_EQ(list_snapshot_names().size(), 2);
}

TEST_F(RestoreOperationsTest, AdoptsANewVolumeWhenItsCopiesReturn) {
  take_backup();
  ASSERT_TRUE(create_snapshot("later"));
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  std::vector<NodeHost*> nodes;
  const proto::GroupInfo group = get_volume("new").groups(0);
  for (const auto& node : cluster.get_nodes()) {
    if (node->get_name() == group.nodes(0) || node->get_name() == group.nodes(1)) {
      nodes.push_back(node.get());
    }
  }
  crash_nodes(nodes);
  start_restore();
  wait_for_merge();
  ASSERT_THAT(list_volume_names(), ElementsAre("v"));
  std::ranges::for_each(nodes, &Host::start);
  wait_for_merge();
  EXPECT_THAT(list_volume_names(), ElementsAre(testing::StartsWith("recovered-"), "v"));
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(RestoreOperationsTest, RecoveredSnapshotsHaveTheSizesOfTheirTime) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'grown' size_bytes: 4096 }"));
  take_backup();
  for (const int size_bytes : {8192, 12288}) {
    ASSERT_TRUE(create_snapshot(fmt::format("before-{}", size_bytes)));
    ASSERT_TRUE(execute_request(
        fmt::format("resize_volume {{ name: 'grown' size_bytes: {} }}", size_bytes)));
  }
  restore_backup();
  const proto::AdminReply reply = execute_request("list_snapshots { volume: 'grown' }").value();
  ASSERT_EQ(reply.snapshots_size(), 2);
  EXPECT_EQ(reply.snapshots(0).size_bytes(), 4096);
  EXPECT_EQ(reply.snapshots(1).size_bytes(), 8192);
}

TEST_F(RestoreOperationsTest, ScheduleDeletesNothingUntilItIsSetAgain) {
  const std::string set_schedule =
      "change_schedules { set_schedule { name: 's' interval_seconds: 10 keep_count: 1 } }";
  ASSERT_TRUE(execute_request(set_schedule));
  world.run_for(10s);
  take_backup();
  const std::string name = list_snapshot_names().at(0);
  ASSERT_TRUE(execute_request("protect_snapshots { names: 'v@" + name + "' is_protected: true }"));
  world.run_for(10s);
  restore_backup();
  world.run_for(30s);
  EXPECT_THAT(list_snapshot_names(), testing::Contains(name));
  EXPECT_THAT(get_status().failed_schedules(), ElementsAre("s"));

  ASSERT_TRUE(execute_request(set_schedule));
  world.run_for(11s);
  EXPECT_THAT(list_snapshot_names(), testing::Not(testing::Contains(name)));
  EXPECT_EQ(get_status().failed_schedules_size(), 0);
}

TEST_F(RestoreOperationsTest, FollowsAMigrationThatEndedSinceTheBackup) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  take_backup();
  volume = open_export("v", 1);
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(2s);
  volume.reset();
  get_gateway(1).crash(CrashKind::kKill);
  get_gateway(1).start();
  restore_backup();
  EXPECT_EQ(get_volume("v").gateway(), "gateway1");
  EXPECT_FALSE(execute_request("migrate_volumes { names: 'v' action: ABORT }"));
  EXPECT_TRUE(verify_export("v", 2, 1));
}

TEST_F(RestoreOperationsTest, FencedGatewayDoesNotRegainItsVolume) {
  take_backup();
  get_gateway(0).get_process().set_paused(true);
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  start_restore();
  get_gateway(0).get_process().set_paused(false);
  EXPECT_FALSE(write_chunk(0, 2));
  wait_for_merge();
  EXPECT_EQ(get_volume("v").gateway(), "");
  ASSERT_TRUE(attach_volume("v"));
  EXPECT_TRUE(verify_export("v", 1));
}

TEST_F(RestoreOperationsTest, SilentGatewayIsFencedOnceAnIncompleteMergeIsRepeated) {
  take_backup();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(attach_volume("v"));
  volume = open_export("v");
  ASSERT_TRUE(write_all_chunks(2));
  world.get_network().set_partitioned("gateway0", "manager0", true);
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes({voters[0], voters[1]});
  start_restore();
  wait_for_merge();
  voters[0]->start();
  voters[1]->start();
  wait_for_merge();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ASSERT_EQ(get_volume("v").gateway(), "");
  EXPECT_FALSE(write_chunk(0, 3));
}

TEST_F(RestoreOperationsTest, UnfinishedClonePinsItsRecoveredOrigin) {
  take_backup();
  ASSERT_TRUE(create_snapshot("origin"));
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_TRUE(execute_request(
      "create_volumes { names: 'clone' origin { volume: 'v' snapshot: 'origin' } }"));
  ASSERT_TRUE(get_volume("clone").has_copy());
  restore_backup();
  const std::string name = list_volume_names().at(0);
  ASSERT_TRUE(attach_volume(name));
  EXPECT_TRUE(verify_export(name, 1));
  world.run_for(5s);
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 'origin' }"));
  world.run_for(5s);
  EXPECT_TRUE(verify_export(name, 1));
}

}  // namespace
}  // namespace steadydisk::sim
