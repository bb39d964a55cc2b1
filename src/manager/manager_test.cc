#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

TEST_F(ManagerTest, InvalidRequestChangesNothing) {
  start_cluster(3);
  EXPECT_THAT(get_failure("create_volumes { names: 'a' names: '-b' size_bytes: 512 }"),
              HasSubstr("invalid volume name '-b'"));
  EXPECT_THAT(get_failure("create_volumes { names: 'a' size_bytes: 513 }"),
              HasSubstr("size_bytes=513"));
  EXPECT_EQ(get_status().volume_count(), 0);
}

TEST_F(ManagerTest, DeletionRefusesVolumeInUseAndThenRemovesItsReplicas) {
  start_cluster(3);
  create_volumes(1);
  const std::string deletion = "delete_volumes { names: 'v0' }";
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  EXPECT_THAT(get_failure(deletion), HasSubstr("attached"));
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 'nightly' }"), "");
  EXPECT_EQ(gateway_.volumes.begin()->second.snapshots_size(), 1);
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' }"), "");
  EXPECT_THAT(get_failure(deletion), HasSubstr("nightly"));
  ASSERT_EQ(get_failure("delete_snapshots { snapshot: 'nightly' }"), "");
  ASSERT_EQ(get_failure(deletion), "");
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 0; }));
}

TEST_F(ManagerTest, ForcedDetachFencesEveryGroupBeforeItReplies) {
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  const uint64_t grant = gateway_.volumes.begin()->second.grant();
  gateway_.is_busy = true;
  EXPECT_THAT(get_failure("detach_volumes { names: 'v0' }"), HasSubstr("in use"));
  gateway_process_.set_paused(true);
  EXPECT_THAT(get_failure("detach_volumes { names: 'v0' }"), HasSubstr("does not answer"));
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' force: true }"), "");
  for (const auto& [id, state] : groups_.states) {
    EXPECT_GT(state.head.fence.attachment.grant, grant);
  }
}

TEST_F(ManagerTest, FailoverAbandonsPendingEpochOfConsistencyGroup) {
  start_cluster(3);
  create_volumes(2, "consistency_group: 'database'");
  groups_.is_commit_paused = true;
  start_request("create_snapshots { snapshot: 's' consistency_group: 'database' }");
  world_.run_for(500ms);
  restart_manager();
  groups_.is_commit_paused = false;
  EXPECT_EQ(wait_for_reply().failure().message(), "");
  EXPECT_EQ(count_groups_with_snapshot(1), 0);
  EXPECT_EQ(count_groups_with_snapshot(2), 16);
}

TEST_F(ManagerTest, SnapshotDeletionReachesGroupsAfterFailover) {
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  groups_.is_commit_paused = true;
  ASSERT_EQ(get_failure("delete_snapshots { snapshot: 's' }"), "");
  restart_manager();
  EXPECT_EQ(count_groups_with_snapshot(1), 8);
  groups_.is_commit_paused = false;
  EXPECT_TRUE(world_.run_until([&] { return count_groups_with_snapshot(1) == 0; }));
}

TEST_F(ManagerTest, RequestsSucceedWhereverFailoverInterruptsThem) {
  start_cluster(4);
  for (Duration delay = 0ms; delay < 130ms; delay += delay < 20ms ? 1ms : 11ms) {
    for (const char* text :
         {"create_volumes { names: 'a' names: 'b' size_bytes: 8388608 }",
          "attach_volumes { names: 'a' gateway: 'gateway' }",
          "create_snapshots { names { volume: 'a' snapshot: 's' } }",
          "delete_snapshots { names { volume: 'a' snapshot: 's' } }",
          "detach_volumes { names: 'a' }", "delete_volumes { names: 'a' names: 'b' }"}) {
      world_.run_for(500ms);
      start_request(text);
      world_.run_for(delay);
      restart_manager();
      ASSERT_EQ(wait_for_reply().failure().message(), "") << text;
    }
  }
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 0; }));
}

TEST_F(ManagerTest, RetiredCopiesAreKeptUntilTheRebuildEnds) {
  start_cluster(6);
  create_volumes(4);
  const size_t lost_count = hosts_[0].store.replicas.size();
  groups_.is_rebuild_paused = true;
  kill_node(0);
  world_.run_for(10ms);
  EXPECT_EQ(get_status().degraded_group_count(), lost_count);
  world_.run_for(2s);
  EXPECT_EQ(get_status().degraded_group_count(), lost_count);
  EXPECT_EQ(count_replicas(), 96 + lost_count);

  restart_manager();
  groups_.is_rebuild_paused = false;
  ASSERT_TRUE(wait_for_health("ok"));
  start_node(0);
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].store.replicas.empty(); }));
  EXPECT_EQ(count_replicas(), 96);
}

TEST_F(ManagerTest, ReturningNodeCancelsItsReplacements) {
  start_cluster(6);
  create_volumes(4);
  const size_t replica_count = hosts_[0].store.replicas.size();
  groups_.is_rebuild_paused = true;
  kill_node(0);
  world_.run_for(2s);
  start_node(0);
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 96; }));
  EXPECT_EQ(hosts_[0].store.replicas.size(), replica_count);
}

TEST_F(ManagerTest, ThreeNodesTakeBackRolledBackAndEmptyDisks) {
  start_cluster(3);
  create_volumes(1);
  for (const uint64_t store_id : {1, 100}) {
    kill_node(0);
    ASSERT_TRUE(wait_for_health("degraded"));
    EXPECT_THAT(get_failure("create_volumes { names: 'a' size_bytes: 512 }"), HasSubstr("3 hosts"));
    hosts_[0].store = {.id = store_id};
    start_node(0);
    EXPECT_TRUE(wait_for_health("ok"));
    EXPECT_EQ(hosts_[0].store.replicas.size(), 8);
  }
}

TEST_F(ManagerTest, MassFailureAndManagerPauseStartNoRebuild) {
  start_cluster(9);
  create_volumes(4);
  manager_process_.set_paused(true);
  world_.run_for(1500ms);
  manager_process_.set_paused(false);
  world_.run_for(5s);
  const proto::ClusterStatus status = get_status();
  for (int index = 0; index < 4; ++index) {
    kill_node(index);
    // A node that its peers still reach counts toward a quorum.
    const auto node =
        std::ranges::find(status.nodes(), fmt::format("node-{}", index), &proto::NodeInfo::name);
    for (Host& host : hosts_) {
      host.store.unreachable_node_ids.insert(node->id());
    }
  }
  world_.run_for(10s);
  EXPECT_EQ(groups_.created_member_ids.size(), 96);
  EXPECT_EQ(get_status().health(), "unavailable");
}

TEST_F(ManagerTest, HostsThatBootOneByOneAreNotReplaced) {
  start_cluster(30);
  create_volumes(10);
  for (int index = 0; index < 30; ++index) {
    kill_node(index);
  }
  restart_manager();
  for (int index = 0; index < 28; ++index) {
    world_.run_for(index < 24 ? 1s : 5s);
    EXPECT_EQ(groups_.created_member_ids.size(), 240);
    start_node(index);
  }
  world_.run_for(25s);
  EXPECT_EQ(groups_.created_member_ids.size(), 240);
  world_.run_for(10s);
  EXPECT_GT(groups_.created_member_ids.size(), 240);
}

TEST_F(ManagerTest, HostThatDiesWithTheManagerIsReplacedPromptly) {
  start_cluster(30);
  create_volumes(10);
  kill_node(0);
  restart_manager();
  world_.run_for(5s);
  EXPECT_GT(groups_.created_member_ids.size(), 240);
}

TEST_F(ManagerTest, LargeClusterSurvivesFailoverWithoutReplacements) {
  start_cluster(150);
  create_volumes(20);
  for (int count = 0; count < 3; ++count) {
    restart_manager();
    ASSERT_TRUE(wait_for_health("ok"));
  }
  EXPECT_EQ(groups_.created_member_ids.size(), 480);
}

TEST_F(ManagerTest, StatusCountsMoreGroupsThanOneStepAssesses) {
  start_cluster(3);
  create_volumes(700);
  kill_node(0);
  world_.run_for(2s);
  EXPECT_EQ(get_status().degraded_group_count(), 5600);
  start_node(0);
  restart_manager();
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(ManagerTest, HealthIsNotOkWhileGroupsWaitForTheirFirstElection) {
  start_cluster(3);
  create_volumes(2500);
  for (int index = 0; index < 3; ++index) {
    kill_node(index);
  }
  groups_.primaries.clear();
  restart_manager();
  for (int index = 0; index < 3; ++index) {
    start_node(index);
  }
  ASSERT_TRUE(wait_for_health("ok"));
  const auto lacks_primary = [](const auto& entry) { return entry.second == 0; };
  EXPECT_EQ(std::ranges::count_if(groups_.primaries, lacks_primary), 0);
}

TEST_F(ManagerTest, SecondLiveProcessIsRefusedAndRestartedNodeIsAdmitted) {
  start_cluster(3);
  SimulatedProcess process(world_, "duplicate");
  FakeStore store{.id = 100};
  const FakeNode duplicate(process, "node-0", store, groups_, addresses_);
  EXPECT_TRUE(world_.run_until([&] { return duplicate.is_refused(); }));

  kill_node(0);
  start_node(0);
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].node->get_start_count() == 2; }, 100ms));
}

TEST_F(ManagerTest, MemberThatTheCatalogNeverIssuedIsKept) {
  start_cluster(3);
  hosts_[0].store.replicas[10].set_member_id(10);
  hosts_[0].store.replicas[10].set_group_id(9);
  world_.run_for(1s);
  create_volumes(1);
  restart_manager();
  ASSERT_TRUE(wait_for_health("ok"));
  world_.run_for(1s);
  EXPECT_EQ(hosts_[0].store.replicas.size(), 9);
}

TEST_F(ManagerTest, RequestLargerThanTheTaskWindowCompletes) {
  start_cluster(12);
  create_volumes(600);
  EXPECT_EQ(run_request("create_snapshots { snapshot: 's' }").snapshots_size(), 600);
  EXPECT_EQ(count_groups_with_snapshot(1), 4800);
  const auto resumed = run_request("create_snapshots { snapshot: 's' resume: true }");
  EXPECT_FALSE(resumed.has_failure());
  EXPECT_EQ(resumed.snapshots_size(), 0);
}

}  // namespace
}  // namespace steadydisk
