#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// One group has its voters on nodes 0 to 2. Node 0 fails, and node 3 has just received the creation
// of the replacement member, which it has not reported yet.
class VacantVoterTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4194304 }"), "");
    ASSERT_EQ(groups_.states.size(), 1);
    kill_node(0);
    world_.run_for(3s);
    add_node(3);
    ASSERT_TRUE(world_.run_until([&] { return !hosts_[3].store.replicas.empty(); }));
  }

  // Node 4 rebuilds the copy again, and evicts it in favor of a vacant voter on node 3.
  void kill_node_3_and_evict_its_successor() {
    kill_node(3);
    world_.run_for(3s);
    add_node(4);
    world_.run_for(10s);
    ASSERT_EQ(hosts_[4].store.replicas.size(), 1);
    ASSERT_EQ(get_status().degraded_group_count(), 0);
    const GroupId group_id = groups_.states.begin()->first;
    groups_.used_bytes[group_id] = FakeStore().capacity_bytes / 1000 * 947;
    world_.run_for(5s);
    ASSERT_TRUE(hosts_[4].store.replicas.empty());
    const proto::GroupInfo group = run_request("list_volumes { name: 'v' }").volumes(0).groups(0);
    ASSERT_EQ(std::ranges::count(group.nodes(), "node-3"), 1);
  }
  void restart_node_3_and_kill_node_1() {
    start_node(3);
    world_.run_for(60s);
    ASSERT_EQ(get_status().unavailable_group_count(), 0);
    kill_node(1);
    world_.run_for(60s);
  }

 private:
  void add_node(int index) {
    hosts_.emplace_back(world_, fmt::format("node-{}", index)).store.id = index + 1;
    start_node(index);
  }
};

TEST_F(VacantVoterTest, ReturnedNodeVotesWithItsFormerMember) {
  ASSERT_NO_FATAL_FAILURE(kill_node_3_and_evict_its_successor());
  ASSERT_NO_FATAL_FAILURE(restart_node_3_and_kill_node_1());
  EXPECT_EQ(get_status().unavailable_group_count(), 0);
}

TEST_F(VacantVoterTest, ReturnedNodeVotesAlsoIfItNeverCreatedItsMember) {
  hosts_[3].store.replicas.clear();  // The creation is not durable when the node fails.
  ASSERT_NO_FATAL_FAILURE(kill_node_3_and_evict_its_successor());
  ASSERT_NO_FATAL_FAILURE(restart_node_3_and_kill_node_1());
  EXPECT_EQ(get_status().unavailable_group_count(), 0);
}

// A copy above the write limit would stop the writes of all groups on that node.
TEST_F(VacantVoterTest, ReturnedNodeGetsNoNewCopyThatWouldFillIt) {
  hosts_[3].store.replicas.clear();
  ASSERT_NO_FATAL_FAILURE(kill_node_3_and_evict_its_successor());
  hosts_[3].store.capacity_bytes = FakeStore().capacity_bytes / 1000 * 995;
  start_node(3);
  world_.run_for(60s);
  EXPECT_TRUE(hosts_[3].store.replicas.empty());
  EXPECT_EQ(get_status().degraded_group_count(), 1);
}

}  // namespace
}  // namespace steadydisk
