#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

// One of five nodes is faulty, and keeps sending heartbeats.
class StalledOperationTest : public ClusterFixture {
 protected:
  StalledOperationTest() : ClusterFixture(5) {}

  proto::VolumeInfo get_volume() {
    return execute_request("list_volumes { name: 'v' }").value().volumes(0);
  }

  // Returns the primary, whose first read for the revert does not complete.
  NodeHost& start_revert_with_stuck_read(Duration read_delay) {
    EXPECT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
    EXPECT_TRUE(write_all_chunks(2));
    volume.reset();
    EXPECT_TRUE(execute_request("detach_volumes { names: 'v' }"));
    NodeHost& primary = *list_voters().front();
    primary.get_disk().get_options().extra_read_delay = read_delay;
    EXPECT_TRUE(execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }"));
    world.run_for(20ms);
    primary.get_disk().get_options().extra_read_delay = {};
    EXPECT_TRUE(get_volume().has_copy());
    return primary;
  }

  void expect_revert_to_end() {
    world.run_for(10s);
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
    volume = open_export("v");
    acknowledged_seeds.fill(1);
    EXPECT_TRUE(verify_volume());
  }
};

TEST_F(StalledOperationTest, RevertEndsAlthoughAReadOfItsPrimaryIsStuck) {
  start_revert_with_stuck_read(1h);
  expect_revert_to_end();
}

TEST_F(StalledOperationTest, RevertEndsAlthoughItsPrimaryLosesItsPeers) {
  const NodeHost& primary = start_revert_with_stuck_read(40ms);
  for (const auto& node : cluster.get_nodes()) {
    if (node.get() != &primary) {
      world.get_network().set_partitioned(primary.get_name(), node->get_name(), true);
    }
  }
  expect_revert_to_end();
}

TEST_F(StalledOperationTest, CreationAndResizeEndAlthoughOneDeviceHangs) {
  const std::vector<NodeHost*> voters = list_voters();
  const auto& nodes = cluster.get_nodes();
  NodeHost& hung_node = **std::ranges::find_if(
      nodes, [&](const auto& node) { return std::ranges::count(voters, node.get()) == 0; });
  hung_node.get_disk().set_hanging(true);
  const Duration start_time = world.get_elapsed_time();
  EXPECT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 1073741824 }"));
  EXPECT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 1073741824 }"));
  EXPECT_LT(world.get_elapsed_time() - start_time, 8s);

  hung_node.get_disk().set_hanging(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

// With three hosts, the groups that a resize adds wait for a host that has just failed.
class StalledResizeTest : public RestoreFixture {
 protected:
  static constexpr uint64_t kNewSizeBytes = 32 << 20;

  StalledResizeTest() : RestoreFixture(3) {}

  void SetUp() override {
    RestoreFixture::SetUp();
    ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
    ASSERT_TRUE(write_all_chunks(2));
    volume.reset();
    ASSERT_TRUE(execute_request("detach_volumes { names: 'v' }"));
    failed_node_.get_process().set_paused(true);
    ASSERT_FALSE(execute_request(
        fmt::format("resize_volume {{ name: 'v' size_bytes: {} }}", kNewSizeBytes)));
    ASSERT_EQ(get_volume().state(), "resizing");
  }

  proto::VolumeInfo get_volume() {
    return execute_request("list_volumes { name: 'v' }").value().volumes(0);
  }
  Result<proto::AdminReply> start_revert() {
    return execute_request("revert_volumes { names { volume: 'v' snapshot: 's' } }");
  }
  // Returns once the node has resumed, and the revert is still reading.
  void resume_node_during_revert() {
    set_read_delay(3s);
    ASSERT_TRUE(start_revert());
    world.run_for(100ms);
    failed_node_.get_process().set_paused(false);
    world.run_for(2s);
    ASSERT_TRUE(get_volume().has_copy());
    set_read_delay({});
  }
  void set_read_delay(Duration delay) {
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().get_options().extra_read_delay = delay;
    }
  }
  void expect_reverted_contents() {
    world.run_for(10s);
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
    volume = open_export("v");
    acknowledged_seeds.fill(1);
    EXPECT_TRUE(verify_volume());
  }

  NodeHost& failed_node_ = *cluster.get_nodes().back();
};

TEST_F(StalledResizeTest, RevertEndsWithoutTheHost) {
  ASSERT_TRUE(start_revert());
  expect_reverted_contents();
  failed_node_.get_process().set_paused(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_EQ(get_volume().size_bytes(), kNewSizeBytes);
}

TEST_F(StalledResizeTest, BothEndIfTheHostReturnsDuringTheRevert) {
  ASSERT_NO_FATAL_FAILURE(resume_node_during_revert());
  world.run_for(10s);
  EXPECT_EQ(get_volume().size_bytes(), kNewSizeBytes);
  expect_reverted_contents();
}

// The merge ends the resize, so the revert must cover the new groups too.
TEST_F(StalledResizeTest, BothEndAfterACatalogRestore) {
  set_read_delay(3s);
  ASSERT_TRUE(start_revert());
  world.run_for(1s);
  ASSERT_TRUE(get_volume().has_copy());
  take_backup();
  set_read_delay({});
  world.run_for(10s);
  mark_backup();
  failed_node_.crash(CrashKind::kKill);
  start_restore();
  failed_node_.start();
  wait_for_merge();
  expect_reverted_contents();
  EXPECT_EQ(get_volume().size_bytes(), kNewSizeBytes);
}

TEST_F(StalledResizeTest, ResizeEndsAfterAnAbortOfTheRevert) {
  ASSERT_NO_FATAL_FAILURE(resume_node_during_revert());
  ASSERT_TRUE(execute_request("abort_reverts { names { volume: 'v' snapshot: 's' } }"));
  world.run_for(10s);
  EXPECT_EQ(get_volume().size_bytes(), kNewSizeBytes);
}

}  // namespace
}  // namespace steadydisk::sim
