#include <gmock/gmock.h>

#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {
namespace {

constexpr const char* kDeleteRequest = "delete_snapshots { snapshot: 's' }";
constexpr const char* kHoldRequest = "access_snapshots { volume: 'v' snapshots: 's' holder_id: 1 }";

// Unforced requests that would take an export from its client.
class SnapshotReaderTest : public BackupFixture {
 protected:
  SnapshotReaderTest() : BackupFixture(3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(BackupFixture::SetUp());
    ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  }

  ManagerHost& manager = *cluster.get_managers().front();
};

TEST_F(SnapshotReaderTest, HoldOutlastsAManagerOutageAndThenExpires) {
  ASSERT_TRUE(execute_request(kHoldRequest));
  manager.crash(CrashKind::kKill);
  world.run_for(90s);
  manager.start();
  world.run_for(30s);
  EXPECT_FALSE(execute_request(kDeleteRequest));
  world.run_for(35s);
  EXPECT_TRUE(execute_request(kDeleteRequest));
}

TEST_F(SnapshotReaderTest, ReaderOnASilentGatewayPreventsTheDeletion) {
  const std::unique_ptr<Volume> reader = open_export("v@s");
  world.run_for(1s);
  world.get_network().set_partitioned("gateway0", "manager0", true);
  world.run_for(10s);
  EXPECT_FALSE(execute_request(kDeleteRequest));
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' }"));
  EXPECT_TRUE(execute_request(kDeleteRequest));
}

TEST_F(SnapshotReaderTest, ReaderThatASilentGatewayHasNotReportedPreventsTheDeletion) {
  world.get_network().set_partitioned("gateway0", "manager0", true);
  world.run_for(10s);
  const std::unique_ptr<Volume> reader = open_export("v@s");
  EXPECT_FALSE(execute_request(kDeleteRequest));
  manager.crash(CrashKind::kKill);
  manager.start();
  world.run_for(10s);
  EXPECT_FALSE(execute_request(kDeleteRequest));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'unsent' }"));
  EXPECT_TRUE(execute_request("delete_snapshots { snapshot: 'unsent' }"));
}

TEST_F(SnapshotReaderTest, DetachOfAVolumeAndItsSnapshotSparesTheReader) {
  volume.reset();
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> reader = open_export("v@s");
  world.run_for(1s);
  EXPECT_FALSE(execute_request("detach_volumes { names: ['v@s', 'v'] }"));
}

TEST_F(SnapshotReaderTest, RefusedDetachEndsNoneOfItsAttachments) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
  EXPECT_FALSE(execute_request("detach_volumes { names: ['w', 'v'] }"));
  world.run_for(1s);
  EXPECT_THAT(get_gateway(0).get_gateway()->list_names(), testing::Contains("w"));
}

}  // namespace
}  // namespace steadydisk::sim
