#include <gmock/gmock.h>

#include "gateway/export/gateway_state.pb.h"
#include "sim/scenarios/client_admission.h"
#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kAttachRequest = "attach_volumes { names: 'v' gateway: 'gateway0' }";
constexpr const char* kForgetRequest =
    "attach_volumes { names: 'v' gateway: 'gateway0' forget_clients: true }";
constexpr const char* kDetachRequest = "detach_volumes { names: 'v' force: true }";
constexpr const char* kMigrateRequest = "migrate_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kCreateSnapshotRequest = "create_snapshots { snapshot: 's' }";

// All clients have one address, so only the export name tells them apart.
class ExportNameTest : public RestoreFixture {
 protected:
  ExportNameTest() : RestoreFixture(3) {}

  proto::AdminReply run_request(const std::string& text) {
    const Result<proto::AdminReply> reply = execute_request(text);
    EXPECT_TRUE(reply) << text << ": " << reply.error().message;
    return reply.value_or(proto::AdminReply());
  }
  proto::VolumeInfo get_volume_info() { return run_request("list_volumes {}").volumes(0); }

  Result<std::unique_ptr<Volume>> connect_client(const std::string& name, size_t gateway_index = 0,
                                                 const std::string& base_name = "") {
    return get_gateway(gateway_index)
        .get_gateway()
        ->open_volume(name)
        .and_then([&](std::unique_ptr<Volume> handle) {
          if (!base_name.empty()) {
            handle->hold_base(base_name);
          }
          return admit_client(*handle, {.host = "192.0.2.1"}).map([&] {
            return std::move(handle);
          });
        });
  }
  // The connection ends cleanly.
  bool can_connect(const std::string& name, size_t gateway_index = 0,
                   const std::string& base_name = "") {
    const auto handle = connect_client(name, gateway_index, base_name);
    if (handle) {
      (*handle)->record_clean_end();
    }
    return handle.has_value();
  }
  void lose_connection(const std::string& name, size_t gateway_index = 0) {
    EXPECT_TRUE(connect_client(name, gateway_index));
  }

  proto::ExportInfo attach_again() {
    run_request(kDetachRequest);
    return run_request(kAttachRequest).exports(0);
  }
  std::string replace_snapshot() {
    run_request("delete_snapshots { snapshot: 's' force: true }");
    run_request(kCreateSnapshotRequest);
    return run_request("list_snapshots {}").snapshots(0).nbd_export();
  }
  void kill_gateway(size_t gateway_index = 0) {
    volume.reset();
    get_gateway(gateway_index).crash(CrashKind::kKill);
    world.run_for(10ms);
  }
  void start_gateway(size_t gateway_index = 0) {
    get_gateway(gateway_index).start();
    world.run_for(5s);
  }
  void restart_manager() {
    select_cluster_version(kNewestVersion);
    world.run_for(5s);
  }
  // The manager does not learn of the destination's write before the abort.
  void write_through_destination() {
    world.get_network().set_partitioned("gateway1", "manager0", true);
    volume = open_export("v", 1);
    ASSERT_TRUE(write_chunk(0, 2));
    volume.reset();
  }
  void create_and_attach(const std::string& name, size_t gateway_index) {
    run_request(fmt::format("create_volumes {{ names: '{}' size_bytes: 4194304 }}", name));
    run_request(
        fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}", name, gateway_index));
  }
  // Afterwards no node has any state of the volume "w", and the gateway is down.
  void lose_client_of_deleted_volume(size_t gateway_index) {
    create_and_attach("w", gateway_index);
    lose_connection("w", gateway_index);
    run_request("detach_volumes { names: 'w' force: true }");
    run_request("delete_volumes { names: 'w' }");
    world.run_for(5s);
    kill_gateway(gateway_index);
  }
  void take_backup_without_second_gateway() {
    kill_gateway(1);
    run_request("fence_gateway { name: 'gateway1' remove: true }");
    get_gateway(1).get_state_file().set_contents("");
    world.run_for(1s);
    take_backup();
    start_gateway(1);
  }
  void expect_attachment_replaced(const std::string& former_name) {
    world.run_for(5s);
    const std::string name = get_volume_info().nbd_export();
    EXPECT_NE(name, former_name);
    EXPECT_FALSE(can_connect(former_name));
    EXPECT_FALSE(can_connect("v"));
    volume = connect_client(name).value();
    EXPECT_TRUE(verify_volume());
  }
};

TEST_F(ExportNameTest, BothNamesSurviveRestartsResizesAndATimelyAbort) {
  const std::string name = get_volume_info().nbd_export();
  ASSERT_THAT(name, testing::MatchesRegex("v:[0-9a-f]{16}"));
  lose_connection("v");
  run_request("resize_volume { name: 'v' size_bytes: 8388608 }");
  run_request(kMigrateRequest);
  run_request("migrate_volumes { names: 'v' action: ABORT }");
  kill_gateway();
  get_gateway(0).get_state_file().set_contents("");
  restart_manager();
  start_gateway();
  EXPECT_EQ(get_volume_info().nbd_export(), name);
  EXPECT_TRUE(can_connect("v"));
  volume = connect_client(name).value();
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(ExportNameTest, DestinationKeepsItsTokenAtTheHandover) {
  const proto::VolumeInfo info = run_request(kMigrateRequest).volumes(0);
  EXPECT_FALSE(can_connect(info.nbd_export(), 1));
  volume = connect_client(info.standby_nbd_export(), 1).value();
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(2s);
  EXPECT_EQ(get_volume_info().nbd_export(), info.standby_nbd_export());
  EXPECT_TRUE(write_chunk(0, 3));
  run_request("migrate_volumes { names: 'v' gateway: 'gateway0' }");
  EXPECT_FALSE(can_connect(info.nbd_export()));
  EXPECT_TRUE(can_connect("v"));
}

TEST_F(ExportNameTest, OnlyAnUncleanEndOfThePlainNameRefusesIt) {
  const std::string first_name = get_volume_info().nbd_export();
  lose_connection(first_name);
  ASSERT_TRUE(can_connect("v"));
  EXPECT_FALSE(attach_again().is_plain_name_refused());
  EXPECT_FALSE(can_connect(first_name));

  lose_connection("v");
  ASSERT_TRUE(can_connect("v"));
  attach_again();
  const proto::ExportInfo info = attach_again();
  EXPECT_TRUE(info.is_plain_name_refused());
  const auto refused = connect_client("v");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message,
              AllOf(HasSubstr(info.nbd_export()), HasSubstr("--forget-clients")));
  EXPECT_THAT(get_gateway(0).get_gateway()->list_names(), ElementsAre(info.nbd_export()));
  EXPECT_TRUE(can_connect(info.nbd_export()));
}

TEST_F(ExportNameTest, PlainNameIsRefusedUntilItsLastConnectionHasEnded) {
  volume = connect_client("v").value();
  attach_again();
  restart_manager();
  EXPECT_FALSE(can_connect("v"));
  volume->record_clean_end();
  volume.reset();
  world.run_for(100ms);
  EXPECT_TRUE(can_connect("v"));
}

TEST_F(ExportNameTest, ProcessKeepsItsExportInUseAcrossARestart) {
  constexpr const char* kUnforcedDetachRequest = "detach_volumes { names: 'v' }";
  ASSERT_TRUE(admit_client(*volume, {.process_id = 7}));
  world.run_for(1s);
  kill_gateway();
  start_gateway();
  ASSERT_TRUE(admit_lost_client(get_gateway(0), "v", {.process_id = 8}));
  const Result<proto::AdminReply> reply = execute_request(kUnforcedDetachRequest);
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("is in use"));
  ASSERT_TRUE(admit_lost_client(get_gateway(0), "v", {.process_id = 7}));
  run_request(kUnforcedDetachRequest);
}

TEST_F(ExportNameTest, MarkOutlivesTheVolumeTheGatewayAndItsFiles) {
  lose_connection("v");
  kill_gateway();
  run_request("fence_gateway { name: 'gateway0' remove: true }");
  run_request("delete_volumes { names: 'v' }");
  run_request("create_volumes { names: 'v' size_bytes: 4194304 }");
  restart_manager();
  EXPECT_EQ(get_status().gateways_size(), 1);
  get_gateway(0).get_state_file().set_contents("");
  start_gateway();
  run_request(kAttachRequest);
  EXPECT_FALSE(can_connect("v"));
}

TEST_F(ExportNameTest, ConfirmationSurvivesARestartAndCoversNoLaterEnd) {
  lose_connection("v");
  attach_again();
  world.get_network().set_link_blocked("manager0", "gateway0", true);
  (void)execute_request(kForgetRequest);
  kill_gateway();
  world.get_network().set_link_blocked("manager0", "gateway0", false);
  start_gateway();
  EXPECT_TRUE(can_connect("v"));
  attach_again();
  EXPECT_FALSE(can_connect("v"));
}

TEST_F(ExportNameTest, LateAbortChangesTheTokenOfARunningSource) {
  const std::string name = run_request(kMigrateRequest).volumes(0).nbd_export();
  lose_connection("v");
  write_through_destination();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT force: true }");
  expect_attachment_replaced(name);
}

TEST_F(ExportNameTest, SourceServesNoClientThatItHasAdmittedBeforeFindingALateAbort) {
  const std::string name = run_request(kMigrateRequest).volumes(0).nbd_export();
  kill_gateway();
  write_through_destination();
  (void)execute_request("migrate_volumes { names: 'v' action: ABORT force: true }");
  get_gateway(0).get_state_file().set_contents("");
  get_gateway(0).start();
  ASSERT_TRUE(
      world.run_until([&] { return get_gateway(0).get_gateway()->open_volume(name).has_value(); }));
  volume = open_export(name);
  EXPECT_FALSE(write_chunk(0, 3));
  errors.clear();
  expect_attachment_replaced(name);
}

TEST_F(ExportNameTest, SnapshotNameIsRefusedOnlyAfterAnUncleanEnd) {
  run_request(kCreateSnapshotRequest);
  ASSERT_TRUE(can_connect("v@s"));
  const std::string former_name = replace_snapshot();
  ASSERT_TRUE(connect_client("v", 0, /*base_name=*/"s"));
  const std::string name = replace_snapshot();
  EXPECT_FALSE(can_connect(former_name));
  EXPECT_FALSE(can_connect("v@s"));
  EXPECT_FALSE(can_connect("v", 0, /*base_name=*/"s"));
  EXPECT_TRUE(can_connect(name));
  EXPECT_TRUE(can_connect("v", 0, /*base_name=*/name.substr(2)));
  run_request("create_snapshots { snapshot: 'other' }");
  EXPECT_TRUE(can_connect("v@other"));
  run_request(kForgetRequest);
  EXPECT_TRUE(can_connect("v@s"));
}

TEST_F(ExportNameTest, CleanAttachmentOfASnapshotKeepsTheMarkOfAnEarlierOne) {
  const std::string attach_request = "attach_volumes { names: 'v@s' gateway: 'gateway1' }";
  run_request(kCreateSnapshotRequest);
  run_request(attach_request);
  lose_connection("v@s", 1);
  run_request("detach_volumes { names: 'v@s' force: true }");
  run_request(attach_request);
  EXPECT_TRUE(can_connect("v@s", 1));
  run_request("detach_volumes { names: 'v@s' force: true }");
  replace_snapshot();
  EXPECT_TRUE(run_request(attach_request).exports(0).is_plain_name_refused());
  EXPECT_FALSE(can_connect("v@s", 1));
}

TEST_F(ExportNameTest, ReaderThatNothingHasRecordedIsRefused) {
  run_request(kCreateSnapshotRequest);
  cluster.get_managers().front()->crash(CrashKind::kKill);
  get_gateway(0).get_state_file().get_options().save_error_probability = 1;
  lose_connection("v@s");
  kill_gateway();
  cluster.get_managers().front()->start();
  get_gateway(0).get_state_file().set_contents("");
  start_gateway();
  replace_snapshot();
  EXPECT_FALSE(can_connect("v@s"));
}

TEST_F(ExportNameTest, RestoreTakesTheMarksFromARunningGateway) {
  run_request("create_volumes { names: 'w' size_bytes: 4194304 }");
  take_backup();
  lose_connection("v");
  run_request(kDetachRequest);
  restore_backup();
  world.run_for(10s);
  run_request("attach_volumes { names: ['v', 'w'] gateway: 'gateway0' }");
  EXPECT_FALSE(can_connect("v"));
  EXPECT_TRUE(can_connect("w"));
}

TEST_F(ExportNameTest, RestoreKeepsALedgerRecordThatOnlyTheGatewayHas) {
  take_backup();
  mark_backup();
  kill_gateway();
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(get_gateway(0).get_state_file().get_contents()));
  proto::ExportClient& client = *state.mutable_clients()->add_clients();
  client.set_export_name("v");
  client.set_has_export_ended(true);
  get_gateway(0).get_state_file().set_contents(state.SerializeAsString());
  start_restore();
  get_gateway(0).start();
  wait_for_merge();
  world.run_for(5s);
  EXPECT_FALSE(can_connect("v"));
  EXPECT_TRUE(can_connect(get_volume_info().nbd_export()));
  run_request(kForgetRequest);
  EXPECT_TRUE(can_connect("v"));
}

TEST_F(ExportNameTest, RestoreMarksAllNewNamesOfARestartedGateway) {
  run_request("create_volumes { names: 'w' size_bytes: 4194304 }");
  take_backup();
  attach_again();
  kill_gateway();
  start_restore();
  get_gateway(0).start();
  wait_for_merge();
  run_request("attach_volumes { names: 'w' gateway: 'gateway0' }");
  EXPECT_TRUE(can_connect("v"));
  EXPECT_FALSE(can_connect("w"));
  run_request("forget_clients { gateway: 'gateway0' }");
  EXPECT_TRUE(can_connect("w"));
}

TEST_F(ExportNameTest, RestoreKeepsTheRecordedNamesOfASilentGateway) {
  run_request("create_volumes { names: 'w' size_bytes: 4194304 }");
  take_backup();
  run_request(kCreateSnapshotRequest);
  kill_gateway();
  start_restore();
  wait_for_merge();
  start_gateway();
  run_request("attach_volumes { names: 'w' gateway: 'gateway0' }");
  EXPECT_TRUE(can_connect("v"));
  EXPECT_FALSE(can_connect("w"));
}

TEST_F(ExportNameTest, UndetectedRestoreMarksAllNamesOfAGatewayWithoutAStateFile) {
  take_backup();
  lose_client_of_deleted_volume(0);
  get_gateway(0).get_state_file().set_contents("");
  start_restore();
  start_gateway();
  create_and_attach("w", 0);
  EXPECT_FALSE(can_connect("w"));
  EXPECT_TRUE(can_connect("v"));
}

TEST_F(ExportNameTest, LostStateFileOrFailoverAloneMarksNoName) {
  kill_gateway();
  get_gateway(0).get_state_file().set_contents("");
  start_gateway();
  for (const size_t gateway_index : {0, 1}) {
    kill_gateway(gateway_index);
    restart_manager();
    start_gateway(gateway_index);
    const std::string name = fmt::format("w{}", gateway_index);
    create_and_attach(name, gateway_index);
    EXPECT_TRUE(can_connect(name, gateway_index));
  }
}

TEST_F(ExportNameTest, UndetectedRestoreMarksAllNamesOfAGatewayThatHasJoinedSince) {
  take_backup_without_second_gateway();
  lose_client_of_deleted_volume(1);
  start_restore();
  start_gateway(1);
  create_and_attach("w", 1);
  EXPECT_FALSE(can_connect("w", 1));
}

TEST_F(ExportNameTest, RestoreMarksAllNamesOfAGatewayWithoutARecordOrAStateFile) {
  take_backup_without_second_gateway();
  lose_client_of_deleted_volume(1);
  get_gateway(1).get_state_file().set_contents("");
  mark_backup();
  restore_backup();
  start_gateway(1);
  create_and_attach("w", 1);
  EXPECT_FALSE(can_connect("w", 1));
}

TEST_F(ExportNameTest, ConfirmationForAllGatewaysCoversThoseThatJoinLater) {
  take_backup_without_second_gateway();
  kill_gateway(1);
  get_gateway(1).get_state_file().set_contents("");
  mark_backup();
  restore_backup();
  run_request("forget_clients { all_gateways: true }");
  restart_manager();
  start_gateway(1);
  create_and_attach("w", 1);
  EXPECT_TRUE(can_connect("w", 1));
}

TEST_F(ExportNameTest, MarksOfARestoredCatalogDoNotHideTheNewerOnesOfASilentGateway) {
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(create_snapshot(fmt::format("s{}", index)));
  }
  take_backup();
  lose_client_of_deleted_volume(0);
  start_restore();
  wait_for_merge();
  for (int index = 0; index < 4; ++index) {
    run_request(fmt::format("delete_snapshots {{ snapshot: 's{}' force: true }}", index));
  }
  start_gateway();
  wait_for_merge();
  create_and_attach("w", 0);
  EXPECT_FALSE(can_connect("w"));
}

TEST_F(ExportNameTest, GatewayRevealsARestoreThatLosesTheAttachmentOfASnapshot) {
  const std::string attach_request = "attach_volumes { names: 'v@s' gateway: 'gateway1' }";
  run_request(kCreateSnapshotRequest);
  world.run_for(1s);
  take_backup();
  run_request(attach_request);
  lose_connection("v@s", 1);
  restore_backup();
  replace_snapshot();
  run_request(attach_request);
  EXPECT_FALSE(can_connect("v@s", 1));
}

}  // namespace
}  // namespace steadydisk::sim
