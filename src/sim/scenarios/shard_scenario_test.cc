#include <gmock/gmock.h>

#include "base/shard_limits.h"
#include "node/node_identity.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::Each;
using testing::Property;

class ShardScenarioTest : public ClusterFixture {
 protected:
  explicit ShardScenarioTest(size_t node_count = 4)
      : ClusterFixture(Scenario{.node_count = node_count,
                                .device_size = 32 << 20,
                                .shard_count = 3,
                                .node_thread_count = 3,
                                .log_cache_bytes = 256 << 10,
                                .scrub_interval = 24h,
                                .disk_latency = {20us, 200us}}) {}

  proto::NodeInfo get_node_info(const NodeHost& host) {
    const proto::ClusterStatus status = get_status();
    EXPECT_EQ(std::ranges::count(status.nodes(), host.get_name(), &proto::NodeInfo::name), 1);
    return *std::ranges::find(status.nodes(), host.get_name(), &proto::NodeInfo::name);
  }
  Result<proto::AdminReply> change_node(const NodeHost& host, const std::string& action) {
    return execute_request(
        fmt::format("change_nodes {{ names: '{}' action: {} }}", host.get_name(), action));
  }
  // Of the shard that has a member of the volume's group.
  static size_t find_used_shard(NodeHost& host) {
    const std::vector<BlockStore*> stores = host.list_stores();
    return std::ranges::find_if(stores,
                                [](auto* store) { return !store->list_replicas().empty(); }) -
           stores.begin();
  }
};

TEST_F(ShardScenarioTest, StatusHasOneEntryWithTheSumOfTheShards) {
  NodeHost& host = *list_voters().front();
  const proto::NodeInfo node = get_node_info(host);
  ASSERT_EQ(node.shards_size(), 3);
  EXPECT_EQ(node.shard_count(), 3);
  EXPECT_EQ(node.replica_count(), 1);
  EXPECT_EQ(node.statistics().used_bytes(), kChunkCount * kChunkBytes);
  EXPECT_EQ(node.statistics().capacity_bytes(), 3 * node.shards(2).statistics().capacity_bytes());
  EXPECT_EQ(node.shards(2).address(), host.get_name() + ":9100");
  EXPECT_EQ(get_status().nodes_size(), 4);
}

TEST_F(ShardScenarioTest, VotersKeepToOneShardIndex) {
  ASSERT_TRUE(execute_request("create_volumes { names: ['a', 'b', 'c'] size_bytes: 33554432 }"));
  std::map<GroupId, std::set<size_t>> indexes_by_group;
  std::set<size_t> used_indexes;
  for (const auto& host : cluster.get_nodes()) {
    for (size_t index = 0; BlockStore * store : host->list_stores()) {
      for (const StoredReplica* replica : store->list_replicas()) {
        if (!replica->get_metadata().is_spare) {
          indexes_by_group[replica->get_group_id()].insert(index);
          used_indexes.insert(index);
        }
      }
      ++index;
    }
  }
  EXPECT_EQ(used_indexes.size(), 3);
  EXPECT_THAT(indexes_by_group, Each(testing::Pair(testing::_, testing::SizeIs(1))));
}

TEST_F(ShardScenarioTest, IdleNodeSendsOneHeartbeatForAllShards) {
  size_t frame_count = 0;
  cluster.set_message_observer([&](Host& receiver, MessageType type) {
    frame_count +=
        &receiver == cluster.get_managers()[0].get() && type == get_message_type<ControlFrame>();
  });
  for (const auto& gateway : cluster.get_gateways()) {
    volume.reset();
    gateway->crash(CrashKind::kKill);
  }
  world.run_for(10s);
  cluster.set_message_observer(nullptr);
  EXPECT_NEAR(frame_count, 4 * 100, 20);
}

TEST_F(ShardScenarioTest, PausedShardIsDownWhileItsSiblingsAreUp) {
  NodeHost& host = *list_voters().front();
  host.stall_thread(2, 5s);
  world.run_for(3s);
  const proto::NodeInfo node = get_node_info(host);
  EXPECT_EQ(node.state(), "down");
  EXPECT_EQ(node.shards(0).state(), "up");
  EXPECT_EQ(node.shards(1).state(), "up");
  EXPECT_EQ(node.shards(2).state(), "down");
  EXPECT_TRUE(write_all_chunks(2));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

TEST_F(ShardScenarioTest, FailedWriteOfOneShardFailsAll) {
  NodeHost& host = *list_voters().front();
  host.get_disk().get_options().write_error_probability = 1;
  const uint64_t write_count = host.get_disk().get_statistics().write_count;
  start_write(0, 2);
  world.run_until([&] { return host.get_disk().get_statistics().write_count > write_count; });
  host.get_disk().get_options().write_error_probability = 0;
  EXPECT_TRUE(wait_for_requests());
  world.run_for(300ms);
  EXPECT_THAT(get_node_info(host).shards(), Each(Property(&proto::NodeInfo::state, "failed")));
  host.crash(CrashKind::kKill);
  host.start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

TEST_F(ShardScenarioTest, DrainAndRemovalApplyToAllShards) {
  NodeHost& host = *list_voters().front();
  EXPECT_FALSE(change_node(host, "REMOVE"));
  ASSERT_TRUE(change_node(host, "DRAIN"));
  world.run_for(20s);
  EXPECT_EQ(get_node_info(host).mode(), "drained");
  EXPECT_TRUE(host.list_replicas().empty());
  host.crash(CrashKind::kKill);
  ASSERT_TRUE(change_node(host, "REMOVE"));
  EXPECT_TRUE(change_node(host, "REMOVE"));
  EXPECT_EQ(get_status().nodes_size(), 3);
  EXPECT_TRUE(verify_volume());
}

TEST_F(ShardScenarioTest, AddedShardInheritsTheMaintenance) {
  NodeHost& host = *list_voters().front();
  ASSERT_TRUE(change_node(host, "START_MAINTENANCE maintenance_seconds: 600"));
  const uint32_t id = get_node_info(host).id();
  host.crash(CrashKind::kKill);
  host.request_extension();
  host.start();
  world.run_for(5s);
  const proto::NodeInfo node = get_node_info(host);
  EXPECT_EQ(node.id(), id);
  EXPECT_EQ(node.shard_count(), 4);
  EXPECT_THAT(node.shards(), Each(Property(&proto::NodeInfo::mode, "maintenance")));
  ASSERT_TRUE(change_node(host, "RESUME"));
  EXPECT_EQ(get_node_info(host).mode(), "active");
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(ShardScenarioTest, RollbackToBeforeAnExtensionIsNamedUntilItsCopiesAreRebuilt) {
  NodeHost& host = *list_voters().front();
  const SimulatedDisk::Image old_image = host.get_disk().get_image();
  host.crash(CrashKind::kKill);
  host.request_extension();
  host.start();
  world.run_for(5s);
  ASSERT_TRUE(execute_request("create_volumes { names: ['a', 'b', 'c'] size_bytes: 33554432 }"));
  ASSERT_GT(get_node_info(host).shards(3).replica_count(), 0);
  for (const auto& other : cluster.get_nodes()) {
    other->get_disk().set_hanging(other.get() != &host);
  }
  host.crash(CrashKind::kKill);
  host.get_disk().restore_image(old_image);
  host.start();
  world.run_for(2s);
  EXPECT_EQ(get_node_info(host).shard_count(), 3);
  EXPECT_THAT(get_status().causes(), testing::Contains(testing::HasSubstr("without its shard 3")));
  for (const auto& other : cluster.get_nodes()) {
    other->get_disk().set_hanging(false);
  }
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

TEST_F(ShardScenarioTest, NewDeviceReplacesAllShardsAndTheirAddressesAreDropped) {
  NodeHost& host = *list_voters().front();
  host.crash(CrashKind::kKill);
  host.request_extension();
  host.start();
  world.run_for(5s);
  host.crash(CrashKind::kKill);
  host.get_disk().wipe();
  host.start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_EQ(get_node_info(host).shard_count(), 3);
  EXPECT_TRUE(verify_volume());

  NodeHost& peer = *cluster.get_nodes()[&host == cluster.get_nodes()[0].get() ? 1 : 0];
  peer.crash(CrashKind::kKill);
  peer.start();
  host.crash(CrashKind::kKill);
  host.start();
  world.run_for(5s);
  EXPECT_EQ(NodeIdentity::load_from(*host.get_store())->peers.size(), 4 * 3);
}

class ThreeShardedNodesTest : public ShardScenarioTest {
 protected:
  ThreeShardedNodesTest() : ShardScenarioTest(3) {}
};

// The siblings' marks rise meanwhile, so a sum of the marks would hide the rollback.
TEST_F(ThreeShardedNodesTest, RolledBackRangeDoesNotVoteWithALaggingCopy) {
  const std::vector<NodeHost*> voters = list_voters();
  NodeHost& victim = *voters[1];
  const DeviceSpan range = victim.list_shard_ranges().at(find_used_shard(victim));
  const SimulatedDisk::Image old_image = victim.get_disk().get_image();
  voters[2]->crash(CrashKind::kKill);
  ASSERT_TRUE(write_all_chunks(2));
  victim.crash(CrashKind::kKill);
  victim.start();
  world.run_for(5s);
  voters[0]->crash(CrashKind::kKill);
  victim.crash(CrashKind::kKill);
  SimulatedDisk::Image image = victim.get_disk().get_image();
  const uint64_t first_block = range.offset / kBlockSize;
  const uint64_t end_block = range.get_end() / kBlockSize;
  image.erase(image.lower_bound(first_block), image.lower_bound(end_block));
  image.insert(old_image.lower_bound(first_block), old_image.lower_bound(end_block));
  victim.get_disk().restore_image(std::move(image));
  victim.start();
  voters[2]->start();

  start_read(*volume, 0, 2);
  EXPECT_FALSE(wait_for_requests(30s));
  voters[0]->start();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

class ShardVersionTest : public ShardScenarioTest {
 protected:
  void SetUp() override {}
};

TEST_F(ShardVersionTest, ShardedNodeWaitsForTheFinalizationAndDoesNotCauseIt) {
  select_cluster_version(kShardVersion - 1);
  world.run_for(5s);
  Host& manager = *cluster.get_managers().front();
  manager.crash(CrashKind::kKill);
  manager.install_version(kNewestVersion);
  manager.start();
  world.run_for(30s);
  EXPECT_EQ(get_status().upgrade().cluster_version(), kShardVersion - 1);
  EXPECT_EQ(get_status().nodes_size(), 0);
  EXPECT_EQ(cluster.get_nodes().front()->get_store(), nullptr);

  ASSERT_TRUE(execute_request("finalize_upgrade {}"));
  world.run_for(2s);
  EXPECT_THAT(get_status().nodes(),
              testing::AllOf(testing::SizeIs(4), Each(Property(&proto::NodeInfo::state, "up"))));
}

}  // namespace
}  // namespace steadydisk::sim
