#include <gmock/gmock.h>

#include "backup/snapshot_usage.h"
#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kSnapshot = "{ names { volume: 'v' snapshot: 's' } }";
constexpr const char* kMigrateRequest = "migrate_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kAbortRequest = "migrate_volumes { names: 'v' action: ABORT }";

// A gateway's memory, its state file or one member is behind the catalog or the group.
class StaleGatewayTest : public BackupFixture {
 protected:
  StaleGatewayTest() : BackupFixture(3) {}

  void create_snapshot() {
    ASSERT_TRUE(execute_request(std::string("create_snapshots ") + kSnapshot));
  }
  // Separates gateway0 and one backup from the other hosts, and then takes "v@s" again.
  void replace_snapshot_behind_partition() {
    create_snapshot();
    ASSERT_TRUE(write_chunk(0, 2));
    world.run_for(1s);
    const std::string backup_name = list_voters().back()->get_name();
    for (const Host* host : cluster.get_hosts()) {
      if (host->get_name() != "gateway0" && host->get_name() != backup_name) {
        world.get_network().set_partitioned("gateway0", host->get_name(), true);
        world.get_network().set_partitioned(backup_name, host->get_name(), true);
      }
    }
    ASSERT_TRUE(
        execute_request("delete_snapshots { names { volume: 'v' snapshot: 's' } force: true }"));
    create_snapshot();
  }
  void restart_gateway(size_t index) {
    get_gateway(index).crash(CrashKind::kKill);
    get_gateway(index).start();
  }
  void send_request(const std::string& text) {
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    cluster.send_admin_request(request, [this](auto result) { reply = std::move(result); });
  }
  bool wait_for_reply() {
    return world.run_until([&] { return reply.has_value(); }, 60s);
  }
  // The abort waits for the source, and the destination forgets its release in a restart.
  void write_through_destination_during_abort() {
    ASSERT_TRUE(execute_request(kMigrateRequest));
    const std::string standby_state = get_gateway(1).get_state_file().get_contents();
    world.get_network().set_link_blocked("manager0", "gateway0", true);
    send_request(kAbortRequest);
    world.run_for(100ms);
    world.get_network().set_partitioned("manager0", "gateway1", true);
    get_gateway(1).get_state_file().set_contents(standby_state);
    restart_gateway(1);
    volume = open_export("v", 1);
    ASSERT_TRUE(write_chunk(0, 2));
  }
  void attach_group_peer() {
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
    ASSERT_TRUE(
        execute_request("set_consistency_group { names: ['v', 'w'] consistency_group: 'g' }"));
  }
  void restart_gateway_without_manager() {
    manager.crash(CrashKind::kKill);
    get_gateway(0).start();
    volume = open_export("v");
    start_write(0, 2);
  }

  ManagerHost& manager = *cluster.get_managers().front();
  std::optional<Result<proto::AdminReply>> reply;
};

TEST_F(StaleGatewayTest, PartitionedGatewayServesNoDeletedSnapshot) {
  ASSERT_NO_FATAL_FAILURE(replace_snapshot_behind_partition());
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_read(*snapshot, 0, 2);
  EXPECT_FALSE(wait_for_requests(10s));
  world.get_network().heal_partitions();
  EXPECT_FALSE(wait_for_requests());
  EXPECT_THAT(last_errors, ElementsAre(ErrorCode::kNotFound));
}

TEST_F(StaleGatewayTest, QuorumConfirmsASnapshotWithoutAManager) {
  create_snapshot();
  manager.crash(CrashKind::kKill);
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_reads(*snapshot, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests(1s));
}

TEST_F(StaleGatewayTest, ManagerConfirmsASnapshotWithoutAQuorum) {
  create_snapshot();
  world.run_for(1s);
  cluster.get_nodes()[0]->crash(CrashKind::kKill);
  cluster.get_nodes()[1]->crash(CrashKind::kKill);
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_reads(*snapshot, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests(2s));
}

TEST_F(StaleGatewayTest, UsageCountsAWriteThatIsJustAcknowledged) {
  create_snapshot();
  for (uint32_t chunk = 0; chunk < 16; ++chunk) {
    ASSERT_TRUE(write_chunk(chunk, 2));
    EXPECT_EQ(backup::measure_snapshots(environment, "v").value().front().exclusive_bytes,
              (chunk + 1) * kChunkBytes);
  }
}

TEST_F(StaleGatewayTest, AbortFailsIfTheDestinationHasForgottenItsWrite) {
  ASSERT_TRUE(execute_request(kMigrateRequest));
  manager.crash(CrashKind::kKill);
  get_gateway(1).get_state_file().get_options().save_error_probability = 1;
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  volume.reset();
  restart_gateway(1);
  manager.start();
  world.run_for(5s);

  EXPECT_FALSE(execute_request(kAbortRequest));
  world.run_for(1s);
  EXPECT_EQ(execute_request("list_volumes {}").value().volumes(0).gateway(), "gateway1");
}

TEST_F(StaleGatewayTest, AbortFailsIfTheSourceIsFencedBeforeItReportsALateWrite) {
  ASSERT_NO_FATAL_FAILURE(write_through_destination_during_abort());
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  ASSERT_TRUE(wait_for_reply());
  ASSERT_FALSE(reply.value());
  EXPECT_THAT(reply.value().error().message, HasSubstr("may have written"));
}

TEST_F(StaleGatewayTest, AbortFailsIfTheDestinationWritesAfterForgettingItsRelease) {
  ASSERT_NO_FATAL_FAILURE(write_through_destination_during_abort());
  world.get_network().heal_partitions();
  ASSERT_TRUE(wait_for_reply());
  ASSERT_FALSE(reply.value());
  EXPECT_THAT(reply.value().error().message, HasSubstr("must be restarted"));
  EXPECT_FALSE(execute_request(kAbortRequest));
}

TEST_F(StaleGatewayTest, AbortFailsAfterALateWriteIfTheSourceHasLostItsState) {
  ASSERT_TRUE(execute_request(kMigrateRequest));
  const std::string standby_state = get_gateway(1).get_state_file().get_contents();
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  send_request(kAbortRequest);
  world.run_for(100ms);
  world.get_network().set_partitioned("manager0", "gateway1", true);
  get_gateway(1).get_state_file().set_contents(standby_state);
  restart_gateway(1);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));

  get_gateway(0).get_state_file().set_contents("");
  get_gateway(0).start();
  ASSERT_TRUE(wait_for_reply());
  ASSERT_FALSE(reply.value());
  EXPECT_THAT(reply.value().error().message, HasSubstr("must be restarted"));
}

TEST_F(StaleGatewayTest, FailedAbortLetsAGroupPeerTakeOver) {
  ASSERT_NO_FATAL_FAILURE(attach_group_peer());
  ASSERT_TRUE(execute_request(kMigrateRequest));
  volume = open_export("v", 1);
  world.get_network().set_link_blocked("gateway1", "manager0", true);
  send_request("migrate_volumes { names: 'w' action: ABORT }");
  world.run_for(100ms);
  start_write(0, 2);
  ASSERT_TRUE(wait_for_reply());
  ASSERT_FALSE(reply.value());
  EXPECT_TRUE(wait_for_requests(500ms));
}

TEST_F(StaleGatewayTest, FinishSucceedsOnlyAfterAHandover) {
  const std::string finish_request = "migrate_volumes { names: 'v' action: FINISH }";
  EXPECT_FALSE(execute_request(finish_request));
  ASSERT_TRUE(execute_request(kMigrateRequest));
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway1' }"));
  EXPECT_FALSE(execute_request(finish_request));
  ASSERT_TRUE(execute_request(kMigrateRequest));
  EXPECT_TRUE(execute_request(finish_request));
  EXPECT_TRUE(execute_request(finish_request));
}

TEST_F(StaleGatewayTest, RefusedAbortEndsNoneOfItsMigrations) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: ['w', 'v'] gateway: 'gateway1' }"));
  const std::string abort_request = "migrate_volumes { names: ['w', 'v'] action: ABORT }";
  std::unique_ptr<Volume> unwritten_volume = open_export("w", 1);
  // The manager learns of the write only during the first request.
  world.get_network().set_link_blocked("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  world.schedule_event(200ms, [this] { world.get_network().heal_partitions(); });
  EXPECT_FALSE(execute_request(abort_request));
  EXPECT_FALSE(execute_request(abort_request));
  volume = std::move(unwritten_volume);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(StaleGatewayTest, ResizeSucceedsOnlyOnceTheGatewayHasTheSize) {
  const std::string resize_request = "resize_volume { name: 'v' size_bytes: 8388608 }";
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  EXPECT_FALSE(execute_request(resize_request));
  get_gateway(0).start();
  ASSERT_TRUE(execute_request(resize_request));
  restart_gateway(0);
  EXPECT_EQ(open_export("v")->get_size(), 8388608);
}

TEST_F(StaleGatewayTest, DetachSparesTheBaseOfADirtyBitmap) {
  volume.reset();
  create_snapshot();
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 't' }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@t' gateway: 'gateway0' }"));
  std::unique_ptr<Volume> reader = open_export("v@t");
  reader->hold_base("s");
  EXPECT_FALSE(execute_request("detach_volumes { names: 'v' }"));
  reader.reset();
  EXPECT_TRUE(execute_request("detach_volumes { names: 'v' }"));
}

TEST_F(StaleGatewayTest, NameIsNotReusedWhileTheStateFileHasAnotherVolume) {
  SimulatedStateFile::Options& options = get_gateway(0).get_state_file().get_options();
  options.save_error_probability = 1;
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'v' }"));
  ASSERT_TRUE(execute_request("create_volumes { names: 'v' size_bytes: 4194304 }"));
  const std::string attach_request = "attach_volumes { names: 'v' gateway: 'gateway0' }";
  const Result<proto::AdminReply> attached = execute_request(attach_request);
  ASSERT_FALSE(attached);
  EXPECT_THAT(attached.error().message, HasSubstr("cannot save the state file"));
  options.save_error_probability = 0;
  EXPECT_TRUE(execute_request(attach_request));
}

TEST_F(StaleGatewayTest, DetachedGroupPeerBlocksNoRestartWithoutAManager) {
  ASSERT_NO_FATAL_FAILURE(attach_group_peer());
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'w' force: true }"));
  restart_gateway_without_manager();
  EXPECT_TRUE(wait_for_requests(5s));
}

TEST_F(StaleGatewayTest, DetachedGroupPeerWithAHigherEpochWaitsForAManager) {
  ASSERT_NO_FATAL_FAILURE(attach_group_peer());
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'w' force: true }"));
  ASSERT_TRUE(execute_request("set_consistency_group { names: 'w' }"));
  ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'w' snapshot: 's' } }"));
  restart_gateway_without_manager();
  EXPECT_FALSE(wait_for_requests(5s));
  manager.start();
  EXPECT_TRUE(wait_for_requests());
}

// Each process of the duplicate ends during its identity check, which no node answers.
TEST_F(StaleGatewayTest, RestartingDuplicateDoesNotEndTheOriginalAtAFailover) {
  volume.reset();
  const auto has_original_exited = std::make_shared<bool>();
  get_gateway(0).add_crash_handler([has_original_exited] { *has_original_exited = true; });
  SimulatedProcess duplicate_process(world, "duplicate");
  duplicate_process.set_identity({PeerRole::kGateway, "gateway0"});
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned("duplicate", node->get_name(), true);
  }
  world.get_network().set_partitioned("gateway0", "manager0", true);
  manager.crash(CrashKind::kKill);
  manager.start();
  world.run_for(3s);
  for (int start_count = 0; start_count < 20; ++start_count) {
    SimulatedStateFile state_file(duplicate_process);
    auto duplicate = start_gateway(duplicate_process.get_runtime(), state_file,
                                   {"gateway0", {manager.get_address()}}, [](const Error&) {});
    world.run_for(100ms);
    world.get_network().set_partitioned("gateway0", "manager0", false);
    world.run_for(600ms);
    duplicate_process.crash(CrashKind::kKill);
    duplicate.reset();
    duplicate_process.restart();
  }
  EXPECT_FALSE(*has_original_exited);
  EXPECT_TRUE(execute_request("detach_volumes { names: 'v' }"));
}

}  // namespace
}  // namespace steadydisk::sim
