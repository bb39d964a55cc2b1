#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "control/heartbeat_timing.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The volume "v" has one group.
class MembershipSafetyTest : public ManagerTest {
 protected:
  static int get_node_index(const std::string& name) { return name.back() - '0'; }

  void create_group(int node_count) {
    start_cluster(node_count);
    ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4194304 }"), "");
    world_.run_for(1s);
  }
  proto::GroupInfo get_group() {
    return run_request("list_volumes { name: 'v' }").volumes(0).groups(0);
  }
  const Membership& get_committed_membership() {
    return groups_.states.begin()->second.head.membership;
  }
  size_t count_voter_hosts() {
    std::set<std::string> labels;
    const proto::GroupInfo group = get_group();
    for (const std::string& name : group.nodes()) {
      const std::string& host = hosts_[get_node_index(name)].store.host;
      labels.insert(host.empty() ? name : host);
    }
    return labels.size();
  }
  void add_node(const std::string& host) {
    const auto index = static_cast<int>(hosts_.size());
    hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {.id = hosts_.size() + 100,
                                                                        .host = host};
    start_node(index);
    world_.run_for(1s);
  }
  std::string change_node(const std::string& name, const std::string& action) {
    return get_failure(fmt::format("change_nodes {{ names: '{}' action: {} }}", name, action));
  }
  // Above the level at which a node evicts.
  void fill_group() {
    groups_.used_bytes[groups_.states.begin()->first] = FakeStore().capacity_bytes / 1000 * 947;
  }

  // Leaves the manager and that node stopped.
  void modify_node_record(const std::string& name,
                          absl::FunctionRef<void(proto::NodeRecord&)> modify) {
    manager_.reset();
    kill_node(get_node_index(name));
    SimulatedEtcd::Items items = etcd_.get_items();
    for (size_t id = 1; id <= hosts_.size(); ++id) {
      proto::NodeRecord record;
      record.set_id(id);
      std::string& value = items.at(make_key(record)).value;
      ASSERT_TRUE(record.ParseFromString(value));
      if (record.name() == name) {
        modify(record);
      }
      value = record.SerializeAsString();
    }
    etcd_.set_items(std::move(items));
  }

  // Stores what release 0.2.0 could leave: a node that shares a host with another member.
  void force_host_label(const std::string& name, const std::string& host) {
    modify_node_record(name, [&](proto::NodeRecord& record) { record.set_host(host); });
    const int index = get_node_index(name);
    hosts_[index].store.host = host;
    start_node(index);
    restart_manager();
    world_.run_for(10s);
  }
};

TEST_F(MembershipSafetyTest, EvictionKeepsVotersOnThreeHosts) {
  create_group(4);
  const proto::GroupInfo group = get_group();
  kill_node(get_node_index(group.nodes(1)));
  world_.run_for(3s);
  add_node(group.nodes(1));
  ASSERT_EQ(change_node(group.nodes(2), "DRAIN"), "");
  world_.run_for(40s);
  ASSERT_THAT(get_group().nodes(), Contains("node-4"));

  fill_group();
  world_.run_for(3s);
  EXPECT_EQ(count_voter_hosts(), kReplicaCount);
}

TEST_F(MembershipSafetyTest, VotersOnOneHostAreDegradedUntilAnotherHostJoins) {
  create_group(3);
  force_host_label("node-2", "node-1");
  EXPECT_EQ(get_status().degraded_group_count(), 1);
  EXPECT_THAT(get_status().causes(), Contains(HasSubstr("two copies on one host")));
  EXPECT_NE(get_failure("check_node_stop { names: 'node-0' }"), "");

  add_node("");
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(count_voter_hosts(), kReplicaCount);
  EXPECT_EQ(count_replicas(), kReplicaCount);
}

TEST_F(MembershipSafetyTest, SpareOnAVotersHostIsReplaced) {
  create_group(5);
  const proto::GroupInfo group = get_group();
  force_host_label(group.spare(), group.nodes(0));
  EXPECT_NE(get_group().spare(), group.spare());
  EXPECT_NE(get_group().spare(), "");
}

TEST_F(MembershipSafetyTest, NodeCannotMoveToTheHostOfARetiredMember) {
  create_group(4);
  const proto::GroupInfo group = get_group();
  groups_.is_commit_paused = groups_.is_rebuild_paused = true;
  kill_node(get_node_index(group.nodes(1)));
  world_.run_for(3s);

  const int index = get_node_index(group.nodes(2));
  kill_node(index);
  hosts_[index].store.host = group.nodes(1);
  start_node(index);
  world_.run_for(3s);
  EXPECT_TRUE(hosts_[index].node->is_refused());
}

TEST_F(MembershipSafetyTest, RemovalFindsThePresentNodeOfAName) {
  start_cluster(4);
  const auto restart_with_store = [&](uint64_t store_id) {
    kill_node(3);
    hosts_[3].store.id = store_id;
    start_node(3);
    world_.run_for(3s);
  };
  restart_with_store(100);
  ASSERT_EQ(change_node("node-3", "REMOVE"), "");
  restart_with_store(4);
  ASSERT_EQ(get_status().nodes_size(), 4);
  ASSERT_EQ(change_node("node-3", "REMOVE"), "");
  EXPECT_EQ(get_status().nodes_size(), 3);
}

// A catalog restore gives that capacity to a node which it knows only from its peers.
TEST_F(MembershipSafetyTest, NodeOfUnknownCapacityRefusesNoSnapshot) {
  create_group(3);
  modify_node_record("node-2", [](proto::NodeRecord& record) { record.set_capacity_bytes(1); });
  restart_manager();
  world_.run_for(15s);
  EXPECT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
}

TEST_F(MembershipSafetyTest, RevertEndsTheDeferralOfAFill) {
  create_group(4);
  const proto::GroupInfo group = get_group();
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  ASSERT_EQ(change_node(group.nodes(1), "START_MAINTENANCE maintenance_seconds: 600"), "");
  groups_.is_rebuild_paused = true;
  kill_node(get_node_index(group.nodes(1)));
  world_.run_for(3s);
  int& deferral_count = hosts_[get_node_index(group.spare())].store.fill_deferral_count;
  ASSERT_GT(deferral_count, 0);

  ASSERT_EQ(get_failure("revert_volumes { names { volume: 'v' snapshot: 's' } }"), "");
  world_.run_for(1s);
  deferral_count = 0;
  world_.run_for(3s);
  EXPECT_EQ(deferral_count, 0);
}

// One voter has failed and has been rebuilt, so its successor is evictable.
class EvictionTest : public MembershipSafetyTest {
 protected:
  void SetUp() override {
    create_group(4);
    const proto::GroupInfo group = get_group();
    peer_name_ = group.nodes(2);
    failed_name_ = group.nodes(1);
    kill_node(get_node_index(failed_name_));
    world_.run_for(3s);
    ASSERT_EQ(get_status().degraded_group_count(), 0);
    membership_ = get_committed_membership();
  }

  void pause_peer() { hosts_[get_node_index(peer_name_)].process.set_paused(true); }
  bool wait_for_eviction() {
    return world_.run_until([&] { return get_committed_membership().voters != membership_.voters; },
                            3s);
  }

  std::string failed_name_;
  std::string peer_name_;
  Membership membership_;
};

TEST_F(EvictionTest, ProceedsWhileBothOtherVotersAnswer) {
  fill_group();
  EXPECT_TRUE(wait_for_eviction());
}

TEST_F(EvictionTest, DoesNotStartAfterAnUndetectedFailure) {
  pause_peer();
  fill_group();
  EXPECT_FALSE(wait_for_eviction());
}

TEST_F(EvictionTest, WaitsUntilBothOtherVotersHaveAppliedAGeneration) {
  fill_group();
  ASSERT_TRUE(world_.run_until(
      [&] { return get_committed_membership().generation > membership_.generation; }, 3s));
  pause_peer();
  EXPECT_FALSE(wait_for_eviction());
}

TEST_F(EvictionTest, IsAbandonedOnceTheNodeHasSpace) {
  fill_group();
  ASSERT_TRUE(world_.run_until(
      [&] { return get_committed_membership().generation > membership_.generation; }, 3s));
  pause_peer();
  groups_.used_bytes.clear();
  world_.run_for(kHeartbeatInterval + 10ms);
  hosts_[get_node_index(peer_name_)].process.set_paused(false);
  EXPECT_FALSE(wait_for_eviction());
}

TEST_F(EvictionTest, ProceedsWhileTheFailedNodeIsInMaintenance) {
  ASSERT_EQ(change_node(failed_name_, "START_MAINTENANCE maintenance_seconds: 60"), "");
  fill_group();
  EXPECT_TRUE(wait_for_eviction());
}

TEST_F(EvictionTest, DoesNotRelyOnAVoterInMaintenance) {
  ASSERT_EQ(change_node(peer_name_, "START_MAINTENANCE maintenance_seconds: 60"), "");
  fill_group();
  EXPECT_FALSE(wait_for_eviction());
}

}  // namespace
}  // namespace steadydisk
