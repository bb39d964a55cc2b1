// The leader's work follows changes of membership, and keeps its rate on a busy thread. All
// durations are virtual.

#include <ranges>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

class BusyLeaderTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(6);
    create_volumes(500);
    world_.run_for(1s);
  }

  LogIndex count_commits() const {
    LogIndex count = 0;
    for (const auto& [id, state] : groups_.states) {
      count += state.head.position.index;
    }
    return count;
  }

  // Makes each iteration of the leader's thread last 10 ms, until `condition` holds.
  Duration measure_busy_time(const std::function<bool()>& condition) {
    const Duration start_time = world_.get_elapsed_time();
    while (!condition() && world_.get_elapsed_time() - start_time < 1min) {
      manager_process_.set_paused(true);
      world_.run_for(10ms);
      manager_process_.set_paused(false);
      world_.run_for(10us);
    }
    return world_.get_elapsed_time() - start_time;
  }
};

TEST_F(BusyLeaderTest, TakeoverCausesNoCommit) {
  const LogIndex commit_count = count_commits();
  const std::map<GroupId, MemberId> primaries = std::exchange(groups_.primaries, {});
  world_.run_for(200ms);
  groups_.primaries = primaries;
  world_.run_for(2s);
  EXPECT_EQ(count_commits(), commit_count);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(BusyLeaderTest, GroupWhoseTakeoverDoesNotEndGetsABarrier) {
  groups_.primaries.clear();
  world_.run_for(1500ms);
  EXPECT_EQ(std::ranges::count(std::views::values(groups_.primaries), MemberId{0}), 0);
  EXPECT_EQ(get_status().health(), "ok");
}

// With one step in each iteration, the 4,000 commits would take 1.25 s.
TEST_F(BusyLeaderTest, ReconcilerKeepsItsRate) {
  start_request("create_snapshots { snapshot: 's' }");
  EXPECT_LT(measure_busy_time([&] { return reply_.has_value(); }) / 1ms, 900);
  EXPECT_EQ(count_groups_with_snapshot(1), groups_.states.size());
}

// With one step in each iteration, the 5,000 unsettled groups would add four iterations.
TEST_F(BusyLeaderTest, StatusKeepsItsRate) {
  ASSERT_EQ(get_failure("create_volumes { names: 'large' size_bytes: 8796093022208 }"), "");
  ASSERT_TRUE(wait_for_health("ok"));
  const auto measure_status = [&] {
    start_request("get_status {}");
    return measure_busy_time([&] { return reply_.has_value(); });
  };
  const Duration settled_duration = measure_status();
  groups_.is_commit_paused = true;
  groups_.primaries.clear();
  world_.run_for(1s);
  EXPECT_LT((measure_status() - settled_duration) / 1ms, 25);
  EXPECT_EQ(wait_for_reply().status().degraded_group_count(), groups_.states.size());
}

using PrimaryReturnTest = ManagerTest;

TEST_F(PrimaryReturnTest, ReturnToThePreferredVoterWritesNoRecord) {
  start_cluster(3);
  for (int index = 0; index < 48; ++index) {  // Each has one group, and so its own stripe record.
    ASSERT_EQ(get_failure(fmt::format("create_volumes {{ names: 'v{}' size_bytes: 4096 }}", index)),
              "");
  }
  world_.run_for(40s);  // Longer than rebalance_delay.
  const std::map<GroupId, MemberId> preferred_ids = groups_.primaries;
  const SimulatedEtcd::Items items = etcd_.get_items();
  for (const auto& [member_id, report] : hosts_[0].store.replicas) {
    groups_.primaries[report.group_id()] = member_id;
  }
  world_.run_for(10s);
  EXPECT_TRUE(std::ranges::any_of(preferred_ids, [&](const auto& entry) {
    return groups_.primaries.at(entry.first) == entry.second &&
           !hosts_[0].store.replicas.contains(entry.second);
  }));
  for (const auto& [key, item] : etcd_.get_items()) {
    if (key.find("/stripe") != std::string::npos && item.value == items.at(key).value) {
      EXPECT_EQ(item.revision, items.at(key).revision) << key;
    }
  }
}

}  // namespace
}  // namespace steadydisk
