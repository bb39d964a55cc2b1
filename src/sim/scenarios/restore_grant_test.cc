// Grants and snapshot epochs that a restore has lost, and that only a silent gateway holds.

#include "catalog/catalog_mark.h"
#include "sim/scenarios/old_backup.h"
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class RestoreGrantTest : public RestoreEvidenceFixture {
 protected:
  proto::VolumeRecord get_record() { return list_records<proto::VolumeRecord>("volume").at(0); }
  bool start_migration(const std::string& gateway) {
    return run_request("migrate_volumes {{ names: 'v' gateway: '{}' }}", gateway);
  }
  bool fence_gateway(const std::string& name, bool is_forced = false) {
    return run_request("fence_gateway {{ name: '{}' force: {} }}", name, is_forced);
  }
  void partition_from_nodes(const std::string& host) {
    for (NodeHost* node : list_nodes()) {
      world.get_network().set_partitioned(host, node->get_name(), true);
    }
  }
  // It then reaches the nodes, and no manager.
  void silence_gateway(const std::string& name) {
    world.run_for(1s);
    world.get_network().heal_partitions();
    world.get_network().set_partitioned(name, "manager0", true);
  }
  void restart_manager() {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    wait_for_merge();
  }
  void restore_and_wait() {
    start_restore();
    wait_for_merge();
    world.run_for(10s);
  }
  void take_backup_during_evidence_commit() {
    take_backup_once([revision = get_mark_revision(get_record())](const auto& record) {
      return get_mark_revision(record) > revision;
    });
  }

  // Release 0.2.0 writes no order_epoch, and issues a grant without any commit in the groups.
  void take_backup_and_change_as_older_release(
      const std::function<void(proto::VolumeRecord&)>& change,
      const proto::GatewayRecord& added_gateway = {}) {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    world.run_for(1s);
    clear_order_epoch();
    if (!added_gateway.name().empty()) {
      SimulatedEtcd::Items items = cluster.get_etcd().get_items();
      items[make_key(added_gateway)] = items.at(kLeaderKey);
      items[make_key(added_gateway)].key = make_key(added_gateway);
      cluster.get_etcd().set_items(std::move(items));
      put_record(added_gateway);
    }
    set_backup(make_version_2_backup(cluster.get_etcd().get_items()));
    proto::VolumeRecord record = get_record();
    change(record);
    put_record(record);
    cluster.get_managers().front()->start();
    world.run_for(10s);
  }

  void take_backup_and_migrate_after_rollback() {
    set_backup(make_version_2_backup(cluster.get_etcd().get_items()));
    cluster.get_managers().front()->crash(CrashKind::kKill);
    world.run_for(1s);
    proto::VolumeRecord record = get_record();
    record.set_standby_gateway("gateway1");
    put_record(record);
    cluster.get_managers().front()->start();
    world.run_for(10s);
    volume = open_export("v", 1);
    silence_gateway("gateway1");
  }

  // Returns the grant of an attach to gateway1, which has reached no node and is then killed.
  uint64_t lose_attach() {
    partition_from_nodes("gateway1");
    EXPECT_FALSE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
    EXPECT_EQ(get_record().gateway(), "gateway1");
    get_gateway(1).crash(CrashKind::kKill);
    return get_record().grant();
  }
  void expect_fenced(uint64_t lost_grant) {
    const proto::VolumeRecord record = get_record();
    EXPECT_GT(record.grant(), lost_grant);
    EXPECT_FALSE(record.is_fence_pending() || record.is_renewal_pending());
  }
  // The attachment stems from release 0.2.0.
  void restart_manager_after_older_release() {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    world.run_for(1s);
    clear_order_epoch();
    cluster.get_managers().front()->start();
    wait_for_merge();
    world.run_for(5s);
  }
  bool migrate_from_paused_source() {
    restart_manager_after_older_release();
    get_gateway(0).get_process().set_paused(true);
    const bool has_started = start_migration("gateway1");
    get_gateway(0).get_process().set_paused(false);
    return has_started;
  }
};

TEST_F(RestoreGrantTest, FirstMigrationAfterAnUpgradeLeavesASourceThatHasJustPaused) {
  EXPECT_TRUE(migrate_from_paused_source());
}

TEST_F(RestoreGrantTest, FirstMigrationAfterARestoreLeavesASourceThatCannotRenew) {
  take_backup();
  mark_backup();
  restore_backup();
  restart_manager_after_older_release();
  partition_from_nodes("gateway0");
  const bool has_started = start_migration("gateway1");
  world.get_network().heal_partitions();
  run_expected_failure([&] { EXPECT_TRUE(has_started); });
}

TEST_F(RestoreGrantTest, FenceCoversALostAttach) {
  detach_volume("v");
  take_backup();
  const uint64_t lost_grant = lose_attach();
  restore_and_wait();
  ASSERT_TRUE(fence_gateway("gateway1"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, FenceCoversAnAttachThatWaitedDuringTheBackup) {
  detach_volume("v");
  take_backup_during_evidence_commit();
  const uint64_t lost_grant = lose_attach();
  start_restore();
  ASSERT_TRUE(fence_gateway("gateway1"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, ForcedDetachCoversALostAttach) {
  detach_volume("v");
  take_backup();
  const uint64_t lost_grant = lose_attach();
  restore_and_wait();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, AttachExceedsTheLostAttachOfALaterLeader) {
  detach_volume("v");
  restart_manager();
  take_backup_during_evidence_commit();
  const uint64_t lost_grant = lose_attach();
  restore_and_wait();
  ASSERT_TRUE(attach_volume("v"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, AttachExceedsALostAttachOfAnOlderRelease) {
  detach_volume("v");
  partition_from_nodes("gateway1");
  take_backup_and_change_as_older_release([](proto::VolumeRecord& record) {
    record.set_gateway("gateway1");
    record.set_grant(record.grant() + 1);
    record.set_first_grant(record.grant());
  });
  const uint64_t lost_grant = get_record().grant();
  get_gateway(1).crash(CrashKind::kKill);
  restore_and_wait();
  ASSERT_TRUE(attach_volume("v"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, ImportExceedsALostAttach) {
  detach_volume("v");
  take_backup();
  const uint64_t lost_grant = lose_attach();
  restore_and_wait();
  ASSERT_TRUE(run_request(
      "change_import {{ volume: 'v' action: BEGIN snapshot: 's' identity: 'i' size_bytes: {} }}",
      get_record().size_bytes()));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, FenceCoversALostMigrationOfAnOlderRelease) {
  take_backup_and_change_as_older_release(
      [](proto::VolumeRecord& record) { record.set_standby_gateway("gateway1"); });
  std::unique_ptr<Volume> source = std::exchange(volume, open_export("v", 1));
  silence_gateway("gateway1");
  restore_and_wait();
  ASSERT_TRUE(fence_gateway("gateway1"));
  EXPECT_FALSE(write_chunk(0, 2));
  volume = std::move(source);
  EXPECT_TRUE(write_chunk(0, 3));
}

TEST_F(RestoreGrantTest, MigrationExceedsALostMigrationOfAnOlderRelease) {
  proto::GatewayRecord silent_gateway;
  silent_gateway.set_name("silent");
  take_backup_and_change_as_older_release(
      [](proto::VolumeRecord& record) { record.set_standby_gateway("silent"); }, silent_gateway);
  const uint64_t lost_grant = get_record().grant() + 1;
  restore_and_wait();
  ASSERT_TRUE(start_migration("gateway1"));
  expect_fenced(lost_grant);
  EXPECT_TRUE(write_chunk(0, 3));
}

TEST_F(RestoreGrantTest, MigrationAfterAFailoverNeedsNothingOfItsSource) {
  restart_manager();
  get_gateway(0).get_process().set_paused(true);
  ASSERT_TRUE(start_migration("gateway1"));
  const uint64_t standby_grant = get_record().grant() + 1;
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  EXPECT_EQ(get_record().grant(), standby_grant);
}

TEST_F(RestoreGrantTest, FenceOfAKnownSourceDoesNotWaitForADeadDestination) {
  volume.reset();
  restart_manager();
  ASSERT_TRUE(start_migration("gateway1"));
  get_gateway(0).crash(CrashKind::kKill);
  get_gateway(1).crash(CrashKind::kKill);
  EXPECT_TRUE(fence_gateway("gateway0"));
}

TEST_F(RestoreGrantTest, FenceCoversAMigrationWhoseGroupsCommitNothingAfterItsGrant) {
  take_backup_during_evidence_commit();
  const std::function<void()> partition_once_migrating = [&] {
    if (!get_record().standby_gateway().empty()) {
      return partition_from_nodes("manager0");
    }
    world.schedule_event(20us, partition_once_migrating);
  };
  partition_once_migrating();
  ASSERT_TRUE(start_migration("gateway1"));
  volume = open_export("v", 1);
  world.run_for(1s);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  start_restore();
  for (NodeHost* node : list_nodes()) {
    world.get_network().reset_connections(node->get_name(), "manager0");
    world.get_network().set_partitioned(node->get_name(), "manager0", false);
  }
  wait_for_merge();
  ASSERT_TRUE(fence_gateway("gateway1"));
  EXPECT_FALSE(write_chunk(0, 2));
}

TEST_F(RestoreGrantTest, FenceOfTheOwnerExceedsItsLostRenewal) {
  volume.reset();
  take_backup();
  partition_from_nodes("gateway0");
  ASSERT_FALSE(execute_request("resize_volume { name: 'v' size_bytes: 4194816 }"));
  ASSERT_FALSE(execute_request("resize_volume { name: 'v' size_bytes: 4195328 }"));
  const uint64_t lost_grant = get_record().grant();
  get_gateway(0).crash(CrashKind::kKill);
  restore_and_wait();
  ASSERT_TRUE(fence_gateway("gateway0"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, FinishExceedsALostAbort) {
  volume.reset();
  ASSERT_TRUE(start_migration("gateway1"));
  world.run_for(1s);
  take_backup();
  partition_from_nodes("gateway0");
  ASSERT_FALSE(execute_request("migrate_volumes { names: 'v' action: ABORT }"));
  const uint64_t lost_grant = get_record().grant();
  get_gateway(0).crash(CrashKind::kKill);
  restore_and_wait();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, ForcedAbortExceedsTheLostRenewalOfTheDestination) {
  volume.reset();
  ASSERT_TRUE(start_migration("gateway1"));
  world.run_for(1s);
  take_backup();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  partition_from_nodes("gateway1");
  ASSERT_FALSE(execute_request("resize_volume { name: 'v' size_bytes: 4194816 }"));
  const uint64_t lost_grant = get_record().grant();
  get_gateway(1).crash(CrashKind::kKill);
  restore_and_wait();
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: ABORT force: true }"));
  }
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, FenceOfASilentGatewayWaitsForNoOtherGateway) {
  detach_volume("v");
  take_backup();
  ASSERT_TRUE(attach_volume("v"));
  get_gateway(1).crash(CrashKind::kKill);
  restore_and_wait();
  get_gateway(0).crash(CrashKind::kKill);
  world.run_for(10s);
  EXPECT_TRUE(fence_gateway("gateway1"));
}

TEST_F(RestoreGrantTest, FenceAfterAFailoverRenewsNoOtherAttachment) {
  get_gateway(1).crash(CrashKind::kKill);
  restart_manager();
  const uint64_t grant = get_record().grant();
  ASSERT_TRUE(fence_gateway("gateway1"));
  EXPECT_EQ(get_record().grant(), grant);
}

TEST_F(RestoreGrantTest, ForcedFenceAfterAnUpgradeWaitsForNoOtherGateway) {
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  get_gateway(1).crash(CrashKind::kKill);
  take_backup_and_change_as_older_release([](const proto::VolumeRecord&) {});
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(fence_gateway("gateway1"));
    EXPECT_TRUE(fence_gateway("gateway1", /*is_forced=*/true));
  }
}

TEST_F(RestoreGrantTest, ForcedFenceAfterAnUpgradeSucceedsDespiteAVolumeThatCannotBeRenewed) {
  get_gateway(1).crash(CrashKind::kKill);
  take_backup_and_change_as_older_release([](const proto::VolumeRecord&) {});
  partition_from_nodes("gateway0");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(fence_gateway("gateway1"));
    EXPECT_TRUE(fence_gateway("gateway1", /*is_forced=*/true));
  }
}

TEST_F(RestoreGrantTest, FenceAfterAnUpgradeExceedsTheSuccessorOfAnInheritedRenewal) {
  get_gateway(1).crash(CrashKind::kKill);
  partition_from_nodes("gateway0");
  take_backup_and_change_as_older_release([](proto::VolumeRecord& record) {
    record.set_grant(record.grant() + 2);
    record.set_is_renewal_pending(true);
  });
  const uint64_t lost_grant = get_record().grant() + 1;
  world.schedule_event(1s, [this] { world.get_network().heal_partitions(); });
  ASSERT_TRUE(fence_gateway("gateway1"));
  expect_fenced(lost_grant);
}

TEST_F(RestoreGrantTest, MigrationExceedsALostMigrationOfAnOlderReleaseToANewGateway) {
  take_backup_and_change_as_older_release([](const proto::VolumeRecord&) {});
  const uint64_t lost_grant = get_record().grant() + 1;  // Of a gateway that the backup lacks.
  restore_and_wait();
  ASSERT_TRUE(start_migration("gateway1"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  EXPECT_GT(get_record().grant(), lost_grant);
}

TEST_F(RestoreGrantTest, FenceCoversALostMigrationOfAnOlderReleaseFromASilentSource) {
  take_backup_and_change_as_older_release(
      [](proto::VolumeRecord& record) { record.set_standby_gateway("gateway1"); });
  volume = open_export("v", 1);
  silence_gateway("gateway1");
  get_gateway(0).crash(CrashKind::kKill);
  restore_and_wait();
  const bool has_written = fence_gateway("gateway1") && write_chunk(0, 2);
  EXPECT_FALSE(has_written);
}

TEST_F(RestoreGrantTest, FenceCoversALostMigrationOfAVolumeWithoutAQuorum) {
  take_backup();
  ASSERT_TRUE(start_migration("gateway1"));
  volume = open_export("v", 1);
  silence_gateway("gateway1");
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes(voters);
  restore_and_wait();
  const bool is_fenced = fence_gateway("gateway1");
  std::ranges::for_each(voters, &Host::start);
  world.run_for(20s);
  const bool has_written = is_fenced && write_chunk(0, 2);
  EXPECT_FALSE(has_written);
}

TEST_F(RestoreGrantTest, FenceCoversALostMigrationOfAManagerThatWasRolledBack) {
  take_backup_and_migrate_after_rollback();
  mark_backup();
  start_restore();
  wait_for_merge();
  ASSERT_TRUE(fence_gateway("gateway1"));
  EXPECT_FALSE(write_chunk(0, 2));
}

TEST_F(RestoreGrantTest, WaitingFenceCoversALostMigrationOnceItsVotersReturn) {
  take_backup();
  ASSERT_TRUE(start_migration("gateway1"));
  volume = open_export("v", 1);
  silence_gateway("gateway1");
  const std::vector<NodeHost*> voters = list_voters();
  crash_nodes(voters);
  restore_and_wait();
  ASSERT_FALSE(execute_request("fence_gateway { name: 'gateway1' remove: true }"));
  world.schedule_event(1s, [&] { std::ranges::for_each(voters, &Host::start); });
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway1' remove: true }"));
  EXPECT_FALSE(write_chunk(0, 2));
  for (const proto::GatewayRecord& record : list_records<proto::GatewayRecord>("gateway")) {
    EXPECT_EQ(record.is_removed(), record.name() == "gateway1");
  }
}

TEST_F(RestoreGrantTest, FenceOfARegisteredGatewayWaitsForNoUnavailableVolume) {
  restart_manager();
  crash_nodes(list_voters());
  restart_manager();
  get_gateway(1).crash(CrashKind::kKill);
  EXPECT_TRUE(fence_gateway("gateway1"));
}

class RestoreEpochTest : public RestoreGrantTest {
 protected:
  void restore_without_gateway() {
    world.get_network().set_partitioned("gateway0", "manager0", true);
    start_restore();
    for (NodeHost* node : list_nodes()) {
      world.get_network().reset_connections(node->get_name(), "manager0");
      world.get_network().set_partitioned(node->get_name(), "manager0", false);
    }
    wait_for_merge();
  }
  void expect_snapshot_has_seed(uint64_t seed) {
    ASSERT_TRUE(create_snapshot("nightly"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v@nightly' gateway: 'gateway1' }"));
    EXPECT_TRUE(verify_export("v@nightly", seed, 1));
  }
};

TEST_F(RestoreEpochTest, SnapshotExceedsALostOneThatWasBegunWithoutTheGateway) {
  take_backup();
  world.get_network().set_partitioned("gateway0", "manager0", true);
  restart_manager();
  partition_from_nodes("manager0");
  ASSERT_FALSE(create_snapshot("failed"));
  world.get_network().set_partitioned("gateway0", "manager0", false);
  world.run_for(10s);
  restore_without_gateway();
  ASSERT_TRUE(write_all_chunks(2));
  expect_snapshot_has_seed(2);
}

TEST_F(RestoreEpochTest, SnapshotExceedsALostOneAfterTheGatewayIsDetached) {
  take_backup();
  partition_from_nodes("manager0");
  ASSERT_FALSE(create_snapshot("failed"));
  restore_without_gateway();
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  expect_snapshot_has_seed(2);
}

}  // namespace
}  // namespace steadydisk::sim
