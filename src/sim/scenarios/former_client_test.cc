#include <gmock/gmock.h>

#include "sim/scenarios/client_admission.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

constexpr uint32_t kOldProcessId = 100;
constexpr uint32_t kNewProcessId = 200;
constexpr uint32_t kUnidentified = 0;
constexpr const char* kAttachRequest = "attach_volumes { names: 'v' gateway: 'gateway0' }";
constexpr const char* kForgetRequest =
    "attach_volumes { names: 'v' gateway: 'gateway0' forget_clients: true }";
constexpr const char* kDetachRequest = "detach_volumes { names: 'v' }";
constexpr const char* kFenceRequest = "fence_gateway { name: 'gateway0' }";
constexpr const char* kCreateSnapshotRequest = "create_snapshots { snapshot: 's' }";

// Clients that lose their connection to gateway0, and open the same plain name again.
class FormerClientTest : public ClusterFixture {
 protected:
  FormerClientTest() : ClusterFixture(3) {}

  // Null if the gateway refuses the client.
  std::unique_ptr<Volume> connect_client(uint32_t process_id, const std::string& name = "v",
                                         const std::string& base_name = "") {
    std::unique_ptr<Volume> handle = open_export(name);
    if (!base_name.empty()) {
      handle->hold_base(base_name);
    }
    return admit_client(*handle, {process_id}) ? std::move(handle) : nullptr;
  }
  // Opens the export and closes it in order.
  bool can_connect(uint32_t process_id, const std::string& name = "v") {
    const std::unique_ptr<Volume> handle = connect_client(process_id, name);
    if (handle) {
      handle->record_clean_end();
    }
    return handle != nullptr;
  }
  void kill_gateway() {
    world.run_for(1s);
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    world.run_for(10ms);
  }
  void kill_gateway_with_client(uint32_t process_id) {
    volume = connect_client(process_id);
    kill_gateway();
  }
  void start_gateway() {
    get_gateway(0).start();
    world.run_for(2s);
  }
  // Blocks the messages from the nodes to gateway0.
  void set_node_replies_blocked(bool is_blocked) {
    for (const auto& node : cluster.get_nodes()) {
      world.get_network().set_link_blocked(node->get_name(), "gateway0", is_blocked);
    }
  }
  void restart_manager() {
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
  }
  std::string get_failure(const std::string& request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    return reply ? "" : reply.error().message;
  }
  void migrate_volume(const std::string& gateway_name) {
    ASSERT_EQ(get_failure("migrate_volumes { names: 'v' gateway: '" + gateway_name + "' }"), "");
    ASSERT_EQ(get_failure("migrate_volumes { names: 'v' action: FINISH }"), "");
  }
  void expect_only_token_admitted() {
    ASSERT_EQ(get_failure(kAttachRequest), "");
    EXPECT_FALSE(can_connect(kOldProcessId));
    EXPECT_TRUE(can_connect(
        kNewProcessId, execute_request("list_volumes { name: 'v' }")->volumes(0).nbd_export()));
  }

  SimulatedStateFile& state_file = get_gateway(0).get_state_file();
};

TEST_F(FormerClientTest, ClientContinuesThroughRestartsAndRenewals) {
  for (const uint32_t process_id : {kOldProcessId, kUnidentified}) {
    kill_gateway_with_client(process_id);
    start_gateway();
    ASSERT_TRUE(execute_request(fmt::format("resize_volume {{ name: 'v' size_bytes: {} }}",
                                            (process_id == kUnidentified ? 3 : 2) * kExtentSize)));
    volume = connect_client(process_id);
    ASSERT_TRUE(volume && write_chunk(0, 2));
  }
}

TEST_F(FormerClientTest, ProcessOfAFencedAttachmentIsRefusedUntilItIsForgotten) {
  kill_gateway_with_client(kOldProcessId);
  ASSERT_TRUE(execute_request(kFenceRequest));
  start_gateway();
  expect_only_token_admitted();
  kill_gateway();
  start_gateway();
  expect_only_token_admitted();
  ASSERT_TRUE(execute_request(kForgetRequest));
  EXPECT_TRUE(can_connect(kOldProcessId));
}

TEST_F(FormerClientTest, ConnectedProcessOfAnEndedAttachmentIsRefusedAfterARestart) {
  volume = connect_client(kOldProcessId);
  migrate_volume("gateway1");
  migrate_volume("gateway0");
  kill_gateway();
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientIsRefusedAfterTheLossOfTheStateFile) {
  kill_gateway_with_client(kOldProcessId);
  migrate_volume("gateway1");
  restart_manager();
  state_file.set_contents("");
  start_gateway();
  migrate_volume("gateway0");
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientThatAFullFileSystemLacksIsRefused) {
  state_file.get_options().save_error_probability = 1;
  kill_gateway_with_client(kOldProcessId);
  ASSERT_TRUE(execute_request(kFenceRequest));
  state_file.get_options().save_error_probability = 0;
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientOfARemovedGatewayAndADeletedVolumeIsRefused) {
  kill_gateway_with_client(kOldProcessId);
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' remove: true }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'v' }"));
  ASSERT_TRUE(execute_request("create_volumes { names: 'v' size_bytes: 4194304 }"));
  restart_manager();
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, UnforcedDetachWaitsForADisconnectedProcess) {
  kill_gateway_with_client(kOldProcessId);
  start_gateway();
  EXPECT_TRUE(can_connect(kNewProcessId));
  EXPECT_THAT(get_failure(kDetachRequest), HasSubstr("is in use"));
  EXPECT_TRUE(can_connect(kOldProcessId));
  EXPECT_EQ(get_failure(kDetachRequest), "");
}

TEST_F(FormerClientTest, ReaderNeverContinuesWithAnotherSnapshotOrBase) {
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  std::unique_ptr<Volume> reader = connect_client(kOldProcessId, "v@s");
  volume = connect_client(kNewProcessId, "v", "s");
  reader.reset();
  kill_gateway();
  start_gateway();
  EXPECT_THAT(get_failure("delete_snapshots { snapshot: 's' }"), HasSubstr("is being read"));
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' force: true }"));
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  EXPECT_FALSE(can_connect(kOldProcessId, "v@s"));
  EXPECT_FALSE(connect_client(kNewProcessId, "v", "s"));
  ASSERT_TRUE(execute_request(kForgetRequest));
  EXPECT_TRUE(can_connect(kOldProcessId, "v@s"));
}

TEST_F(FormerClientTest, SecondConnectionDoesNotRenewAProcessOfAnEndedAttachment) {
  volume = connect_client(kOldProcessId);
  migrate_volume("gateway1");
  migrate_volume("gateway0");
  EXPECT_FALSE(can_connect(kOldProcessId));
  kill_gateway();
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ReaderDoesNotHideTheLossOfAnUnidentifiedClient) {
  volume = connect_client(kUnidentified);
  std::unique_ptr<Volume> reader = connect_client(kUnidentified);
  volume.reset();
  reader->record_clean_end();
  reader.reset();
  ASSERT_TRUE(execute_request(kDetachRequest));
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientContinuesIfASourceWithoutItsStateFindsOnlyItsOwnGrants) {
  volume = connect_client(kOldProcessId);
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  kill_gateway();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT }");
  state_file.set_contents("");
  start_gateway();
  EXPECT_TRUE(can_connect(kOldProcessId));
}

TEST_F(FormerClientTest, SourceWithoutItsStateFindsTheDestinationsGrant) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  kill_gateway_with_client(kOldProcessId);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  volume.reset();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT force: true }");
  state_file.set_contents("");
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, SourceGuestDoesNotContinueAfterAForcedAbortOfAWritingDestination) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  kill_gateway_with_client(kOldProcessId);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  volume.reset();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT force: true }");
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientContinuesAfterARestartDuringTwoRenewals) {
  volume = connect_client(kOldProcessId);
  set_node_replies_blocked(true);
  (void)execute_request("set_consistency_group { names: 'v' consistency_group: 'g' }");
  (void)execute_request("resize_volume { name: 'v' size_bytes: 8388608 }");
  kill_gateway();
  set_node_replies_blocked(false);
  start_gateway();
  volume = connect_client(kOldProcessId);
  ASSERT_TRUE(volume);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(FormerClientTest, SourceThatDiesAfterItsOpeningFenceStillFindsTheHandover) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  kill_gateway_with_client(kOldProcessId);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  volume.reset();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT force: true }");
  set_node_replies_blocked(true);
  start_gateway();
  kill_gateway();
  set_node_replies_blocked(false);

  // The fence of this process commits, and nothing else of it lasts.
  world.get_network().set_partitioned("gateway0", "manager0", true);
  state_file.get_options().save_error_probability = 1;
  start_gateway();
  world.run_for(10s);
  kill_gateway();
  state_file.get_options().save_error_probability = 0;
  world.get_network().set_partitioned("gateway0", "manager0", false);
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, AttachmentIdChangesInAMigrationAwayAndBack) {
  const auto get_attachment_id = [this] {
    return execute_request("list_volumes {}").value().volumes(0).attachment_id();
  };
  const uint64_t first_id = get_attachment_id();
  migrate_volume("gateway1");
  migrate_volume("gateway0");
  const uint64_t second_id = get_attachment_id();
  EXPECT_NE(second_id, first_id);
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  EXPECT_EQ(get_attachment_id(), second_id);
}

TEST_F(FormerClientTest, SecondNodeOfAProcessIsNotTakenForItsReconnection) {
  kill_gateway_with_client(kOldProcessId);
  start_gateway();
  EXPECT_TRUE(can_connect(kOldProcessId));
  kill_gateway();
  start_gateway();
  ASSERT_TRUE(execute_request(kDetachRequest));
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, UnrecordedClientIsRefused) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  kill_gateway_with_client(kOldProcessId);
  state_file.set_contents("");
  cluster.get_managers().front()->start();
  ASSERT_TRUE(execute_request(kFenceRequest));
  restart_manager();
  start_gateway();
  expect_only_token_admitted();
  ASSERT_TRUE(execute_request(kForgetRequest));
  EXPECT_TRUE(can_connect(kOldProcessId));
}

TEST_F(FormerClientTest, UnrecordedClientKeepsOnlyItsAttachment) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  kill_gateway_with_client(kOldProcessId);
  state_file.set_contents("");
  cluster.get_managers().front()->start();
  world.run_for(5s);
  start_gateway();
  EXPECT_TRUE(can_connect(kNewProcessId));
  ASSERT_EQ(get_failure(kDetachRequest), "");
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, LostStateFileRefusesNoClientOfAVolumeThatHasReturned) {
  migrate_volume("gateway1");
  migrate_volume("gateway0");
  kill_gateway_with_client(kOldProcessId);
  restart_manager();
  state_file.set_contents("");
  world.run_for(5s);
  start_gateway();
  EXPECT_TRUE(can_connect(kOldProcessId));
}

TEST_F(FormerClientTest, WriterOfAnotherHostIsNotTakenForAReconnection) {
  volume = open_export("v");
  ASSERT_TRUE(admit_client(*volume, {.host = "192.0.2.1"}));
  volume = nullptr;
  volume = open_export("v");
  ASSERT_TRUE(admit_client(*volume, {.host = "192.0.2.2"}));
  ASSERT_TRUE(write_chunk(0, 2));
  volume->record_clean_end();
  volume.reset();
  ASSERT_TRUE(execute_request(kDetachRequest));
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, ClientIsRefusedAfterAnotherWriterOfItsProcess) {
  kill_gateway_with_client(kOldProcessId);
  start_gateway();
  volume = connect_client(kOldProcessId);
  ASSERT_TRUE(volume && write_chunk(0, 2));
  volume->record_clean_end();
  volume.reset();
  ASSERT_TRUE(execute_request(kDetachRequest));
  ASSERT_TRUE(execute_request(kAttachRequest));
  EXPECT_FALSE(can_connect(kOldProcessId));
}

TEST_F(FormerClientTest, DelayedConfirmationCoversNoClientOfALaterFence) {
  volume = connect_client(kOldProcessId);
  world.get_network().set_link_blocked("gateway0", "manager0", true);
  (void)execute_request(kForgetRequest);
  ASSERT_TRUE(execute_request(kFenceRequest));
  world.get_network().set_link_blocked("gateway0", "manager0", false);
  world.run_for(5s);
  kill_gateway();
  start_gateway();
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, DelayedConfirmationCoversNoReaderOfALaterDeletion) {
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  volume = connect_client(kOldProcessId, "v@s");
  world.get_network().set_link_blocked("gateway0", "manager0", true);
  (void)execute_request(kForgetRequest);
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' force: true }"));
  world.get_network().set_link_blocked("gateway0", "manager0", false);
  world.run_for(5s);
  kill_gateway();
  start_gateway();
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  EXPECT_FALSE(can_connect(kOldProcessId, "v@s"));
}

TEST_F(FormerClientTest, OpenReaderDoesNotAdmitTheDisconnectedClientOfItsProcess) {
  kill_gateway_with_client(kOldProcessId);
  start_gateway();
  const std::unique_ptr<Volume> reader = connect_client(kOldProcessId);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  expect_only_token_admitted();
}

TEST_F(FormerClientTest, BaseThatWasDeletedDuringAHandshakeEndsNoClientAtARestart) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  ASSERT_TRUE(connect_client(kNewProcessId, "v", "deleted"));
  kill_gateway_with_client(kOldProcessId);
  start_gateway();
  volume = connect_client(kOldProcessId);
  ASSERT_TRUE(volume);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(FormerClientTest, NewLeaderKnowsTheReaderOfASilentGateway) {
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  const std::unique_ptr<Volume> reader = connect_client(kOldProcessId, "v@s");
  world.run_for(1s);
  world.get_network().set_partitioned("gateway0", "manager0", true);
  restart_manager();
  world.run_for(10s);
  EXPECT_THAT(get_failure("delete_snapshots { snapshot: 's' }"), HasSubstr("is being read"));
}

TEST_F(FormerClientTest, SnapshotDetachWaitsForItsGatewaysReport) {
  ASSERT_TRUE(execute_request(kCreateSnapshotRequest));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway1' }"));
  cluster.get_managers().front()->crash(CrashKind::kKill);
  const std::unique_ptr<Volume> reader = open_export("v@s", 1);
  world.get_network().set_partitioned("gateway1", "manager0", true);
  cluster.get_managers().front()->start();
  ASSERT_TRUE(execute_request("list_volumes {}"));
  world.schedule_event(100ms, [this] { world.get_network().heal_partitions(); });
  EXPECT_THAT(get_failure("detach_volumes { names: 'v@s' }"), HasSubstr("is in use"));
}

}  // namespace
}  // namespace steadydisk::sim
