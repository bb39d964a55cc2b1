#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::Contains;
using testing::HasSubstr;

class CopyHealthTest : public ManagerTest {
 protected:
  NodeId get_node_id(int index) { return get_node_info(index).id(); }
  proto::NodeInfo get_node_info(int index) {
    const proto::ClusterStatus status = get_status();
    return *std::ranges::find(status.nodes(), hosts_[index].process.get_name(),
                              &proto::NodeInfo::name);
  }
  void add_node() {
    const auto index = static_cast<int>(hosts_.size());
    hosts_.emplace_back(world_, fmt::format("node-{}", index)).store.id = index + 1;
    start_node(index);
  }
  void set_group_sizes(uint64_t size_bytes) {
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = size_bytes;
    }
  }
  int64_t count_committed_voters(NodeId node_id) const {
    return std::ranges::count_if(groups_.states, [&](const auto& entry) {
      return std::ranges::count(entry.second.head.membership.voters, node_id, &Member::node_id) > 0;
    });
  }
};

// The parameter is the value of NodeInfo.fault.
class NodeFaultTest : public CopyHealthTest, public testing::WithParamInterface<std::string> {
 protected:
  void set_fault(int index, bool is_active) {
    if (GetParam() == "device") {
      hosts_[index].store.is_device_unreadable = is_active;
      return;
    }
    const NodeId id = get_node_id(index);
    for (Host& host : hosts_) {
      if (is_active && &host != &hosts_[index]) {
        host.store.unreachable_node_ids.insert(id);
      } else {
        host.store.unreachable_node_ids.erase(id);
      }
    }
  }
  void start_cluster_with_faulty_node_0(int node_count) {
    start_cluster(node_count);
    create_volumes(4);
    set_group_sizes(uint64_t{8} << 30);
    world_.run_for(5s);
    set_fault(0, true);
    world_.run_for(1s);
  }
};

TEST_P(NodeFaultTest, StatusNamesTheNodeAndCountsNoneOfItsCopies) {
  start_cluster_with_faulty_node_0(3);
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.degraded_group_count(), status.group_count());
  EXPECT_THAT(status.causes(), Contains(HasSubstr("node-0")));
  EXPECT_EQ(get_node_info(0).fault(), GetParam());
  EXPECT_EQ(run_request("list_volumes { name: 'v0' }").volumes(0).groups(0).complete_copy_count(),
            2);
  EXPECT_THAT(get_failure("check_node_stop { names: 'node-1' }"), HasSubstr("fewer than two"));
  set_fault(0, false);
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_P(NodeFaultTest, IdleCopiesAreRebuiltAndNoneMovesBackDuringTheFault) {
  start_cluster_with_faulty_node_0(6);
  const NodeId id = get_node_id(0);
  world_.run_for(15s);
  EXPECT_EQ(count_committed_voters(id), 0);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  EXPECT_EQ(get_node_info(0).spare_count(), 0);
  EXPECT_FALSE(world_.run_until([&] { return count_committed_voters(id) > 0; }, 100s));
  set_fault(0, false);
  world_.run_for(5s);
  EXPECT_EQ(count_replicas(), kReplicaCount * groups_.states.size());
  EXPECT_TRUE(world_.run_until([&] { return count_committed_voters(id) > 0; }, 100s));
}

TEST_P(NodeFaultTest, CopiesReturnIfTheFaultEndsDuringTheirRebuild) {
  start_cluster_with_faulty_node_0(6);
  const NodeId id = get_node_id(0);
  const int64_t voter_count = count_committed_voters(id);
  groups_.is_rebuild_paused = true;
  world_.run_for(15s);
  ASSERT_EQ(count_committed_voters(id), 0);
  set_fault(0, false);
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(count_committed_voters(id), voter_count);
}

TEST_P(NodeFaultTest, DrainEnds) {
  start_cluster_with_faulty_node_0(5);
  ASSERT_EQ(get_failure("change_nodes { names: 'node-0' action: DRAIN }"), "");
  world_.run_for(15s);
  EXPECT_EQ(get_node_info(0).mode(), "drained");
}

TEST_P(NodeFaultTest, DrainOfAnotherNodeDoesNotCountItsHost) {
  start_cluster_with_faulty_node_0(4);
  EXPECT_THAT(get_failure("change_nodes { names: 'node-1' action: DRAIN }"), HasSubstr("2 hosts"));
}

TEST_P(NodeFaultTest, ForcedRemovalDoesNotCountItsCopies) {
  start_cluster_with_faulty_node_0(3);
  kill_node(1);
  world_.run_for(5s);
  EXPECT_THAT(get_failure("change_nodes { names: 'node-1' action: REMOVE force: true }"),
              HasSubstr("fewer than two"));
  start_node(1);
  world_.run_for(5s);
  EXPECT_EQ(get_failure("change_nodes { names: 'node-0' action: REMOVE force: true }"), "");
}

TEST_P(NodeFaultTest, RebuiltCopyIsEvictedForTheGuestsAndTheOriginalVotesAfterTheFault) {
  start_cluster(3);
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4194304 }"), "");
  const MemberId original_id = hosts_[0].store.replicas.begin()->first;
  add_node();
  set_fault(0, true);
  world_.run_for(20s);
  ASSERT_EQ(hosts_[3].store.replicas.size(), 1);
  set_group_sizes(FakeStore().capacity_bytes / 1000 * 947);
  world_.run_for(5s);
  EXPECT_TRUE(hosts_[3].store.replicas.empty());
  EXPECT_EQ(get_status().degraded_group_count(), 1);
  set_fault(0, false);
  world_.run_for(5s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  EXPECT_TRUE(hosts_[0].store.replicas.contains(original_id));
  EXPECT_FALSE(hosts_[1].store.announced_lost_ids.contains(original_id));
}

INSTANTIATE_TEST_SUITE_P(Faults, NodeFaultTest, testing::Values("device", "unreachable"),
                         [](const auto& parameter) { return parameter.param; });

TEST_F(CopyHealthTest, EvictionNeedsTheLinkBetweenTheOtherVoters) {
  start_cluster(3);
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4194304 }"), "");
  add_node();
  kill_node(0);
  world_.run_for(20s);
  hosts_[1].store.ignores_ping_requests = true;
  set_group_sizes(FakeStore().capacity_bytes / 1000 * 947);
  world_.run_for(15s);
  EXPECT_EQ(hosts_[3].store.replicas.size(), 1);
  hosts_[1].store.ignores_ping_requests = false;
  world_.run_for(5s);
  EXPECT_TRUE(hosts_[3].store.replicas.empty());
}

TEST_F(CopyHealthTest, NodeThatReachesNobodyMakesNoOtherNodeUnreachable) {
  start_cluster(3);
  create_volumes(1);
  hosts_[0].store.unreachable_node_ids = {get_node_id(1), get_node_id(2)};
  world_.run_for(20s);
  EXPECT_EQ(get_node_info(1).fault(), "");
  EXPECT_EQ(get_node_info(2).fault(), "");
}

TEST_F(CopyHealthTest, EachNodeOfAHostShowsWhetherItCanOpenConnections) {
  start_cluster(3);
  for (int index = 3; index < 9; ++index) {
    Host& host = hosts_.emplace_back(world_, fmt::format("node-{}", index));
    host.store.id = index + 1;
    host.store.host = "large-host";
    start_node(index);
  }
  world_.run_for(5s);
  for (int index = 3; index < 9; ++index) {
    hosts_[index].store.unreachable_node_ids = {get_node_id(0), get_node_id(1), get_node_id(2)};
  }
  world_.run_for(5s);
  for (int index = 0; index < 9; ++index) {
    EXPECT_EQ(get_node_info(index).fault(), index < 3 ? "" : "cannot_connect") << index;
  }
}

TEST_F(CopyHealthTest, DeadVoterDoesNotCountBecauseItsPeerOmitsIt) {
  start_cluster(30);
  create_volumes(1);
  world_.run_for(5s);
  const auto voters = groups_.states.begin()->second.head.membership.voters;
  const std::set<NodeId> dead_ids = {voters[0].node_id, voters[1].node_id};
  std::vector<int> dead_indexes;
  for (int index = 0; index < 30; ++index) {
    hosts_[index].store.pings_only_assigned_peers = true;
    if (dead_ids.contains(get_node_id(index))) {
      dead_indexes.push_back(index);
    }
  }
  for (const int index : dead_indexes) {
    kill_node(index);
  }
  for (Host& host : hosts_) {
    host.store.unreachable_node_ids = dead_ids;
  }
  groups_.is_rebuild_paused = true;
  world_.run_for(5s);
  EXPECT_GT(get_status().unavailable_group_count(), 0);
}

// Node 3 is the only possible target of the drain of node 0.
class MoveVerificationTest : public CopyHealthTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(1);
    add_node();
    world_.run_for(35s);
  }
  void expect_drain_to_wait_for(const std::function<void()>& repair) {
    const NodeId target_id = get_node_id(3);
    ASSERT_EQ(get_failure("change_nodes { names: 'node-0' action: DRAIN }"), "");
    EXPECT_FALSE(world_.run_until([&] { return count_committed_voters(target_id) > 0; }, 100s));
    EXPECT_EQ(count_committed_voters(get_node_id(0)), groups_.states.size());
    repair();
    world_.run_for(30s);
    EXPECT_EQ(get_node_info(0).mode(), "drained");
  }
};

TEST_F(MoveVerificationTest, TargetMustReachTheOtherVoters) {
  hosts_[3].store.ignores_ping_requests = true;
  expect_drain_to_wait_for([&] { hosts_[3].store.ignores_ping_requests = false; });
}

TEST_F(MoveVerificationTest, NewLeaderWaitsForTheReportOfTheOriginal) {
  const NodeId target_id = get_node_id(3);
  hosts_[3].store.ignores_ping_requests = true;
  ASSERT_EQ(get_failure("change_nodes { names: 'node-0' action: DRAIN }"), "");
  world_.run_for(2s);
  hosts_[0].process.set_paused(true);
  restart_manager();
  ASSERT_TRUE(world_.run_until([&] { return manager_->is_leader(); }, 10s));
  world_.run_for(500ms);
  hosts_[0].process.set_paused(false);
  EXPECT_FALSE(world_.run_until([&] { return count_committed_voters(target_id) > 0; }, 30s));
}

TEST_F(MoveVerificationTest, PrimaryMustReachTheTarget) {
  hosts_[1].store.ignores_ping_requests = hosts_[2].store.ignores_ping_requests = true;
  expect_drain_to_wait_for([&] {
    hosts_[1].store.ignores_ping_requests = hosts_[2].store.ignores_ping_requests = false;
  });
}

TEST_F(CopyHealthTest, DownNodeKeepsItsReplicaCountUntilItsReplacementCommits) {
  start_cluster(5);
  create_volumes(2);
  const uint32_t replica_count = get_node_info(0).replica_count();
  groups_.is_commit_paused = true;
  kill_node(0);
  world_.run_for(5s);
  EXPECT_EQ(get_node_info(0).replica_count(), replica_count);
  restart_manager();
  world_.run_for(10s);
  EXPECT_EQ(get_node_info(0).replica_count(), replica_count);
  groups_.is_commit_paused = false;
  world_.run_for(10s);
  EXPECT_EQ(get_node_info(0).replica_count(), 0);
}

}  // namespace
}  // namespace steadydisk
