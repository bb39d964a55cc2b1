#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;

class VolumeScenarioTest : public ClusterFixture {
 protected:
  VolumeScenarioTest() : ClusterFixture(4) {}

  proto::VolumeInfo get_volume(const std::string& name) {
    return execute_request("list_volumes { name: '" + name + "' }").value().volumes(0);
  }
  void wait_for_copy(const std::string& name) {
    for (int attempt = 0; attempt < 300 && get_volume(name).has_copy(); ++attempt) {
      world.run_for(100ms);
    }
    ASSERT_FALSE(get_volume(name).has_copy());
  }
  // The most advanced applied state among the group's running members.
  GroupHead get_head(GroupId group_id) {
    GroupHead head;
    for (const auto& node : cluster.get_nodes()) {
      if (node->get_store() == nullptr) {
        continue;
      }
      for (const StoredReplica* replica : node->get_store()->list_replicas()) {
        if (replica->get_group_id() == group_id &&
            replica->get_applied_state().head.position > head.position) {
          head = replica->get_applied_state().head;
        }
      }
    }
    return head;
  }
  void take_snapshot() {
    ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'v' snapshot: 's' } }"));
  }
  void detach_volume() {
    volume.reset();
    ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
    world.run_for(1s);
  }
  void start_revert() {
    ASSERT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
  }
  void verify_reverted_volume() {
    wait_for_copy("v");
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
    volume = open_export("v");
    acknowledged_seeds.fill(1);
    EXPECT_TRUE(verify_volume());
  }
};

TEST_F(VolumeScenarioTest, AbortAfterAnUnreportedPromotionEndsTheSourcesClients) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  world.get_network().set_partitioned("gateway1", "manager0", true);
  std::unique_ptr<Volume> other_handle = std::exchange(volume, open_export("v", 1));
  ASSERT_TRUE(write_chunk(0, 2));

  // The source has sent nothing since, so only its renewal can find the other writer.
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: ABORT force: true }"));
  for (int handle_count = 0; handle_count < 2; ++handle_count) {
    EXPECT_FALSE(write_chunk(1, 3));
    EXPECT_THAT(last_errors, ElementsAre(ErrorCode::kFenced));
    std::swap(volume, other_handle);
  }
  volume = open_export("v");
  EXPECT_TRUE(verify_volume());
}

TEST_F(VolumeScenarioTest, LocationOmitsTheGroupsOfAnUnfinishedResize) {
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().set_hanging(true);
  }
  ASSERT_FALSE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  EXPECT_EQ(execute_request("locate_volume { name: 'v' }").value().location().groups_size(), 1);
}

TEST_F(VolumeScenarioTest, PromotionNeedsNoManagerAndIsReportedAfterARestart) {
  ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(1s);
  volume.reset();
  get_gateway(1).crash(CrashKind::kKill);
  get_gateway(1).start();
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_EQ(get_volume("v").gateway(), "gateway1");
  EXPECT_EQ(get_volume("v").state(), "attached");
}

TEST_F(VolumeScenarioTest, NewGroupsStartAtTheCurrentEpochs) {
  take_snapshot();
  detach_volume();
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  world.run_for(1s);
  const proto::VolumeInfo info = get_volume("v");
  const GroupHead old_head = get_head(info.groups(0).group_id());
  const GroupHead new_head = get_head(info.groups(1).group_id());
  EXPECT_GT(old_head.fence.attachment.grant, 0);
  EXPECT_EQ(new_head.fence.attachment, old_head.fence.attachment);
  EXPECT_EQ(new_head.snapshot_epoch, 1);
}

TEST_F(VolumeScenarioTest, RevertAppendsOnlyWhatHasChanged) {
  take_snapshot();
  ASSERT_TRUE(write_chunk(3, 2));
  ASSERT_TRUE(write_chunk(40, 0));
  detach_volume();
  const LogIndex first_index = get_head(get_group().group_id()).position.index;
  start_revert();
  wait_for_copy("v");
  // The fence, at most one entry for each 16 KiB of the two chunks, and the end.
  EXPECT_LE(get_head(get_group().group_id()).position.index - first_index, 10);
  verify_reverted_volume();
}

TEST_F(VolumeScenarioTest, NextPrimaryContinuesARevertFromItsCursor) {
  take_snapshot();
  ASSERT_TRUE(write_all_chunks(2));
  detach_volume();
  const GroupId group_id = get_group().group_id();
  NodeHost& primary = *list_voters().front();
  start_revert();
  ASSERT_TRUE(
      world.run_until([&] { return get_head(group_id).revert_cursor > kBlocksPerExtent / 2; }));
  ASSERT_TRUE(get_head(group_id).is_reverting());
  primary.crash(CrashKind::kKill);
  ASSERT_TRUE(world.run_until([&] {
    const GroupHead head = get_head(group_id);
    EXPECT_GT(head.revert_cursor, kBlocksPerExtent / 4);
    return !head.is_reverting();
  }));
  verify_reverted_volume();
}

TEST_F(VolumeScenarioTest, ReplacementCopiesTheBaseFromItsPeersOnceTheOriginIsGone) {
  take_snapshot();
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'c' origin { volume: 'v' snapshot: 's' } }"));
  wait_for_copy("c");
  detach_volume();
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(execute_request("delete_volumes { names: 'v' }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'c' gateway: 'gateway0' }"));
  volume = open_export("c");

  // One after the other, so that in the end only rebuilt members hold the data.
  const proto::GroupInfo group = get_volume("c").groups(0);
  for (const std::string& name : group.nodes()) {
    NodeHost& node = **std::ranges::find(cluster.get_nodes(), name, &Host::get_name);
    node.crash(CrashKind::kKill);
    world.run_for(10s);
    node.start();
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
    EXPECT_TRUE(verify_volume());
  }
}

TEST_F(VolumeScenarioTest, CloneAdmissionCountsTheLatestWritesOfTheOrigin) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'origin' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'origin' gateway: 'gateway0' }"));
  volume = open_export("origin");
  ASSERT_TRUE(write_all_chunks(1));
  ASSERT_TRUE(execute_request("create_snapshots { names { volume: 'origin' snapshot: 's' } }"));
  std::string names;
  for (int index = 0; index < 6; ++index) {
    names += fmt::format("names: 'clone{}' ", index);
  }
  const auto reply =
      execute_request("create_volumes { " + names + "origin { volume: 'origin' snapshot: 's' } }");
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message,
              testing::HasSubstr(fmt::format("required_bytes={}", 6 * kReplicaCount * 4194304)));
}

}  // namespace
}  // namespace steadydisk::sim
