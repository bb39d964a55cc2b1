#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

class SpareTest : public ManagerTest {
 protected:
  std::string change_node(int index, const std::string& action) {
    return get_failure(fmt::format(
        "change_nodes {{ names: 'node-{}' action: {} maintenance_seconds: 600 }}", index, action));
  }

  size_t count_spares() const {
    size_t count = 0;
    for (const Host& host : hosts_) {
      count += host.node ? host.store.spares.size() : 0;
    }
    return count;
  }

  // Each group has committed a spare that a running fourth host holds, and no other spare exists.
  bool wait_for_all_spares() {
    const auto has_spare = [&](const auto& entry) {
      const Membership& membership = entry.second.head.membership;
      EXPECT_TRUE(membership.is_valid());
      return std::ranges::any_of(hosts_, [&](const Host& host) {
        const auto spare = host.store.spares.find(membership.spare.id);
        return host.node && spare != host.store.spares.end() && spare->second.is_complete();
      });
    };
    for (int attempt = 0; attempt < 100; ++attempt) {
      world_.run_for(200ms);
      if (count_spares() == groups_.states.size() &&
          std::ranges::all_of(groups_.states, has_spare) &&
          get_status().missing_spare_count() == 0) {
        return true;
      }
    }
    return false;
  }
};

TEST_F(SpareTest, ThreeHostsHaveNoneAndAFourthGetsThemAtABoundedRate) {
  start_cluster(3);
  create_volumes(50);
  EXPECT_EQ(count_spares(), 0);
  EXPECT_EQ(get_status().missing_spare_count(), 0);
  hosts_.emplace_back(world_, "node-3").store.id = 4;
  start_node(3);
  for (int step = 1; step <= 20; ++step) {
    world_.run_for(100ms);
    EXPECT_EQ(get_status().degraded_group_count(), 0);
  }
  EXPECT_GT(get_status().missing_spare_count(), 150);
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_TRUE(wait_for_all_spares());
}

TEST_F(SpareTest, NodeThatIsDownLosesItsSparesBeforeOneThatWorks) {
  start_cluster(8);
  create_volumes(300);
  const auto get_host_index = [&](int node_index) {  // Nodes are listed by id.
    return get_status().nodes(node_index).name().back() - '0';
  };
  ASSERT_EQ(change_node(get_host_index(0), "DRAIN"), "");
  kill_node(get_host_index(7));
  world_.run_for(4s);
  EXPECT_EQ(get_status().nodes(7).spare_count(), 0);
  EXPECT_GT(get_status().nodes(0).spare_count(), 0);
}

TEST_F(SpareTest, NewGroupsStartWithOneAndDeletionRemovesIt) {
  start_cluster(5);
  create_volumes(1);
  ASSERT_TRUE(wait_for_all_spares());
  restart_manager();
  world_.run_for(1min);
  for (const auto& [id, state] : groups_.states) {
    EXPECT_EQ(state.head.membership.generation, 1);
  }
  EXPECT_EQ(run_request("locate_volume { name: 'v0' }").location().groups(0).members_size(), 4);
  ASSERT_EQ(get_failure("delete_volumes { names: 'v0' }"), "");
  EXPECT_TRUE(world_.run_until([&] { return count_spares() == 0; }));
}

TEST_F(SpareTest, DeadNodesLoseTheirSparesAndVotersDisplaceOthers) {
  start_cluster(5);
  create_volumes(10);
  kill_node(0);
  ASSERT_TRUE(wait_for_all_spares());
  ASSERT_TRUE(wait_for_health("ok"));
  ASSERT_EQ(change_node(0, "REMOVE"), "");

  kill_node(1);
  EXPECT_TRUE(world_.run_until([&] { return count_spares() == 0; }));
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(get_status().missing_spare_count(), 80);
  const MemberId former_id = hosts_[1].store.spares.begin()->first;
  start_node(1);
  EXPECT_TRUE(wait_for_all_spares());
  EXPECT_FALSE(hosts_[1].store.spares.contains(former_id));
}

TEST_F(SpareTest, NoSpareOutlivesAllOfItsFirstVoters) {
  start_cluster(8);
  create_volumes(20);
  for (int index = 0; index < 3; ++index) {
    kill_node(index);
    world_.run_for(1min);
    ASSERT_TRUE(wait_for_health("ok"));
  }
  ASSERT_TRUE(wait_for_all_spares());
  for (const auto& [id, state] : groups_.states) {
    const Membership& membership = state.head.membership;
    EXPECT_LT(std::ranges::min(membership.voters, {}, &Member::id).id, membership.spare.id);
  }
}

TEST_F(SpareTest, IncompleteAndMissingSparesAreReplaced) {
  start_cluster(4);
  create_volumes(2);
  ASSERT_TRUE(wait_for_all_spares());
  kill_node(0);
  auto& spares = hosts_[0].store.spares;
  spares.erase(spares.begin());
  spares.begin()->second.set_is_complete(false);
  const MemberId intact_id = spares.rbegin()->first;
  start_node(0);
  EXPECT_TRUE(wait_for_all_spares());
  EXPECT_TRUE(spares.contains(intact_id));
}

TEST_F(SpareTest, RetiredSpareOutlivesAManagerRestartUntilItsSuccessorHasCommitted) {
  start_cluster(5);
  create_volumes(2);
  ASSERT_TRUE(wait_for_all_spares());
  const size_t spare_count = hosts_[0].store.spares.size();
  ASSERT_GT(spare_count, 0);
  groups_.is_commit_paused = true;
  ASSERT_EQ(change_node(0, "DRAIN"), "");
  world_.run_for(2s);
  restart_manager();
  world_.run_for(10s);
  EXPECT_EQ(hosts_[0].store.spares.size(), spare_count);
  EXPECT_THAT(change_node(0, "REMOVE"), HasSubstr(fmt::format("and {} spares", spare_count)));
  groups_.is_commit_paused = false;
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].store.spares.empty(); }));
}

TEST_F(SpareTest, NoMembershipNamesASpareBeforeItExistsAndNoRepairWaitsForOne) {
  start_cluster(5);
  create_volumes(5);
  groups_.is_spare_creation_ignored = true;
  kill_node(0);
  world_.run_for(3s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  for (const auto& [id, state] : groups_.states) {
    const MemberId spare_id = state.head.membership.spare.id;
    EXPECT_TRUE(spare_id == 0 || groups_.created_spare_ids.contains(spare_id));
  }
  groups_.is_spare_creation_ignored = false;
  world_.run_for(30s);
  EXPECT_TRUE(wait_for_all_spares());
}

TEST_F(SpareTest, MaintenanceReturnsOnceNoGroupUsesASpareOfTheNode) {
  start_cluster(5);
  create_volumes(40);
  ASSERT_EQ(change_node(0, "START_MAINTENANCE"), "");
  for (const auto& [id, state] : groups_.states) {
    EXPECT_FALSE(hosts_[0].store.spares.contains(state.head.membership.spare.id));
  }
  ASSERT_EQ(change_node(0, "RESUME"), "");
  world_.run_for(1min);
  EXPECT_GT(hosts_[0].store.spares.size(), 45);
}

TEST_F(SpareTest, NeitherHolderOfASecuredWriteCanBeRemovedWhileTheOtherIsDown) {
  start_cluster(4);
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4096 }"), "");
  ASSERT_TRUE(wait_for_all_spares());
  const proto::GroupInfo group = run_request("list_volumes { name: 'v' }").volumes(0).groups(0);
  const int primary_index = group.primary().back() - '0';
  const int spare_index = group.spare().back() - '0';
  groups_.is_commit_paused = true;
  kill_node(primary_index);
  kill_node(spare_index);
  world_.run_for(5s);
  EXPECT_THAT(change_node(primary_index, "REMOVE force: true"), HasSubstr("the last copy"));
  EXPECT_THAT(change_node(spare_index, "REMOVE force: true"), HasSubstr("the last copy"));
  start_node(spare_index);
  world_.run_for(1s);
  EXPECT_EQ(change_node(primary_index, "REMOVE force: true"), "");
}

TEST_F(SpareTest, SilentSpareIsAnnouncedAsLostOnlyAfterItsNodeIsRemoved) {
  start_cluster(4);
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 4096 }"), "");
  ASSERT_TRUE(wait_for_all_spares());
  int spare_index = 0;
  while (hosts_[spare_index].store.spares.empty()) {
    ++spare_index;
  }
  const MemberId spare_id = hosts_[spare_index].store.spares.begin()->first;
  FakeStore& voter_store = hosts_[(spare_index + 1) % 4].store;
  proto::ReplicaReport& report = voter_store.replicas.begin()->second;
  report.mutable_repair()->set_is_pending(true);
  report.mutable_repair()->add_awaited_member_ids(spare_id);
  report.set_is_verified(false);  // The node then sends the report again.
  kill_node(spare_index);
  world_.run_for(10s);
  EXPECT_EQ(voter_store.announced_lost_ids.size(), 0);
  EXPECT_THAT(change_node(spare_index, "REMOVE"), HasSubstr("and 1 spares"));
  ASSERT_EQ(change_node(spare_index, "REMOVE force: true"), "");
  EXPECT_TRUE(world_.run_until([&] { return voter_store.announced_lost_ids.contains(spare_id); }));
}

}  // namespace
}  // namespace steadydisk
