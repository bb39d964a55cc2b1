#include <gmock/gmock.h>

#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using RestoreScenarioTest = RestoreFixture;

TEST_F(RestoreScenarioTest, KeepsLaterSnapshotsAndIssuesNoEpochTwice) {
  ASSERT_TRUE(create_snapshot("deleted"));
  take_backup();
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_TRUE(create_snapshot("later"));
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 'deleted' }"));
  ASSERT_TRUE(write_all_chunks(3));
  start_restore();
  // It arrives before any report, and must not get the epoch of "later".
  ASSERT_TRUE(create_snapshot("new"));
  ASSERT_TRUE(write_all_chunks(4));
  EXPECT_THAT(list_snapshot_names(), ElementsAre("later", "new"));
  EXPECT_TRUE(verify_export("v@later", 2));
  EXPECT_TRUE(verify_export("v@new", 3));
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreScenarioTest, FollowsAGroupThatLeftItsRecordedNodes) {
  take_backup();
  const std::vector<NodeHost*> original_voters = list_voters();
  for (NodeHost* voter : {original_voters[0], original_voters[1]}) {
    voter->crash(CrashKind::kPowerLoss);
    ASSERT_TRUE(write_all_chunks(2));
    world.run_for(5s);
  }
  original_voters[0]->start();
  original_voters[1]->start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  restore_backup();
  EXPECT_TRUE(verify_volume());
  list_voters().front()->crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(write_all_chunks(3));
  world.run_for(5s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreScenarioTest, LeavesTheAttachmentWithItsNewGateway) {
  take_backup();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
  volume = open_export("v", 1);
  ASSERT_TRUE(write_all_chunks(2));
  restore_backup();
  EXPECT_TRUE(write_all_chunks(3));
  EXPECT_THAT(get_gateway(0).get_gateway()->list_names(), IsEmpty());

  const std::unique_ptr<Volume> old_handle = std::move(volume);
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
  EXPECT_TRUE(verify_export("v", 3));
  start_read(*old_handle, 0, 3);
  EXPECT_FALSE(wait_for_requests());
}

TEST_F(RestoreScenarioTest, AdoptsLaterVolumesAndDropsDeletedOnes) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'deleted' size_bytes: 4194304 }"));
  take_backup();
  ASSERT_TRUE(execute_request("delete_volumes { names: 'deleted' }"));
  uint64_t seed = 5;
  for (const char* name : {"attached", "detached"}) {
    ASSERT_TRUE(
        execute_request(fmt::format("create_volumes {{ names: '{}' size_bytes: 4194304 }}", name)));
    ASSERT_TRUE(
        execute_request(fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway0' }}", name)));
    volume = open_export(name);
    ASSERT_TRUE(write_all_chunks(seed++));
  }
  volume = open_export("attached");
  ASSERT_TRUE(execute_request("detach_volumes { names: 'detached' }"));
  world.run_for(1s);
  restore_backup();
  const std::vector<std::string> names = list_volume_names();
  ASSERT_THAT(names, ElementsAre("attached", testing::StartsWith("recovered-"), "v"));
  EXPECT_TRUE(verify_export("attached", 5));
  EXPECT_TRUE(write_all_chunks(7));
  ASSERT_TRUE(execute_request(
      fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway1' }}", names[1])));
  EXPECT_TRUE(verify_export(names[1], 6, 1));
}

TEST_F(RestoreScenarioTest, RecoversAResizeAndSnapshotsAfterAPowerLossOfEveryHost) {
  take_backup();
  ASSERT_TRUE(create_snapshot("small"));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
  }
  start_restore();
  std::ranges::for_each(cluster.get_hosts(), &Host::start);
  wait_for_merge();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_EQ(execute_request("list_volumes {}").value().volumes(0).size_bytes(), 8388608);
  ASSERT_THAT(list_snapshot_names(), ElementsAre("recovered-1"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
  EXPECT_EQ(open_export("v@recovered-1")->get_size(), 4194304);
  EXPECT_TRUE(verify_export("v@recovered-1", 1));
}

TEST_F(RestoreScenarioTest, NoticesASnapshotDeletionAlone) {
  ASSERT_TRUE(create_snapshot("deleted"));
  take_backup();
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 'deleted' }"));
  restore_backup();
  EXPECT_THAT(list_snapshot_names(), IsEmpty());
}

TEST_F(RestoreScenarioTest, RecoversAResizeThatAddedNoGroup) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'grown' size_bytes: 4096 }"));
  take_backup();
  ASSERT_TRUE(execute_request("resize_volume { name: 'grown' size_bytes: 8192 }"));
  ASSERT_TRUE(create_snapshot("later"));
  restore_backup();
  const proto::AdminReply reply = execute_request("list_snapshots { volume: 'grown' }").value();
  ASSERT_EQ(reply.snapshots_size(), 1);
  EXPECT_EQ(reply.snapshots(0).size_bytes(), 8192);
  EXPECT_EQ(execute_request("list_volumes { name: 'grown' }").value().volumes(0).size_bytes(),
            8192);
}

TEST_F(RestoreScenarioTest, RecoversTheStripeSizeOfAVolumeWithoutARecord) {
  take_backup();
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'w' size_bytes: 131072 stripe_size_bytes: 65536 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'w' gateway: 'gateway0' }"));
  restore_backup();
  const proto::VolumeInfo info = execute_request("list_volumes { name: 'w' }").value().volumes(0);
  EXPECT_EQ(info.stripe_size_bytes(), 65536);
  EXPECT_EQ(info.groups_size(), 2);
}

TEST_F(RestoreScenarioTest, EmptyEtcdStopsNoNodeOrGateway) {
  take_backup();
  cluster.get_managers().front()->crash(CrashKind::kKill);
  world.run_for(1s);
  cluster.get_etcd().set_items({});
  cluster.get_managers().front()->start();
  world.run_for(10s);
  EXPECT_TRUE(write_all_chunks(2));

  volume.reset();
  for (Host* host : cluster.get_hosts()) {
    host->crash(CrashKind::kPowerLoss);
    host->start();
  }
  world.run_for(10s);
  ASSERT_TRUE(std::ranges::all_of(cluster.get_hosts(), &Host::is_running));
  volume = open_export("v");
  EXPECT_TRUE(verify_volume());
  EXPECT_TRUE(write_all_chunks(3));
  restore_backup();
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreScenarioTest, SurvivesManagerCrashesAndASilentNode) {
  take_backup();
  ASSERT_TRUE(create_snapshot("later"));
  NodeHost* silent_node = list_voters().front();
  silent_node->crash(CrashKind::kKill);
  start_restore();
  for (const Duration uptime : {100ms, 2500ms, 5003ms, 7050ms}) {
    world.run_for(uptime);
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    ASSERT_TRUE(write_chunk(0, uptime.count()));
  }
  wait_for_merge();
  silent_node->start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_export("v@later", 1));
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
