#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Twelve nodes with 960 small groups. The newest group of node-0 instead fills 4% of a node.
class UnequalGroupsTest : public ManagerTest {
 protected:
  static constexpr int kNodeCount = 12;
  const uint64_t kPerMilleBytes = FakeStore().capacity_bytes / 1000;

  void fill_cluster_and_kill_node(uint64_t used_per_mille) {
    start_cluster(kNodeCount);
    create_volumes(120);
    const uint64_t large_bytes = 40 * kPerMilleBytes;
    const uint64_t total_bytes = used_per_mille * kPerMilleBytes * kNodeCount / kReplicaCount;
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = (total_bytes - large_bytes) / groups_.states.size();
    }
    large_group_id_ = hosts_[0].store.replicas.rbegin()->second.group_id();
    groups_.used_bytes[large_group_id_] = large_bytes;
    world_.run_for(200ms);
    kill_node(0);
    world_.run_for(3s);
  }

  bool is_large_copy(const proto::ReplicaReport& report) const {
    return report.group_id() == large_group_id_;
  }

  // The store with the newest member of the large group.
  const FakeStore& find_rebuild_target() const {
    std::map<MemberId, const FakeStore*> stores;
    for (const Host& host : hosts_) {
      for (const auto& [id, report] : host.store.replicas) {
        if (is_large_copy(report)) {
          stores[id] = &host.store;
        }
      }
    }
    return *stores.rbegin()->second;
  }

  void grow_small_groups(const FakeStore& store, uint64_t final_per_mille) {
    uint64_t added_bytes = final_per_mille * kPerMilleBytes;
    for (const auto& [id, report] : store.replicas) {
      added_bytes -= report.used_bytes();
    }
    for (const auto& [id, report] : store.replicas) {
      if (!is_large_copy(report)) {
        groups_.used_bytes[report.group_id()] += added_bytes / (store.replicas.size() - 1);
      }
    }
  }

 private:
  GroupId large_group_id_ = 0;
};

TEST_F(UnequalGroupsTest, RebuildFillsTheSurvivorsTo93Percent) {
  fill_cluster_and_kill_node(853);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
}

TEST_F(UnequalGroupsTest, FullNodeEvictsCopiesThatFitOnOtherNodes) {
  fill_cluster_and_kill_node(835);
  ASSERT_EQ(get_status().degraded_group_count(), 0);
  const size_t member_count = groups_.created_member_ids.size();
  grow_small_groups(find_rebuild_target(), 947);
  world_.run_for(5s);
  EXPECT_GT(groups_.created_member_ids.size(), member_count);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
}

// The move's original replaces the failed voter, so the target's copy is the additional one.
TEST_F(ManagerTest, TargetOfAMoveIsEvictableAfterAnotherVoterHasFailed) {
  start_cluster(4);
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4194304 }"), "");
  const proto::GroupInfo group = run_request("list_volumes { name: 'v' }").volumes(0).groups(0);
  groups_.is_rebuild_paused = true;
  const std::string request = "change_nodes { names: '" + group.nodes(1) + "' action: ";
  ASSERT_EQ(get_failure(request + "DRAIN }"), "");
  world_.run_for(35s);
  ASSERT_EQ(get_status().moving_group_count(), 1);
  ASSERT_EQ(get_failure(request + "RESUME }"), "");

  kill_node(group.nodes(2).back() - '0');
  world_.run_for(1s);
  groups_.is_rebuild_paused = false;
  world_.run_for(2s);
  ASSERT_EQ(get_status().degraded_group_count(), 0);
  groups_.used_bytes[group.group_id()] = FakeStore().capacity_bytes / 1000 * 947;
  world_.run_for(2s);
  EXPECT_EQ(get_status().degraded_group_count(), 1);
}

TEST_F(ManagerTest, ImbalanceFromRebuiltCopiesMovesNoOriginalCopy) {
  start_cluster(5);
  create_volumes(20);
  const uint64_t per_mille_bytes = FakeStore().capacity_bytes / 1000;
  for (const auto& [id, state] : groups_.states) {
    groups_.used_bytes[id] = per_mille_bytes;
  }
  world_.run_for(40s);
  const auto& replicas = hosts_[1].store.replicas;
  const auto original_replicas = replicas;
  kill_node(0);
  world_.run_for(3s);
  for (const auto& [id, report] : replicas) {
    if (!original_replicas.contains(id)) {
      groups_.used_bytes[report.group_id()] = 20 * per_mille_bytes;
    }
  }
  const size_t replica_count = replicas.size();
  world_.run_for(30s);
  EXPECT_LT(replicas.size(), replica_count);
  for (const auto& [id, report] : original_replicas) {
    EXPECT_TRUE(replicas.contains(id)) << "member_id=" << id;
  }
}

// node-3 has reserved all its metadata for incomplete copies of a part of node-0's groups.
class MetadataReservationTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(12);
    groups_.is_rebuild_paused = true;
    kill_node(0);
    hosts_.emplace_back(world_, "node-3").store.id = 4;
    get_target().metadata_limit_bytes = 20'000;
    get_target().rebuild_bytes_per_heartbeat = 4096;
    start_node(3);
    world_.run_for(5s);
    ASSERT_GT(get_target().replicas.size(), 20);
    ASSERT_LT(get_target().replicas.size(), 40);
  }

  FakeStore& get_target() { return hosts_.back().store; }
};

TEST_F(MetadataReservationTest, OvercommittedNodeKeepsTheReservationOfIncompleteCopies) {
  const size_t copy_count = get_target().replicas.size();
  get_target().metadata_limit_bytes = 10'000;
  world_.run_for(10s);
  EXPECT_EQ(get_target().replicas.size(), copy_count);

  groups_.is_rebuild_paused = false;
  world_.run_for(10s);
  EXPECT_GT(get_target().replicas.size(), copy_count);
}

}  // namespace
}  // namespace steadydisk
