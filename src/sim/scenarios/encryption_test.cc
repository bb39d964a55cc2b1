#include <gmock/gmock.h>

#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

class EncryptionTest : public RestoreFixture {
 protected:
  EncryptionTest() { restart_manager(/*has_key_provider=*/true); }

  ManagerHost& get_manager() { return *cluster.get_managers().front(); }
  void restart_manager(bool has_key_provider) {
    get_manager().crash(CrashKind::kKill);
    get_manager().has_key_provider = has_key_provider;
    get_manager().start();
  }
  void crash_and_reopen(CrashKind kind) {
    volume.reset();
    get_gateway(0).crash(kind);
    get_gateway(0).start();
    volume = open_export("v");
  }
  std::string get_failure(const std::string& request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    return reply ? "" : reply.error().message;
  }
  ReplicaLabel get_label() {
    return list_voters().front()->find_replica(get_group().group_id())->get_metadata().label;
  }
};

TEST_F(EncryptionTest, GatewayRestartsWithoutAManager) {
  get_manager().crash(CrashKind::kKill);
  crash_and_reopen(CrashKind::kKill);
  EXPECT_TRUE(write_chunk(3, 2));
  EXPECT_TRUE(verify_volume());
}

TEST_F(EncryptionTest, RequestsWaitForTheRightKeyAfterAReboot) {
  ASSERT_TRUE(create_snapshot("s"));
  SimulatedKeyWrapper& wrapper = get_manager().get_key_wrapper();
  wrapper.is_available = false;
  crash_and_reopen(CrashKind::kPowerLoss);
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  start_write(0, 2);
  start_read(*volume, 1, 1);
  start_read(*snapshot, 0, 1);
  world.run_for(20s);
  EXPECT_THAT(get_status().unavailable_volumes(0).cause(), HasSubstr("key service is down"));

  wrapper.is_available = wrapper.returns_wrong_keys = true;
  world.run_for(5s);
  EXPECT_THAT(get_status().unavailable_volumes(0).cause(), HasSubstr("wrong key"));
  EXPECT_EQ(pending_count, 3);

  wrapper.returns_wrong_keys = false;
  EXPECT_TRUE(wait_for_requests(3s));
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(EncryptionTest, OnlyTheAssignedGatewayKeepsTheKey) {
  const uint64_t check_value = get_label().layout.key_check_value;
  EXPECT_TRUE(get_gateway(0).get_key_cache().find_key(check_value));
  EXPECT_FALSE(get_gateway(1).get_key_cache().find_key(check_value));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  world.run_for(1s);
  EXPECT_FALSE(get_gateway(0).get_key_cache().find_key(check_value));
}

TEST_F(EncryptionTest, NoVolumeIsCreatedWithoutTheProvider) {
  const std::string creation = "create_volumes { names: 'w' size_bytes: 4096 }";
  get_manager().get_key_wrapper().is_available = false;
  EXPECT_THAT(get_failure(creation), HasSubstr("key service is down"));
  restart_manager(/*has_key_provider=*/false);
  world.run_for(5s);
  EXPECT_THAT(get_failure(creation), HasSubstr("needs a key provider"));
  EXPECT_THAT(list_volume_names(), testing::ElementsAre("v"));
}

TEST_F(EncryptionTest, FailedMigrationWithoutAKeyLeavesTheSourceServing) {
  get_manager().get_key_wrapper().is_available = false;
  EXPECT_NE(get_failure("migrate_volumes { names: 'v' gateway: 'gateway1' }"), "");
  EXPECT_TRUE(write_chunk(0, 2));
  EXPECT_EQ(get_failure("migrate_volumes { names: 'v' action: ABORT }"), "");
  EXPECT_TRUE(write_chunk(1, 2));
  EXPECT_TRUE(verify_volume());
}

TEST_F(EncryptionTest, LedgerNeverStoresAPlaintextKey) {
  const ReplicaLabel label = get_label();
  const std::string request =
      fmt::format("unwrap_key {{ key {{ ciphertext: '{}' check_value: {} }} returns_key: true }}",
                  label.wrapped_key, label.layout.key_check_value);
  EXPECT_EQ(get_failure(request), "");
  EXPECT_THAT(get_failure(request + " retry_key: 'r'"), HasSubstr("retry_key"));
}

TEST_F(EncryptionTest, RestoredCatalogRecoversAKeyFromTheGroupsAfterARotation) {
  take_backup();
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
  volume = open_export("w");
  ASSERT_TRUE(write_all_chunks(7));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'w' }"));
  ASSERT_EQ(get_failure("rotate_keys {}"), "");
  restore_backup();
  const std::string name = list_volume_names().front();
  ASSERT_NE(name, "v");
  const auto attached =
      execute_request(fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway1' }}", name));
  EXPECT_TRUE(verify_export(attached.value().exports(0).nbd_export(), 7, 1));
}

}  // namespace
}  // namespace steadydisk::sim
