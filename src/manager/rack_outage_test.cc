#include <gmock/gmock.h>

#include "manager/manager_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Three racks of two hosts. The fake nodes count deferrals, but only is_rebuild_paused stops a
// fill.
class RackOutageTest : public ManagerTest {
 protected:
  void SetUp() override {
    restart_manager();
    for (int index = 0; index < 6; ++index) {
      add_node(index % 3);
    }
    ASSERT_TRUE(wait_for_health("ok"));
    create_volumes(10);
  }

  void add_node(int rack_index) {
    const auto index = static_cast<int>(hosts_.size());
    hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {
        .id = static_cast<uint64_t>(index) + 1, .rack = fmt::format("rack-{}", rack_index)};
    start_node(index);
  }
  void fill_cluster(double used_fraction) {
    const double rack_bytes = 2 * used_fraction * static_cast<double>(FakeStore().capacity_bytes);
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = static_cast<uint64_t>(rack_bytes) / groups_.states.size();
    }
    world_.run_for(1s);
  }
  void stop_rack_0() {
    kill_node(0);
    kill_node(3);
    world_.run_for(5s);
  }
  void start_rack_0() {
    start_node(0);
    start_node(3);
    world_.run_for(3s);
  }
  bool are_fills_deferred() {
    for (Host& host : hosts_) {
      host.store.fill_deferral_count = 0;
    }
    world_.run_for(1s);
    return std::ranges::any_of(hosts_,
                               [](const Host& host) { return host.store.fill_deferral_count > 0; });
  }
  size_t count_committed_spares() const {
    return std::ranges::count_if(groups_.states, [](const auto& entry) {
      return entry.second.head.membership.spare.id != 0;
    });
  }
  double get_highest_used_fraction() {
    uint64_t used_bytes = 0;
    const proto::ClusterStatus status = get_status();
    for (const proto::NodeInfo& node : status.nodes()) {
      used_bytes = std::max(used_bytes, node.statistics().used_bytes());
    }
    return static_cast<double>(used_bytes) / static_cast<double>(FakeStore().capacity_bytes);
  }
};

TEST_F(RackOutageTest, ThirdVotersStartAtOnceAndTheirFillsAfterTheRackTimeout) {
  groups_.is_rebuild_paused = true;
  stop_rack_0();
  EXPECT_EQ(groups_.created_member_ids.size(), (kReplicaCount + 1) * groups_.states.size());
  world_.run_for(9min);
  EXPECT_TRUE(are_fills_deferred());
  EXPECT_THAT(get_status().causes(), Contains(HasSubstr("rack_timeout: rack-0")));
  EXPECT_EQ(get_status().rack_exposed_group_count(), groups_.states.size());
  world_.run_for(1min);
  EXPECT_FALSE(are_fills_deferred());
}

TEST_F(RackOutageTest, ThreeRacksHaveNoSparesAndMissNoneUntilAFourthJoins) {
  EXPECT_EQ(count_committed_spares(), 0);
  EXPECT_EQ(get_status().missing_spare_count(), 0);
  EXPECT_THAT(get_status().causes(), testing::IsEmpty());
  add_node(3);
  world_.run_for(200ms);
  EXPECT_GT(get_status().missing_spare_count(), 0);
  world_.run_for(5s);
  EXPECT_EQ(count_committed_spares(), groups_.states.size());
  EXPECT_EQ(get_status().missing_spare_count(), 0);
}

TEST_F(RackOutageTest, SparesOfAnOutageAreRemovedWhenTheRackReturns) {
  stop_rack_0();
  EXPECT_EQ(count_committed_spares(), groups_.states.size());
  start_rack_0();
  EXPECT_EQ(count_committed_spares(), 0);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
}

TEST_F(RackOutageTest, RelabeledSpareExposesItsGroupUntilItsRemovalHasCommitted) {
  add_node(3);
  world_.run_for(5s);
  ASSERT_EQ(hosts_[6].store.spares.size(), groups_.states.size());
  groups_.is_commit_paused = true;
  kill_node(6);
  hosts_[6].store.rack = "rack-0";
  start_node(6);
  world_.run_for(2s);
  EXPECT_EQ(get_status().rack_exposed_group_count(), groups_.states.size());
  restart_manager();
  world_.run_for(10s);
  EXPECT_EQ(get_status().rack_exposed_group_count(), groups_.states.size());

  groups_.is_commit_paused = false;
  EXPECT_TRUE(world_.run_until([&] { return hosts_[6].store.spares.empty(); }));
  EXPECT_EQ(count_committed_spares(), 0);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
  EXPECT_EQ(get_status().missing_spare_count(), 0);
}

TEST_F(RackOutageTest, UnfilledSubstitutesLeaveASharedRackOnceAThirdRackWorks) {
  groups_.is_rebuild_paused = true;
  stop_rack_0();
  add_node(3);
  world_.run_for(60s);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
  EXPECT_TRUE(are_fills_deferred());
  start_rack_0();
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(RackOutageTest, FilledSubstitutesLeaveASharedRackOnceAThirdRackWorks) {
  stop_rack_0();
  add_node(3);
  world_.run_for(2min);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
}

TEST_F(RackOutageTest, OneHostIsRebuiltAtOnce) {
  groups_.is_rebuild_paused = true;
  kill_node(0);
  world_.run_for(2s);
  EXPECT_FALSE(are_fills_deferred());
}

TEST_F(RackOutageTest, HostThatDoesNotReturnWithItsRackIsRebuilt) {
  groups_.is_rebuild_paused = true;
  stop_rack_0();
  start_node(0);
  world_.run_for(50s);
  EXPECT_TRUE(are_fills_deferred());
  world_.run_for(15s);
  EXPECT_FALSE(are_fills_deferred());
}

TEST_F(RackOutageTest, CopiesOfARebuiltRackVoteAgainAtOnceAlsoAfterAFailover) {
  fill_cluster(0.3);
  stop_rack_0();
  restart_manager();
  world_.run_for(15min);
  ASSERT_EQ(get_status().degraded_group_count(), 0);
  const size_t member_count = groups_.created_member_ids.size();
  start_node(0);
  world_.run_for(20s);
  start_node(3);
  world_.run_for(3s);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
  EXPECT_EQ(groups_.created_member_ids.size(), member_count);
  EXPECT_EQ(count_replicas(), kReplicaCount * groups_.states.size());
}

TEST_F(RackOutageTest, RebuildLeavesSpaceForSnapshots) {
  fill_cluster(0.62);
  stop_rack_0();
  world_.run_for(11min);
  EXPECT_GT(get_highest_used_fraction(), 0.8);
  EXPECT_EQ(get_failure("create_snapshots { snapshot: 'nightly' }"), "");
}

TEST_F(RackOutageTest, SubstitutesYieldToTheGuestsWhileTheRackCatchesUp) {
  fill_cluster(0.55);
  stop_rack_0();
  world_.run_for(11min);
  for (const int index : {0, 3}) {
    hosts_[index].store.is_fill_stalled = true;
    for (auto& [id, report] : hosts_[index].store.replicas) {
      report.set_is_complete(false);
    }
  }
  start_rack_0();
  ASSERT_GT(get_highest_used_fraction(), 0.8);
  fill_cluster(0.65);
  world_.run_for(2s);
  EXPECT_LT(get_highest_used_fraction(), 0.95);

  stop_rack_0();
  fill_cluster(0.75);
  world_.run_for(2s);
  EXPECT_LT(get_highest_used_fraction(), 0.95);
}

TEST_F(RackOutageTest, NewRackTakesThePositionOfOneThatStaysAway) {
  stop_rack_0();
  add_node(3);
  add_node(3);
  world_.run_for(12min);
  EXPECT_EQ(get_status().rack_exposed_group_count(), 0);
  EXPECT_EQ(get_failure("change_nodes { names: ['node-0', 'node-3'] action: REMOVE }"), "");
}

TEST_F(RackOutageTest, DrainEndsWhileARackIsAway) {
  stop_rack_0();
  world_.run_for(11min);
  ASSERT_EQ(get_failure("change_nodes { names: 'node-1' action: DRAIN }"), "");
  world_.run_for(1min);
  EXPECT_TRUE(hosts_[1].store.replicas.empty());
}

TEST_F(RackOutageTest, NextRackMayStopAfterACreationDuringARackRestart) {
  const std::string names = "names: ['node-1', 'node-4']";
  const auto change_rack_1 = [&](const char* fields) {
    return get_failure(fmt::format("change_nodes {{ {} {} }}", names, fields));
  };
  const auto check_stop = [&] { return get_failure("check_node_stop { " + names + " }"); };
  const char* maintenance = "action: START_MAINTENANCE maintenance_seconds: 3600";
  stop_rack_0();
  ASSERT_EQ(get_failure("create_volumes { names: 'new' size_bytes: 1073741824 }"), "");
  start_rack_0();
  ASSERT_EQ(change_rack_1(maintenance), "");
  world_.run_for(3min);
  const std::string failure = check_stop();

  // The remedy.
  ASSERT_EQ(change_rack_1("action: RESUME"), "");
  world_.run_for(1min);
  ASSERT_EQ(get_status().rack_exposed_group_count(), 0);
  ASSERT_EQ(change_rack_1(maintenance), "");
  world_.run_for(10s);
  EXPECT_EQ(check_stop(), "");
  run_expected_failure([&] { EXPECT_EQ(failure, ""); });
}

}  // namespace
}  // namespace steadydisk
