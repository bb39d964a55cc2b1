// What a catalog restore keeps of the attachments since the backup.

#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

class RestoreAttachmentTest : public RestoreFixture {
 protected:
  // Two nodes of the volume's last group miss the first merge.
  void restore_without_quorum_of(const std::string& name) {
    const proto::GroupInfo group =
        *execute_request("list_volumes { name: '" + name + "' }")->volumes(0).groups().rbegin();
    std::vector<NodeHost*> silent_nodes;
    for (const auto& node : cluster.get_nodes()) {
      if (node->get_name() == group.nodes(0) || node->get_name() == group.nodes(1)) {
        silent_nodes.push_back(node.get());
        node->crash(CrashKind::kKill);
      }
    }
    start_restore();
    wait_for_merge();
    world.run_for(5s);
    std::ranges::for_each(silent_nodes, &Host::start);
    wait_for_merge();
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
};

TEST_F(RestoreAttachmentTest, AttachedCloneOfAnUnlistedOriginKeepsServing) {
  take_backup();
  ASSERT_TRUE(execute_request("create_volumes { names: 'image' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'image' gateway: 'gateway1' }"));
  volume = open_export("image", 1);
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'image' snapshot: 'gold' } }"));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'image' }"));
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = 1s;  // The copy outlasts the first merge.
  }
  ASSERT_TRUE(execute_request(
      "create_volumes { names: 'clone' origin { volume: 'image' snapshot: 'gold' } }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'clone' gateway: 'gateway1' }"));
  volume = open_export("clone", 1);
  world.schedule_event(15s, [this] {
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().get_options().extra_read_delay = 0s;
    }
  });

  ASSERT_NO_FATAL_FAILURE(restore_without_quorum_of("image"));
  EXPECT_EQ(std::ranges::count(list_volume_names(), "clone"), 1);
  EXPECT_TRUE(write_chunk(0, 3));
  EXPECT_TRUE(verify_volume());
}

TEST_F(RestoreAttachmentTest, SnapshotDoesNotReuseAnEpochThatOnlyASilentGatewayKnows) {
  take_backup();
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().set_partitioned(node->get_name(), "manager0", true);
  }
  ASSERT_FALSE(create_snapshot("failed"));
  world.get_network().set_partitioned("gateway0", "manager0", true);
  start_restore();
  for (const auto& node : cluster.get_nodes()) {
    world.get_network().reset_connections(node->get_name(), "manager0");
    world.get_network().set_partitioned(node->get_name(), "manager0", false);
  }
  wait_for_merge();
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_TRUE(create_snapshot("nightly"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@nightly' gateway: 'gateway1' }"));
  EXPECT_TRUE(verify_export("v@nightly", 2, 1));
}

TEST_F(RestoreAttachmentTest, FinishFailsForAMigrationThatWasAbortedSinceTheBackup) {
  take_backup();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: ABORT }"));
  restore_backup();
  EXPECT_FALSE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
}

TEST_F(RestoreAttachmentTest, FinishCanBeRepeatedForAMigrationThatEndedSinceTheBackup) {
  take_backup();
  volume.reset();
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway0' }"));
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  restore_backup();
  EXPECT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
}

}  // namespace
}  // namespace steadydisk::sim
